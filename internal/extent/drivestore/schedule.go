package drivestore

import (
	"context"
	"errors"
	"fmt"
	"maps"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// Every access to a shard file belongs to a run of the drive's scheduler, in the class of its request.
// A handler takes its locks and buffers first, and holds at most one run.

// runScheduled calls operation when the class of ctx may use the drive.
func (s *store) runScheduled(ctx context.Context, operation func(*drive.Run) error) error {
	run, err := s.scheduler.StartRun(ctx)
	if err == nil {
		defer run.End()
		err = operation(run)
	}
	if errors.Is(err, context.Canceled) && s.ctx.Err() != nil {
		return errors.Join(protocol.ErrNoDrive, errors.New("it is being detached"))
	}
	return err
}

// runScheduledWrite is runWrite within a run. Background work may pause for clients, and on a hard disk any write may
// wait
// for others. That says nothing about the drive, so then only transfers count towards the age of the drive's writes.
func (s *store) runScheduledWrite(ctx context.Context, operation func(*drive.Run) error) error {
	return s.runScheduled(ctx, func(run *drive.Run) error {
		if !protocol.IsBackground(ctx) && !s.scheduler.IsHardDisk() {
			return s.runWrite(func() error { return operation(run) })
		}
		err := operation(run)
		if errors.Is(err, context.Canceled) {
			return err
		}
		return s.classifyWriteError(err)
	})
}

// CountWaitingRuns returns how many runs of class wait for the drive of set, and whether that may be a hard disk.
func (s *Server) CountWaitingRuns(set clustermap.SetID, class admission.Class) (count int, isHardDisk bool) {
	s.mutex.RLock()
	attached := s.stores[set]
	s.mutex.RUnlock()
	if attached == nil {
		return 0, false
	}
	return attached.scheduler.CountWaitingRuns(class), attached.scheduler.MayBeHardDisk()
}

// IsHardDisk reports whether the drive of set is attached, and has been measured as a hard disk.
func (s *Server) IsHardDisk(set clustermap.SetID) bool {
	scheduler := s.GetScheduler(set)
	return scheduler != nil && scheduler.IsHardDisk()
}

// GetScheduler returns the scheduler of the drive of set, or nil if none is attached.
func (s *Server) GetScheduler(set clustermap.SetID) *drive.Scheduler {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if attached := s.stores[set]; attached != nil {
		return attached.scheduler
	}
	return nil
}

// getReadBuffers returns the budget of a request's class. Clients never wait for memory that a paused run holds.
func (s *store) getReadBuffers(ctx context.Context) *semaphore.Weighted {
	if protocol.IsBackground(ctx) {
		return s.backgroundBuffers
	}
	return s.readBuffers
}

// trackedFile records the age of a shard file's operations.
type trackedFile struct {
	drive.File
	store *store
}

func (f trackedFile) ReadAt(destination []byte, offset int64) (int, error) {
	defer f.store.reads.finishOperation(f.store.reads.beginOperation())
	return f.File.ReadAt(destination, offset)
}

func (f trackedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.store.writes.finishOperation(f.store.writes.beginOperation())
	return f.File.WriteAt(data, offset)
}

func (f trackedFile) Sync() error {
	defer f.store.writes.finishOperation(f.store.writes.beginOperation())
	return f.File.Sync()
}

// readShard reads a span of a shard file that was opened with mode.
func (s *store) readShard(
	run *drive.Run,
	file drive.File,
	mode drive.OpenFlags,
	frames []byte,
	offset int64,
) (int, error) {
	if mode == drive.Direct {
		return run.ReadAt(trackedFile{file, s}, frames, offset)
	}
	return run.ReadCached(trackedFile{file, s}, frames, offset)
}

var busyTimeDescription = prometheus.NewDesc(
	"poolstore_drive_busy_seconds_total",
	"Time for which each class of work has used the drive while it was as slow as a hard disk.",
	[]string{"class", "set"},
	nil,
)

var admittedRateDescription = prometheus.NewDesc(
	"poolstore_drive_admitted_requests_per_second",
	"Rate at which a drive that is not a hard disk takes background requests while its node has clients.",
	[]string{"direction", "set"},
	nil,
)

// schedulerCollector implements prometheus.Collector.
type schedulerCollector struct{ server *Server }

func (schedulerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- busyTimeDescription
	descriptions <- admittedRateDescription
}

func (c schedulerCollector) Collect(metrics chan<- prometheus.Metric) {
	c.server.mutex.RLock()
	stores := maps.Clone(c.server.stores)
	c.server.mutex.RUnlock()
	for set, attached := range stores {
		readRate, writeRate := attached.scheduler.GetAdmittedRates()
		for direction, rate := range map[string]float64{"read": readRate, "write": writeRate} {
			metrics <- prometheus.MustNewConstMetric(admittedRateDescription, prometheus.GaugeValue, rate, direction, fmt.Sprint(set))
		}
		for class := range admission.ClassCount {
			seconds := attached.scheduler.GetUsedTime(class).Seconds()
			metrics <- prometheus.MustNewConstMetric(
				busyTimeDescription, prometheus.CounterValue, seconds, class.String(), fmt.Sprint(set))
		}
	}
}

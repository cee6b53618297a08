package repair

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// scrubPeriod is the time from the end of one scrub to the start of the next.
	scrubPeriod = 7 * 24 * time.Hour
	// checkpointInterval bounds the work that a new leader repeats.
	checkpointInterval = 30 * time.Second
	// scheduleInterval is how late a periodic scrub may start.
	scheduleInterval = time.Hour
)

// scrubCheckpoint is kept on the set's drives, so that a new leader continues the scrub.
type scrubCheckpoint struct {
	ScrubStatus
	// Revision orders the drives' copies.
	Revision uint64    `json:"Revision"`
	DueTime  time.Time `json:"DueTime"`
	// The extents above Cursor, up to LastExtent, remain to be checked.
	Cursor     record.ExtentID `json:"Cursor"`
	LastExtent record.ExtentID `json:"LastExtent"`
	// IsRepeatDue means that a request has arrived during this scrub, which may have passed later damage. It needs format version 6.
	IsRepeatDue bool `json:"IsRepeatDue,omitempty"`
}

// scrubber reads every shard to find the damage that no client has run into.
type scrubber struct {
	worker *setWorker
	wake   chan struct{}

	mutex      sync.Mutex
	checkpoint scrubCheckpoint
	startCount int
}

func newScrubber(worker *setWorker) *scrubber {
	return &scrubber{worker: worker, wake: make(chan struct{}, 1)}
}

func (s *scrubber) getCheckpoint() scrubCheckpoint {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.checkpoint
}

func (s *scrubber) loadCheckpoint(ctx context.Context) {
	for _, encoded := range s.worker.drives.LoadCheckpoints(ctx) {
		var stored scrubCheckpoint
		if json.Unmarshal(encoded, &stored) == nil && stored.Revision > s.checkpoint.Revision {
			s.checkpoint = stored
		}
	}
	if latest := s.worker.service.config.Now().Add(
		scrubPeriod,
	); s.checkpoint.Revision == 0 ||
		s.checkpoint.DueTime.After(latest) {
		s.checkpoint.DueTime = latest
		s.storeCheckpoint(ctx)
	}
}

func (s *scrubber) storeCheckpoint(ctx context.Context) {
	s.mutex.Lock()
	s.checkpoint.Revision++
	encoded, err := json.Marshal(s.checkpoint)
	s.mutex.Unlock()
	s.worker.logFailure(ctx, "encode the scrub checkpoint", err)
	if err == nil {
		s.worker.drives.StoreCheckpoint(ctx, encoded)
	}
}

// start begins a scrub of the catalog and of the extents that exist now. The catalog comes last, because
// damage in it stops this replica, and the next leader must find the checkpoint.
func (s *scrubber) start(ctx context.Context, isRequested bool) error {
	status := ScrubStatus{IsRunning: true, IsRequested: isRequested, StartTime: s.worker.service.config.Now()}
	totals, err := s.worker.set.GetExtentTotals()
	if err != nil {
		return err
	}
	status.TotalBytes = totals.StoredBytes
	s.mutex.Lock()
	if !s.checkpoint.IsRunning || !s.checkpoint.IsRequested {
		s.checkpoint.ScrubStatus, s.checkpoint.Cursor, s.checkpoint.LastExtent = status, 0, totals.NextID-1
		s.checkpoint.IsRepeatDue = false
		s.startCount++
	} else if s.worker.service.config.View.GetMap().GetFormatVersion() >= clustermap.FormatVersion6 {
		// Restarting at once would let a daily request keep a scrub of weeks from ever reaching its end.
		s.checkpoint.IsRepeatDue = true
	}
	s.mutex.Unlock()
	s.storeCheckpoint(ctx)
	select {
	case s.wake <- struct{}{}:
	default:
	}
	return s.worker.set.StartScrub(ctx)
}

func (s *scrubber) run(ctx context.Context) {
	for {
		if checkpoint := s.getCheckpoint(); !checkpoint.IsRunning && s.worker.service.config.Now().After(checkpoint.DueTime) {
			s.worker.logFailure(ctx, "start a scrub", s.start(ctx, false))
		}
		delay := scheduleInterval
		if err := s.scrubRemaining(ctx); err != nil {
			s.worker.logFailure(ctx, "scrub", err)
			delay = pollInterval
		}
		select {
		case <-s.wake:
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

func (s *scrubber) scrubRemaining(ctx context.Context) error {
	for storeTime := time.Now(); s.getCheckpoint().IsRunning; {
		if err := s.scrubNextExtent(ctx); err != nil {
			return err
		}
		if time.Since(storeTime) > checkpointInterval || !s.getCheckpoint().IsRunning {
			s.storeCheckpoint(ctx)
			storeTime = time.Now()
		}
	}
	return nil
}

func (s *scrubber) scrubNextExtent(ctx context.Context) error {
	s.mutex.Lock()
	progress, startCount := s.checkpoint, s.startCount
	s.mutex.Unlock()
	page, err := s.worker.set.ListExtents(progress.Cursor, 1)
	switch {
	case err != nil:
		return err
	case len(page) == 0 || page[0].ID > progress.LastExtent:
		if err := s.scrubArchive(ctx, &progress.ScrubStatus); err != nil {
			return err
		}
		progress.IsRunning, progress.EndTime = false, s.worker.service.config.Now()
		progress.TotalBytes = progress.CheckedBytes
		progress.DueTime = progress.EndTime.Add(scrubPeriod)
		s.worker.logger.Info("scrub finished", "extents", progress.CheckedExtents, "corrupt_shards", progress.CorruptShards)
	case !page[0].Closed && page[0].LiveBytes > 0:
		// Only a closed extent has a known size on each drive. Its Packer is asked to close it now.
		s.worker.drives.RequestCloseAtAllNodes(page[0].ID, progress.LastExtent)
		return wait.Sleep(ctx, pollInterval/4)
	default:
		if err := s.scrubExtent(ctx, page[0], &progress.ScrubStatus); err != nil {
			return err
		}
		progress.Cursor = page[0].ID
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.startCount != startCount {
		return nil
	}
	progress.Revision, progress.IsRepeatDue = s.checkpoint.Revision, s.checkpoint.IsRepeatDue
	if !progress.IsRunning && progress.IsRepeatDue { // No end is shown, and the counts of damage stay.
		totals, err := s.worker.set.GetExtentTotals()
		if err != nil {
			return err
		}
		progress.ScrubStatus = ScrubStatus{
			IsRunning: true, IsRequested: true, StartTime: progress.EndTime, TotalBytes: totals.StoredBytes,
			CorruptShards: progress.CorruptShards, RepairedShards: progress.RepairedShards,
		}
		progress.Cursor, progress.LastExtent, progress.IsRepeatDue = 0, totals.NextID-1, false
	}
	s.checkpoint = progress
	return nil
}

// scrubArchive counts the pieces of the catalog's archive as shards. A drive that fails does not hold up the scrub.
func (s *scrubber) scrubArchive(ctx context.Context, status *ScrubStatus) error {
	if scrub := s.worker.service.config.ScrubArchive; scrub != nil {
		corruptCount, rebuiltCount, err := scrub(ctx, s.worker.set.ID())
		status.CorruptShards, status.RepairedShards = status.CorruptShards+corruptCount, status.RepairedShards+rebuiltCount
		if err != nil {
			status.SkippedShards++
		}
		s.worker.logFailure(ctx, "scrub the archive", err)
	}
	return ctx.Err()
}

// scrubExtent also checks an open extent without a record, because its writer may still commit one.
func (s *scrubber) scrubExtent(ctx context.Context, descriptor extent.Descriptor, status *ScrubStatus) error {
	if descriptor.Closed && descriptor.LiveBytes == 0 {
		return nil
	}
	if w := s.worker; descriptor.Closed && w.findTails(ctx)[descriptor.ID] && !w.queue.isRetryDelayed(descriptor.ID) {
		// No shard has a tail's bytes before the extent's first repair. What that cannot write is then found missing.
		_ = w.repairNow(ctx, descriptor, damage{hasTail: true})
	}
	shardErrors, err := s.worker.drives.ScrubExtent(
		admission.WithClass(ctx, admission.ClassScrub),
		descriptor,
		newScrubPace(status),
	)
	if err != nil {
		return err
	}
	if current, exists, err := findExtent(s.worker.set, descriptor.ID); err != nil || !exists {
		return err
	} else if current.Closed && !descriptor.Closed { // Its length may differ from the one that was checked.
		return s.scrubExtent(ctx, current, status)
	}
	status.CheckedExtents++
	status.CheckedBytes += descriptor.Length
	status.TotalBytes = max(status.TotalBytes, status.CheckedBytes)
	s.worker.service.metrics.scrubbedBytes.Add(float64(descriptor.Length))
	var corrupt extent.MemberSet
	for shard, err := range shardErrors {
		if errors.Is(err, extent.ErrVerificationFailed) {
			corrupt.Add(int(descriptor.Layout.Members[shard]))
		} else if err != nil {
			status.SkippedShards++
		}
	}
	if corrupt == 0 {
		return nil
	}
	status.CorruptShards += corrupt.CountMembers()
	found := damage{scope: extent.RepairAll, members: corrupt}
	if !descriptor.Closed { // The repair may have to wait for the end of an upload.
		s.worker.queue.addDamage(descriptor, found)
	} else if err := s.worker.repairNow(ctx, descriptor, found); err == nil {
		status.RepairedShards += corrupt.CountMembers()
	} else if errors.Is(err, extent.ErrUnrecoverable) {
		status.UnrecoverableExtents++
	}
	return ctx.Err()
}

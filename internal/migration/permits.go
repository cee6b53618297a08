package migration

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/throttle"
)

// Without a fixed rate or a copySchedule a permit only reports progress, so a worker asks only
// after reportInterval, or for a step of at least minReportedBytes.
const (
	reportInterval   = 200 * time.Millisecond // A worker goes on for so long after an overload has begun.
	minReportedBytes = 16 << 20
)

// permitRequest asks the source's leader for the permission to do Work, and reports the attempt's progress.
type permitRequest struct {
	Attempt     uint64        `json:"Attempt"`
	Work        throttle.Work `json:"Work"`
	CopiedBytes int64         `json:"CopiedBytes"`
	// CommitRecords and CommitBytes describe an import. From the permit on, the removal counts its bodies.
	CommitRecords int   `json:"CommitRecords"`
	CommitBytes   int64 `json:"CommitBytes"`
	// PendingRecords counts the records of a copied batch that await their import. It follows only a permit with IsPaced.
	PendingRecords *int64 `json:"PendingRecords,omitempty"`
}

// permit is the reply. An older leader sends none.
type permit struct {
	// MayReadParity means that the leader repeats the copy of a body that does not match its CRC, without parity.
	MayReadParity bool `json:"MayReadParity"`
	// IsPaced asks for a request before each read, and for PendingRecords. It needs format version 6.
	IsPaced bool `json:"IsPaced,omitempty"`
}

// handleRequestPermit returns when the throttle admits the work. Its error is also how a worker
// learns that its attempt has ended.
func (s *Service) handleRequestPermit(_ context.Context, _ clustermap.NodeID, request permitRequest) (permit, error) {
	if found, isRunning := s.streams.Load(request.Attempt); isRunning && request.CommitRecords > 0 {
		found.(streamCall).hasCopied.Store(true)
	}
	result, err := s.waitForPermit(request)
	if found, isRunning := s.streams.Load(request.Attempt); err != nil && isRunning && s.mayOutliveWalk(found.(streamCall).task) {
		return permit{MayReadParity: !found.(streamCall).task.readsDataOnly.Load()}, nil
	}
	return result, err
}

func (s *Service) waitForPermit(request permitRequest) (permit, error) {
	found, isRunning := s.attempts.Load(request.Attempt)
	if !isRunning {
		return permit{}, errors.New("attempt of the walk has ended")
	}
	a := found.(*attempt)
	defer a.walk.tasks.recordRequest(a, request.CopiedBytes)()
	defer a.walk.tasks.subtractCopiedBytes(a, request.CommitBytes)
	if a.task.isStream && request.CommitRecords > 0 {
		a.task.target.leaveQueue(a.task)
	}
	if request.PendingRecords != nil {
		a.task.target.pacer.recordImports(&a.task.imports, *request.PendingRecords)
	}
	if a.task.schedule != nil && request.Work.Bytes > 0 && request.CommitRecords == 0 {
		if err := a.task.target.pacer.waitToRead(a.ctx, a.task.schedule, request.Work.Bytes); err != nil {
			return permit{}, err
		}
	}
	// The worker may not know of a pause. Permits that were given during one would all be used at its end.
	for {
		err := a.walk.gate.waitUntilResumed(a.ctx)
		if err == nil && request.Work.Bytes > 0 {
			err = a.walk.limiter.Wait(a.ctx, request.Work)
		}
		if err != nil || !a.walk.gate.isPaused() {
			return permit{
				MayReadParity: a.task.isStream && !a.task.readsDataOnly.Load(),
				IsPaced:       a.walk.isPaced(a.task),
			}, err
		}
	}
}

// worker is one node's execution of an attempt.
type worker struct {
	*Service
	leader  clustermap.NodeID
	attempt uint64
	// copiedBytes counts the bodies that are not yet being imported: a part when written, and the rest when verified.
	copiedBytes atomic.Int64
	reportTime  atomic.Int64 // of the last permit, in Unix nanoseconds
	// These are as in that permit.
	mayReadParity, isPaced atomic.Bool
}

// requestPermit returns when the source's leader admits work, and migration is not paused.
func (w *worker) requestPermit(ctx context.Context, work throttle.Work) error {
	if err := w.sendRequest(ctx, permitRequest{Work: work}); err != nil {
		return err
	}
	return w.gate.waitUntilResumed(ctx)
}

// requestCommitPermit is requestPermit for steps 3 to 5.
func (w *worker) requestCommitPermit(ctx context.Context, size batchSize) error {
	defer w.copiedBytes.Add(-size.getBodyBytes())
	return w.sendRequest(ctx, permitRequest{
		Work:          throttle.Work{Bytes: size.encodedBytes, Records: size.work.Records},
		CommitRecords: int(size.work.Records), CommitBytes: size.getBodyBytes(),
	})
}

// reportPendingRecords tells a leader that paces the copies how many records of the batch await their import.
func (w *worker) reportPendingRecords(ctx context.Context, recordCount int64) error {
	if !w.isPaced.Load() {
		return nil
	}
	return w.sendRequest(ctx, permitRequest{PendingRecords: &recordCount})
}

func (w *worker) sendRequest(ctx context.Context, request permitRequest) error {
	now := time.Now().UnixNano()
	isPacedStep := request.PendingRecords != nil || w.isPaced.Load() && request.Work.Bytes > 0 && request.CommitRecords == 0
	if !isPacedStep && w.config.View.GetSettings().GetMigration().Throttle.BytesPerSecond == 0 && request.Work.Bytes+request.CommitBytes < minReportedBytes &&
		time.Duration(now-w.reportTime.Load()).Abs() < reportInterval {
		return context.Cause(ctx)
	}
	request.Attempt, request.CopiedBytes = w.attempt, max(w.copiedBytes.Load(), 0)
	reply, err := rpc.CallJSON[permit](ctx, w.config.Transport, w.leader, rpc.ClassInteractive, methodRequestPermit,
		request)
	w.reportTime.Store(time.Now().UnixNano()) // While the leader withholds a permit, every other step asks too.
	w.mayReadParity.Store(reply.MayReadParity)
	w.isPaced.Store(reply.IsPaced)
	return err
}

func (w *worker) reportActivity(ctx context.Context) error {
	return w.sendRequest(ctx, permitRequest{})
}

// acquireSlots waits for count of the node's slots, and keeps the attempt from timing out meanwhile.
func (w *worker) acquireSlots(ctx context.Context, slots *semaphore.Weighted, count int64) error {
	for {
		if err := w.reportActivity(ctx); err != nil {
			return err
		}
		waitCtx, cancel := context.WithTimeout(ctx, activityInterval)
		err := slots.Acquire(waitCtx, count)
		if cancel(); err == nil {
			return nil
		}
	}
}

package migration

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// A leader that loses its leadership lets its streams of large bodies finish, since each may have copied for half
// a minute. Its successor asks the voters which extents those streams read, and leaves these extents for last.
// That affects only the rate: any step may be run by two workers at once. See journal/walk-handover.md.
const (
	// handoverTimeout covers a batch on a link of 1 Gbit/s, which it shares with the successor's streams.
	handoverTimeout = 2 * time.Minute
	// handoverQueryTimeout is what a voter that does not answer adds to the start of a walk.
	handoverQueryTimeout = 500 * time.Millisecond
	handoverPollInterval = 250 * time.Millisecond
)

// streamCall is a call of a worker that may outlive its walk.
type streamCall struct {
	*task
	sourceExtents []record.ExtentID
}

// callStream is Transport.Call for a worker that copies ranges. It returns when a ends. If that is because the
// leadership has ended, and ranges is not empty, the worker continues for up to handoverTimeout.
func (w *walk) callStream(a *attempt, node clustermap.NodeID, ranges record.Location, method rpc.Method, request ...[]byte) ([]byte, error) {
	if len(ranges) == 0 || a.ctx.Err() != nil {
		return w.config.Transport.Call(a.ctx, node, rpc.ClassBulk, method, request...)
	}
	var reply []byte
	var err error
	ctx, cancel := context.WithCancel(context.WithoutCancel(a.ctx))
	w.streams.Store(a.id, streamCall{a.task, listExtents(ranges)})
	go func() {
		defer cancel()
		defer w.streams.Delete(a.id)
		reply, err = w.config.Transport.Call(ctx, node, rpc.ClassBulk, method, request...)
	}()
	select {
	case <-ctx.Done():
		return reply, err
	case <-a.ctx.Done():
	}
	if w.set.Group().IsLeader() || !w.mayOutliveWalk(a.task) {
		cancel()
	} else {
		timer := time.AfterFunc(handoverTimeout, cancel)
		context.AfterFunc(ctx, func() { timer.Stop() })
	}
	return nil, context.Cause(a.ctx)
}

// mayOutliveWalk is false under a fixed rate, all of which the next walk takes.
func (s *Service) mayOutliveWalk(t *task) bool {
	return !s.gate.isPaused() && !s.config.IsRunEnding(t.Run) && s.config.View.GetSettings().GetMigration().Throttle.BytesPerSecond == 0
}

// listStreamExtents returns the extents of source that the streams of this node's walks are reading.
func (s *Service) listStreamExtents(source clustermap.SetID) (extents []record.ExtentID) {
	for _, value := range s.streams.Range {
		if call := value.(streamCall); call.Source.Set == source {
			extents = append(extents, call.sourceExtents...)
		}
	}
	return extents
}

func (s *Service) handleListStreamExtents(_ context.Context, _ clustermap.NodeID, source clustermap.SetID) ([]record.ExtentID, error) {
	return s.listStreamExtents(source), nil
}

// fetchBusyExtents returns the extents that the streams of former leaders are reading.
func (w *walk) fetchBusyExtents() map[record.ExtentID]bool {
	ctx, cancel := context.WithTimeout(w.ctx, handoverQueryTimeout)
	defer cancel()
	var calls sync.WaitGroup
	voters := w.set.Group().GetStatus().Voters
	replies := make([][]record.ExtentID, len(voters))
	for index, node := range voters {
		if node != w.config.Transport.GetNodeID() {
			calls.Go(func() { // After an error, the walk repeats the streams of node.
				replies[index], _ = rpc.CallJSON[[]record.ExtentID](ctx, w.config.Transport, node, rpc.ClassInteractive, methodListStreamExtents, w.set.ID())
			})
		}
	}
	calls.Wait()
	isBusy := map[record.ExtentID]bool{}
	for _, id := range slices.Concat(replies...) {
		isBusy[id] = true
	}
	return isBusy
}

// waitForFormerStreams returns when no former leader's stream reads the extents of references.
func (w *walk) waitForFormerStreams(references []reference) error {
	for time.Since(w.startTime) < handoverTimeout {
		isBusy := w.fetchBusyExtents()
		if !slices.ContainsFunc(references, func(r reference) bool { return isBusy[r.Extent] }) {
			break
		}
		if err := wait.Sleep(w.ctx, handoverPollInterval); err != nil {
			return err
		}
	}
	return w.set.Group().ReadBarrier(w.ctx)
}

// listStreamRanges returns what the worker of a reads for b and segments, or nil unless a is a read range.
func listStreamRanges(a *attempt, b *batch, segments []segmentSource) (ranges record.Location) {
	if !a.task.isStream {
		return nil
	}
	entries, _ := b.decodeEntries() // The worker reports that error.
	for _, entry := range entries {
		ranges = entry.Value.AppendRanges(ranges)
	}
	for _, segment := range segments {
		ranges = append(ranges, segment.Ranges...)
	}
	return ranges
}

// listExtents returns the distinct extents of ranges.
func listExtents(ranges record.Location) (extents []record.ExtentID) {
	for _, span := range ranges {
		extents = append(extents, span.Extent)
	}
	slices.Sort(extents)
	return slices.Compact(extents)
}

package migration

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// A leader that loses its leadership lets its streams of large bodies finish, since each may have copied for half
// a minute. Its successor asks the voters for those streams, counts them against its own limits, and leaves their bytes
// for last. That affects only the rate: any step may be run by two workers at once. See journal/walk-handover.md.
const (
	// handoverTimeout covers a batch on a link of 1 Gbit/s, which it shares with the successor's streams.
	handoverTimeout = 2 * time.Minute
	// handoverQueryTimeout is what a voter that does not answer adds to the start of a walk.
	handoverQueryTimeout = 500 * time.Millisecond
	handoverPollInterval = 250 * time.Millisecond
)

// streamInput is what a stream reads: the bodies of Slots within Spans. An extent can interleave several slot groups.
type streamInput struct {
	Slots clustermap.SlotRange `json:"Slots"`
	// Spans has one range for each extent, from the stream's first byte there to its last.
	Spans record.Location `json:"Spans"`
}

// streamCall is a call of a worker that may outlive its walk.
type streamCall struct {
	*attempt
	worker clustermap.NodeID
	input  streamInput
}

// streamReport describes a streamCall to a later leader.
type streamReport struct {
	Input  streamInput       `json:"Input"`
	Target clustermap.SetID  `json:"Target"`
	Worker clustermap.NodeID `json:"Worker"`
	Bytes  int64             `json:"Bytes"`
	// IsCopying is false once the stream only imports and removes its records.
	IsCopying bool `json:"IsCopying"`
}

// busySpans has, by extent, what the streams of former leaders read.
type busySpans map[record.ExtentID][]busySpan

type busySpan struct {
	record.Range
	slots clustermap.SlotRange
}

func collectBusySpans(streams []streamReport) busySpans {
	spans := busySpans{}
	for _, stream := range streams {
		for _, span := range stream.Input.Spans {
			spans[span.Extent] = append(spans[span.Extent], busySpan{span, stream.Input.Slots})
		}
	}
	return spans
}

// containsReference reports whether a stream reads the first byte of r, whose slot group has groupSlots.
func (s busySpans) containsReference(r reference, groupSlots int) bool {
	return slices.ContainsFunc(s[r.Extent], func(span busySpan) bool {
		return span.Offset <= r.Offset && r.Offset < span.End() && r.group <= span.slots.Last && int(span.slots.First) < int(r.group)+groupSlots
	})
}

// callStream is Transport.Call for a worker that copies input. It returns when a ends. If that is because the
// leadership has ended, and input is not empty, the worker continues for up to handoverTimeout.
func (w *walk) callStream(a *attempt, node clustermap.NodeID, input streamInput, method rpc.Method, request ...[]byte) ([]byte, error) {
	if len(input.Spans) == 0 || a.ctx.Err() != nil {
		return w.config.Transport.Call(a.ctx, node, rpc.ClassBulk, method, request...)
	}
	var reply []byte
	var err error
	ctx, cancel := context.WithCancel(context.WithoutCancel(a.ctx))
	w.streams.Store(a.id, streamCall{a, node, input})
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

// listStreams returns the streams from source that have outlived a walk of this node, or are about to.
func (s *Service) listStreams(source clustermap.SetID, current *walk) (streams []streamReport) {
	for _, value := range s.streams.Range {
		if call := value.(streamCall); call.task.Source.Set == source && call.walk != current {
			streams = append(streams, streamReport{call.input, call.task.Target, call.worker, call.task.size.getBodyBytes(), !call.hasCopied.Load()})
		}
	}
	return streams
}

func (s *Service) handleListStreams(_ context.Context, _ clustermap.NodeID, source clustermap.SetID) ([]streamReport, error) {
	return s.listStreams(source, nil), nil
}

// handleListStreamExtents replaces handleListStreams below format version 6.
func (s *Service) handleListStreamExtents(_ context.Context, _ clustermap.NodeID, source clustermap.SetID) (extents []record.ExtentID, _ error) {
	for extent := range collectBusySpans(s.listStreams(source, nil)) {
		extents = append(extents, extent)
	}
	return extents, nil
}

// fetchStreams returns none after an error, and the walk then repeats the streams of node.
func (w *walk) fetchStreams(ctx context.Context, node clustermap.NodeID) (streams []streamReport) {
	if node == w.config.Transport.GetNodeID() { // The leadership may have returned.
		return w.listStreams(w.set.ID(), w)
	}
	if w.plannedMap.GetFormatVersion() >= clustermap.FormatVersion6 {
		streams, _ = rpc.CallJSON[[]streamReport](ctx, w.config.Transport, node, rpc.ClassInteractive, methodListStreams, w.set.ID())
		return streams
	}
	extents, _ := rpc.CallJSON[[]record.ExtentID](ctx, w.config.Transport, node, rpc.ClassInteractive, methodListStreamExtents, w.set.ID())
	for _, extent := range extents {
		streams = append(streams, streamReport{Input: streamInput{catalog.GetAllSlots(), record.Location{{Extent: extent, Length: math.MaxInt64}}}})
	}
	return streams
}

// fetchFormerStreams asks all voters.
func (w *walk) fetchFormerStreams() []streamReport {
	ctx, cancel := context.WithTimeout(w.ctx, handoverQueryTimeout)
	defer cancel()
	var calls sync.WaitGroup
	voters := w.set.Group().GetStatus().Voters
	replies := make([][]streamReport, len(voters))
	for index, node := range voters {
		calls.Go(func() { replies[index] = w.fetchStreams(ctx, node) })
	}
	calls.Wait()
	return slices.Concat(replies...)
}

// adoptFormerStreams counts streams as in flight, and polls them in the background until they have ended.
func (w *walk) adoptFormerStreams(streams []streamReport) {
	w.busySpans = collectBusySpans(streams)
	w.workers.setFormerStreams(streams)
	for _, t := range w.targets {
		for _, stream := range streams {
			if stream.Target == t.id {
				t.undispatched.Bytes -= stream.Bytes
			}
		}
	}
	go func() {
		defer w.workers.setFormerStreams(nil)
		for len(streams) > 0 && time.Since(w.startTime) < handoverTimeout && wait.Sleep(w.ctx, handoverPollInterval) == nil {
			streams = w.fetchFormerStreams()
			w.workers.setFormerStreams(streams)
		}
	}()
}

// waitForFormerStreams returns when no former leader's stream reads any of references.
func (w *walk) waitForFormerStreams(references []reference) error {
	for {
		spans := collectBusySpans(w.workers.getFormerStreams())
		if !slices.ContainsFunc(references, func(r reference) bool { return spans.containsReference(r, w.groupSlots) }) {
			return w.set.Group().ReadBarrier(w.ctx)
		}
		if err := wait.Sleep(w.ctx, handoverPollInterval); err != nil {
			return err
		}
	}
}

// describeReadRange returns what the worker of a reads for b and segments, or nothing unless a is a read range.
func describeReadRange(a *attempt, b *batch, segments []segmentSource) streamInput {
	if !a.task.isStream {
		return streamInput{}
	}
	var ranges record.Location
	var slot clustermap.Slot        // A read range lies in one slot group.
	entries, _ := b.decodeEntries() // The worker reports that error.
	for _, entry := range entries {
		ranges, slot = entry.Value.AppendRanges(ranges), entry.Value.Slot()
	}
	for _, segment := range segments {
		ranges, slot = append(ranges, segment.Ranges...), segment.Body.Slot
	}
	return streamInput{b.getSlotGroup(slot), joinByExtent(ranges)}
}

// joinByExtent returns, for each extent of ranges, the shortest range that contains those in it.
func joinByExtent(ranges record.Location) (spans record.Location) {
	for _, next := range slices.SortedFunc(slices.Values(ranges), record.Range.Compare) {
		if last := len(spans) - 1; last >= 0 && spans[last].Extent == next.Extent {
			spans[last].Length = max(spans[last].Length, next.End()-spans[last].Offset)
		} else {
			spans = append(spans, next)
		}
	}
	return spans
}

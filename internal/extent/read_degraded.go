package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/extent/format"
)

const (
	// maxConcurrentWindows overlaps the round trips of one degraded read, and bounds its buffers.
	maxConcurrentWindows = 8
	// maxWindowGapFrames is small because every shard sends a window's gaps over the network.
	maxWindowGapFrames = 8
	// maxRecoveryAttempts allows for a first attempt without the members that are down, and
	// for a stripe that moves from the journals to the shard files during a read.
	maxRecoveryAttempts = 4
)

func (p piece) getEnd() int64 { return p.offset + int64(len(p.dst)) }

// getMinFill returns the least stripe fill that includes the piece. A shorter stripe has padding there.
func (p piece) getMinFill() int { return int(p.offset%p.extent.GetStripeBytes()) + len(p.dst) }

// getRows returns the span of frame indexes that holds the piece in its shard.
func (p piece) getRows() (first, end int64) {
	_, position, _ := p.extent.LocateOffset(p.offset)
	return position / format.PayloadBytes, format.DivideRoundingUp(position+int64(len(p.dst)), format.PayloadBytes)
}

// recoverMissed reads the missed pieces from the other shards or the tail journals.
func (r *rangeRead) recoverMissed(ctx context.Context) {
	spans, groups := groupByWindow(r.missed)
	runConcurrently(len(groups), maxConcurrentWindows, func(index int) {
		failed, err := groups[index][0].extent.recoverPieces(ctx, spans[index], groups[index])
		for _, lost := range failed {
			r.failRange(lost.rangeIndex, err)
		}
	})
}

// groupByWindow sorts pieces, and splits them into groups that one window each covers.
func groupByWindow(pieces []piece) (spans []windowSpan, groups [][]piece) {
	slices.SortFunc(pieces, func(a, b piece) int {
		aRow, _ := a.getRows()
		bRow, _ := b.getRows()
		return cmp.Or(cmp.Compare(a.extent.id, b.extent.id), cmp.Compare(aRow, bRow))
	})
	for len(pieces) > 0 {
		span, count := findWindowSpan(pieces)
		spans, groups, pieces = append(spans, span), append(groups, pieces[:count]), pieces[count:]
	}
	return spans, groups
}

// findWindowSpan returns a span that covers the first count of the sorted pieces.
func findWindowSpan(pieces []piece) (span windowSpan, count int) {
	span.firstRow, span.endRow = pieces[0].getRows()
	span.start = pieces[0].offset
	for ; count < len(pieces); count++ {
		next := pieces[count]
		firstRow, endRow := next.getRows()
		if next.extent.id != pieces[0].extent.id || firstRow > span.endRow+maxWindowGapFrames ||
			firstRow-span.firstRow > format.IOFrames {
			break
		}
		span.endRow = max(span.endRow, endRow)
		span.start, span.end = min(span.start, next.offset), max(span.end, next.getEnd())
	}
	return span, count
}

// recoverPieces returns the pieces that it could not fill, and the reason.
func (e *extentHandle) recoverPieces(ctx context.Context, span windowSpan, pieces []piece) ([]piece, error) {
	var unreachable error
	for attempt := range maxRecoveryAttempts {
		members, spares := e.set.listMembers(), []uint8(nil)
		if attempt == 0 {
			members, spares = e.selectSources(pieces)
		}
		loaded := newWindow(e, span)
		startTime := time.Now()
		unreachable = loaded.loadWithSpares(ctx, members, spares, func() bool {
			pieces = slices.DeleteFunc(pieces, loaded.fillPiece)
			return len(pieces) == 0
		})
		loaded.reportCorruptFrames()
		loaded.release()
		if len(pieces) == 0 {
			// This sample raises the hedge delay if all drives are slow, but not if only one is.
			e.set.readLatency[span.getClass()].addSample(time.Since(startTime))
			return nil, nil
		}
		if ctx.Err() != nil {
			return pieces, ctx.Err()
		}
		if _, err := e.set.fetchDescriptor(ctx, e.id, e.set.client.config.Registry.GetExtent); err != nil {
			return pieces, err
		}
		if errors.Is(unreachable, context.DeadlineExceeded) {
			break
		}
	}
	if unreachable != nil {
		return pieces, fmt.Errorf("%w: read %v at offset %d: %w", ErrUnavailable, e, pieces[0].offset, unreachable)
	}
	return pieces, fmt.Errorf("%w: %v at offset %d", ErrUnrecoverable, e, pieces[0].offset)
}

// selectSources returns k members that can restore pieces, and the other members that are up.
func (e *extentHandle) selectSources(pieces []piece) (sources, spares []uint8) {
	var missed MemberSet
	for _, lost := range pieces {
		shard, _, _ := e.LocateOffset(lost.offset)
		missed.Add(int(e.Members[shard]))
	}
	for _, member := range e.set.listMembers() {
		switch {
		case e.set.isDown(member):
		case len(sources) < e.DataShards && !missed.Contains(int(member)) && slices.Contains(e.Members, member):
			sources = append(sources, member)
		default:
			spares = append(spares, member)
		}
	}
	return sources, spares
}

func (s *setClient) listMembers() []uint8 {
	members := make([]uint8, len(s.health))
	for index := range members {
		members[index] = uint8(index)
	}
	return members
}

// fillPiece fills a piece if the window has enough, and reports whether it did.
func (w *window) fillPiece(missed piece) bool {
	firstRow, _ := missed.getRows()
	isFilled := slices.ContainsFunc(w.listFills(firstRow, missed.getMinFill()), func(fill int) bool {
		return w.readCell(missed.dst, missed.offset, fill)
	}) || w.staged.GetFragments().ReadAt(missed.dst, missed.offset)
	if isFilled {
		w.extent.set.client.metrics.recoveredBytes.Add(float64(len(missed.dst)))
	}
	return isFilled
}

package reader

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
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
	base.RunConcurrently(len(groups), maxConcurrentWindows, func(index int) {
		release, isAdmitted := r.admitPieces(ctx, groups[index])
		if !isAdmitted {
			return
		}
		defer release()
		failed, err := recoverPieces(ctx, groups[index][0].extent, spans[index], groups[index])
		for _, lost := range failed {
			r.failRange(lost.rangeIndex, err)
		}
	})
}

// groupByWindow sorts pieces, and splits them into groups that one window each covers.
func groupByWindow(pieces []piece) (spans []stripeio.WindowSpan, groups [][]piece) {
	slices.SortFunc(pieces, func(a, b piece) int {
		aRow, _ := a.getRows()
		bRow, _ := b.getRows()
		return cmp.Or(cmp.Compare(a.extent.ID, b.extent.ID), cmp.Compare(aRow, bRow))
	})
	for len(pieces) > 0 {
		span, count := findWindowSpan(pieces)
		spans, groups, pieces = append(spans, span), append(groups, pieces[:count]), pieces[count:]
	}
	return spans, groups
}

// findWindowSpan returns a span that covers the first count of the sorted pieces.
func findWindowSpan(pieces []piece) (span stripeio.WindowSpan, count int) {
	span.FirstRow, span.EndRow = pieces[0].getRows()
	span.Start = pieces[0].offset
	for ; count < len(pieces); count++ {
		next := pieces[count]
		firstRow, endRow := next.getRows()
		if next.extent.ID != pieces[0].extent.ID || firstRow > span.EndRow+maxWindowGapFrames ||
			firstRow-span.FirstRow > format.IOFrames {
			break
		}
		span.EndRow = max(span.EndRow, endRow)
		span.Start, span.End = min(span.Start, next.offset), max(span.End, next.getEnd())
	}
	return span, count
}

// recoverPieces returns the pieces that it could not fill, and the reason.
func recoverPieces(ctx context.Context, extent *members.Extent, span stripeio.WindowSpan, pieces []piece) ([]piece, error) {
	var unreachable error
	for attempt := range maxRecoveryAttempts {
		members, spares := extent.Set.ListMembers(), []uint8(nil)
		if attempt == 0 {
			members, spares = selectSources(extent, pieces)
		}
		loaded := stripeio.NewWindow(extent, span)
		startTime := time.Now()
		fillPieces := func() bool {
			pieces = slices.DeleteFunc(pieces, func(missed piece) bool { return fillPiece(loaded, missed) })
			return len(pieces) == 0
		}
		unreachable = loaded.LoadWithSpares(ctx, members, spares, fillPieces)
		if len(pieces) > 0 && (attempt > 0 || errors.Is(unreachable, context.DeadlineExceeded)) {
			loaded.LoadFormerDrives(ctx, fillPieces)
		}
		loaded.ReportCorruptFrames()
		loaded.Release()
		if len(pieces) == 0 {
			// This sample raises the hedge delay if all drives are slow, but not if only one is.
			extent.Set.RecordReadLatency(span.GetClass(), time.Since(startTime))
			return nil, nil
		}
		if ctx.Err() != nil {
			return pieces, ctx.Err()
		}
		if _, err := extent.Set.FetchDescriptor(ctx, extent.ID, extent.Set.Client.Config.Registry.GetExtent); err != nil {
			return pieces, err
		}
		if errors.Is(unreachable, context.DeadlineExceeded) {
			break
		}
	}
	if unreachable != nil {
		return pieces, fmt.Errorf("%w: read %v at offset %d: %w", base.ErrUnavailable, extent, pieces[0].offset, unreachable)
	}
	return pieces, fmt.Errorf("%w: %v at offset %d", base.ErrUnrecoverable, extent, pieces[0].offset)
}

// selectSources returns k members that can restore pieces, and the other members that are up.
func selectSources(extent *members.Extent, pieces []piece) (sources, spares []uint8) {
	var missed base.MemberSet
	for _, lost := range pieces {
		shard, _, _ := extent.LocateOffset(lost.offset)
		missed.Add(int(extent.Members[shard]))
	}
	for _, member := range extent.Set.ListMembers() {
		switch {
		case extent.Set.IsDown(member):
		case len(sources) < extent.DataShards && !missed.Contains(int(member)) && slices.Contains(extent.Members, member):
			sources = append(sources, member)
		default:
			spares = append(spares, member)
		}
	}
	return sources, spares
}

// fillPiece fills a piece if the window has enough, and reports whether it did.
func fillPiece(loaded *stripeio.Window, missed piece) bool {
	firstRow, _ := missed.getRows()
	isFilled := slices.ContainsFunc(loaded.ListFills(firstRow, missed.getMinFill()), func(fill int) bool {
		return loaded.ReadCell(missed.dst, missed.offset, fill)
	}) || loaded.Staged.GetFragments().ReadAt(missed.dst, missed.offset)
	if isFilled {
		loaded.Extent.Set.Client.Metrics.RecoveredBytes.Add(float64(len(missed.dst)))
	}
	return isFilled
}

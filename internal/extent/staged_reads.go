package extent

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/extent/staging"
)

const (
	// maxStagedSpanBytes keeps a reply below the transport's limit, even if one member has plain copies of the whole
	// span.
	maxStagedSpanBytes = 12 << 20
	// pacedSpanBytes takes 10 ms on a link of 200 MB/s, and is still above the spans that use the interactive
	// connection.
	pacedSpanBytes = 2 << 20
	// maxStagedGapBytes is the longest unrequested gap that is fetched to save a round of requests.
	maxStagedGapBytes = 16 << 10
)

// visitStaged passes the journals' fragments from start to end to visit, and reports whether they cover
// that span. It reads no shard file. The fragments are valid only during the call.
func (e *extentHandle) visitStaged(ctx context.Context, start, end int64, visit func(staging.Fragments)) bool {
	members, spares := slices.DeleteFunc(e.set.listMembers(), e.set.isDown), []uint8(nil)
	// The first attempt asks for data pieces alone, and gives up when one of them is late.
	isDataOnly := true
	if holder := slices.Index(members, uint8(e.primaryHolder.Load()-1)); holder >= 0 {
		members, spares = []uint8{members[holder]}, slices.Delete(slices.Clone(members), holder, holder+1)
	}
	for ; ; isDataOnly, members, spares = false, slices.Concat(members, spares), nil {
		loaded := newWindow(e, windowSpan{start: start, end: end, isDataOnly: isDataOnly})
		timeout := operationTimeout
		if isDataOnly {
			timeout = e.set.getHedgeDelay(loaded.getClass())
		}
		attempt, cancel := context.WithTimeout(ctx, timeout)
		isCovered := func() bool { return loaded.staged.GetFragments().Covers(start, end) }
		_ = loaded.loadWithSpares(attempt, members, spares, isCovered) // The caller has other sources, or retries.
		cancel()
		wasCovered := isCovered()
		if wasCovered || !isDataOnly {
			visit(loaded.staged.GetFragments())
		}
		loaded.release()
		if wasCovered || !isDataOnly {
			return wasCovered
		}
	}
}

// appendStaged fills a chunk up to the logical offset end from the journals.
func (e *extentHandle) appendStaged(ctx context.Context, dst *chunk, end int64) error {
	spanBytes := int64(maxStagedSpanBytes)
	if dst.isPaced {
		spanBytes = pacedSpanBytes
	}
	for start := dst.start + dst.length; start < end; start += spanBytes {
		spanEnd, startTime := min(start+spanBytes, end), time.Now()
		appendSpan := func(fragments staging.Fragments) { dst.appendFragments(fragments, spanEnd) }
		if !e.visitStaged(ctx, start, spanEnd, appendSpan) {
			cause := fmt.Errorf("the journals that respond lack bytes of %v between %d and %d", e, start, spanEnd)
			return classifyFailure(ctx, cause)
		}
		if dst.isPaced {
			pauseAfterTransfer(ctx, startTime)
		}
	}
	return nil
}

// readStaged fills the pieces that are probably still in the journals, and adds the others to missed.
func (r *rangeRead) readStaged(ctx context.Context) {
	slices.SortFunc(r.staged, func(a, b piece) int {
		return cmp.Or(cmp.Compare(a.extent.id, b.extent.id), cmp.Compare(a.offset, b.offset))
	})
	var groups [][]piece
	var ends []int64
	for _, next := range r.staged {
		last := len(groups) - 1
		if last < 0 || next.extent.id != groups[last][0].extent.id || next.offset > ends[last]+maxStagedGapBytes ||
			next.getEnd()-groups[last][0].offset > maxStagedSpanBytes {
			groups, ends, last = append(groups, nil), append(ends, 0), last+1
		}
		groups[last], ends[last] = append(groups[last], next), max(ends[last], next.getEnd())
	}
	runConcurrently(len(groups), maxConcurrentRequests, func(index int) {
		pieces := groups[index]
		pieces[0].extent.visitStaged(ctx, pieces[0].offset, ends[index], func(fragments staging.Fragments) {
			pieces = slices.DeleteFunc(
				pieces,
				func(staged piece) bool { return fragments.ReadAt(staged.dst, staged.offset) },
			)
		})
		r.addMissed(pieces, nil)
	})
}

package reader

import (
	"cmp"
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/staging"
)

const (
	// maxStagedGapBytes is the longest unrequested gap that is fetched to save a round of requests.
	maxStagedGapBytes = 16 << 10
)

// readStaged fills the pieces that are probably still in the journals, and adds the others to missed.
func (r *rangeRead) readStaged(ctx context.Context) {
	slices.SortFunc(r.staged, func(a, b piece) int {
		return cmp.Or(cmp.Compare(a.extent.ID, b.extent.ID), cmp.Compare(a.offset, b.offset))
	})
	var groups [][]piece
	var ends []int64
	for _, next := range r.staged {
		last := len(groups) - 1
		if last < 0 || next.extent.ID != groups[last][0].extent.ID || next.offset > ends[last]+maxStagedGapBytes ||
			next.getEnd()-groups[last][0].offset > stripeio.MaxStagedSpanBytes {
			groups, ends, last = append(groups, nil), append(ends, 0), last+1
		}
		groups[last], ends[last] = append(groups[last], next), max(ends[last], next.getEnd())
	}
	base.RunConcurrently(len(groups), maxConcurrentRequests, func(index int) {
		pieces := groups[index]
		extent, start, end := pieces[0].extent, pieces[0].offset, ends[index]
		stripeio.VisitStaged(ctx, extent, start, end, r.findStagedSource(extent, start, end), func(fragments staging.Fragments) {
			pieces = slices.DeleteFunc(
				pieces,
				func(staged piece) bool { return fragments.ReadAt(staged.dst, staged.offset) },
			)
		})
		r.addMissed(pieces, nil)
	})
}

func (r *rangeRead) findStagedSource(extent *members.Extent, start, end int64) (source tail.Source) {
	if extent.JournalIndex != nil {
		return extent.JournalIndex.SelectSource(start, end, r.set.GetLocalMemberSet(), 0)
	}
	if lookup := r.lookups[extent]; lookup != nil {
		source = lookup.source
	}
	return source
}

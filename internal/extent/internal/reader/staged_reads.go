package reader

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxStagedGapBytes is the longest unrequested gap that is fetched to save a round of requests.
	maxStagedGapBytes = 16 << 10
	// A read of coded pieces receives whole ones, and a degraded read k shards, so each holds megabytes that its caller has not reserved.
	// maxCodedReads bounds them, and one set gets half, so that a set that is down holds up no other.
	maxCodedReads = 128
	// codedReadTimeout is how long such a read waits for the others.
	codedReadTimeout = 5 * time.Second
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
		source := r.findStagedSource(extent, start, end)
		if !source.HasCopies {
			release, isAdmitted := r.admitPieces(ctx, pieces)
			if !isAdmitted {
				return
			}
			defer release()
		}
		stripeio.VisitStaged(ctx, extent, start, end, source, func(fragments staging.Fragments) {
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

// admitPieces fails the ranges of pieces unless it admits them. Background work has budgets of its own.
func (r *rangeRead) admitPieces(ctx context.Context, pieces []piece) (release func(), isAdmitted bool) {
	if protocol.IsBackground(ctx) {
		return func() {}, true
	}
	release, err := r.client.admitCodedRead(ctx, r.set.ID)
	if err != nil {
		for _, refused := range pieces {
			r.failRange(refused.rangeIndex, err)
		}
	}
	return release, err == nil
}

// admitCodedRead waits for a slot of set and one of the node. Unless it fails, the caller must call release.
func (c *ReadClient) admitCodedRead(ctx context.Context, set clustermap.SetID) (release func(), err error) {
	stored, exists := c.setCodedReads.Load(set)
	if !exists {
		stored, _ = c.setCodedReads.LoadOrStore(set, semaphore.NewWeighted(maxCodedReads/2))
	}
	setReads := stored.(*semaphore.Weighted)
	if err := acquireReadSlot(ctx, setReads); err != nil {
		return nil, err
	}
	if err := acquireReadSlot(ctx, c.codedReads); err != nil {
		setReads.Release(1)
		return nil, err
	}
	return func() {
		c.codedReads.Release(1)
		setReads.Release(1)
	}, nil
}

type continuationKey struct{}

// WithContinuation marks the reads of a body whose first bytes may have been sent. A refusal would cut it short,
// so they wait for a slot without a timeout. The queue stays bounded, because first reads time out in it.
func WithContinuation(ctx context.Context) context.Context {
	return context.WithValue(ctx, continuationKey{}, true)
}

func acquireReadSlot(ctx context.Context, slots *semaphore.Weighted) error {
	if slots.TryAcquire(1) {
		return nil
	}
	if ctx.Value(continuationKey{}) != nil {
		return slots.Acquire(ctx, 1)
	}
	waitContext, cancel := context.WithTimeout(ctx, codedReadTimeout)
	defer cancel()
	if slots.Acquire(waitContext, 1) == nil {
		return nil
	}
	return cmp.Or(ctx.Err(), fmt.Errorf("%w: %w: too many staged or degraded reads are in progress", base.ErrUnavailable, rpc.ErrOverloaded))
}

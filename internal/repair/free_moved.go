package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A walk leaves at most maxRetainedShare of the bytes that it moved on its source,
	// unless that takes rewriting more than maxRewrittenShare of them.
	maxRetainedShare  = 0.08
	maxRewrittenShare = 0.28

	maxConcurrentRewrites = 4
	closeTimeout          = 1500 * time.Millisecond
	closePollInterval     = 100 * time.Millisecond
)

// FreeMovedBytes frees the space of the movedBytes that a walk has just removed from
// set. RunSet would do so within a minute; this lets a run end with the space free.
//
// Extents are packed by slot group, so a walk empties most of them. Only those of a
// group that the new ownership cuts through may have to be rewritten. With isThrottled,
// that yields to clients as compaction does.
func FreeMovedBytes(ctx context.Context, set *catalog.Set, extents *extent.Client, movedBytes int64, isThrottled bool) (rewrittenBytes int64, err error) {
	drives, err := extents.NewMaintainer(ctx, set.ID())
	if err != nil {
		return 0, err
	}
	remaining, err := dropEmptiedExtents(ctx, set, drives)
	// Packers close the extents of a sealed slot about a second after their last append.
	for deadline := time.Now().Add(closeTimeout); err == nil && time.Now().Before(deadline) && retainsOpenBytes(remaining, movedBytes); {
		if err = wait.Sleep(ctx, closePollInterval); err == nil {
			remaining, err = dropEmptiedExtents(ctx, set, drives)
		}
	}
	if err != nil {
		return 0, err
	}
	rewrites := groupRewrites(set, extents, selectRewrites(remaining, movedBytes))
	if len(rewrites) == 0 {
		return 0, nil
	}
	var group errgroup.Group
	concurrency, pauseFactor := maxConcurrentRewrites, 0
	if isThrottled {
		concurrency, pauseFactor = 1, compactionPauseFactor
	}
	group.SetLimit(concurrency)
	getPauseFactor := func() int { return pauseFactor }
	for index, planned := range rewrites {
		if err := findReferences(ctx, rewrites[index:], newPace(getPauseFactor)); err != nil {
			return 0, errors.Join(err, group.Wait())
		}
		group.Go(func() error { return planned.run(ctx, newPace(getPauseFactor)) })
	}
	rewriteErr := group.Wait()
	_, err = dropEmptiedExtents(ctx, set, drives)
	for _, planned := range rewrites {
		rewrittenBytes += planned.writtenBytes
	}
	return rewrittenBytes, errors.Join(rewriteErr, err)
}

// dropEmptiedExtents considers the extents that have a slot which set no longer owns.
// It drops the unreferenced ones and returns the others. It ignores read pins,
// because a reader of a moved version continues at the new owner.
func dropEmptiedExtents(ctx context.Context, set *catalog.Set, drives *extent.Maintainer) (remaining []extent.Descriptor, err error) {
	lost := slices.DeleteFunc(slices.Clone(set.GetSlotStates()), func(state catalog.SlotState) bool {
		return state.Status == catalog.SlotOwned || state.Epoch == 0
	})
	var emptied []record.ExtentID
	err = scanExtents(set, func(descriptor extent.Descriptor) {
		switch {
		case !slices.ContainsFunc(lost, func(state catalog.SlotState) bool { return overlaps(state.Slots, descriptor.Layout.Slots) }):
		case descriptor.Closed && descriptor.LiveBytes == 0:
			emptied = append(emptied, descriptor.ID)
		default:
			remaining = append(remaining, descriptor)
		}
	})
	if err == nil {
		_, err = dropExtents(ctx, set, drives, emptied)
	}
	return remaining, err
}

func sumDeadBytes(descriptors []extent.Descriptor) (total int64) {
	for _, descriptor := range descriptors {
		total += max(descriptor.Length-descriptor.LiveBytes, 0)
	}
	return total
}

func retainsOpenBytes(descriptors []extent.Descriptor, movedBytes int64) bool {
	return float64(sumDeadBytes(descriptors)) > maxRetainedShare*float64(movedBytes) &&
		slices.ContainsFunc(descriptors, func(d extent.Descriptor) bool { return !d.Closed && d.LiveBytes < d.Length })
}

func selectRewrites(descriptors []extent.Descriptor, movedBytes int64) (selected []extent.Descriptor) {
	sortEmptiestFirst(descriptors)
	excessBytes := sumDeadBytes(descriptors) - int64(maxRetainedShare*float64(movedBytes))
	budgetBytes := int64(maxRewrittenShare * float64(movedBytes))
	for _, descriptor := range descriptors {
		if deadBytes := descriptor.Length - descriptor.LiveBytes; excessBytes > 0 && deadBytes > 0 && descriptor.Closed && descriptor.LiveBytes <= budgetBytes {
			selected, excessBytes, budgetBytes = append(selected, descriptor), excessBytes-deadBytes, budgetBytes-descriptor.LiveBytes
		}
	}
	return selected
}

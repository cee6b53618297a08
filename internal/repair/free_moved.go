package repair

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A walk leaves at most maxRetainedShare of the bytes that it moved on its source,
	// unless that takes rewriting more than maxRewrittenShare of them. With 4+2 a run then frees 1.41 of
	// the 1.5 bytes that each moved byte took, for under 30% more writing. See journal/archive-moves.md.
	maxRetainedShare  = 0.06
	maxRewrittenShare = 0.28
	// A fuller extent is left to ordinary compaction. A single moved slot would otherwise cost the rewrite of its group.
	maxLiveBytesPerDeadByte = 3

	// maxConcurrentRewrites overlaps reading, writing and verifying, within 400 MB of buffers.
	maxConcurrentRewrites = 4
	// closeTimeout is a little more than a Packer needs to close the extents of a sealed slot.
	closeTimeout      = 1500 * time.Millisecond
	closePollInterval = 100 * time.Millisecond
)

// SourceCompactor frees the space of the bodies that a walk removes from
// Set. RunSet would do so within minutes; this lets a run end with the space free.
//
// Extents are packed by slot group, so a walk empties most of them. Only those of a
// group that the new ownership divides may have to be rewritten.
type SourceCompactor struct {
	Set     *catalogserver.Set
	Extents *extent.Client
	// While HasClients returns true, files are freed gradually.
	HasClients     func() bool
	RewrittenBytes prometheus.Counter
	// AdmitStep precedes each step. It blocks while migration is paused, or the node is busy.
	AdmitStep extent.Pace

	spentBytes int64
	hasPinned  bool // the last drop had to leave an extent to its readers
}

// CompactReleased frees space in the slots that the walk has released so far, so that
// little is left for Finish.
func (c *SourceCompactor) CompactReleased(ctx context.Context) error {
	return c.freeBytes(ctx, c.Set.GetWalkReport().Sealed.Bytes)
}

// Finish frees space after the walk. It must not overlap CompactReleased. Unless the set
// needsSpace, it leaves the rewrites, and the extents in their grace period, to RunSet.
func (c *SourceCompactor) Finish(ctx context.Context, needsSpace bool) error {
	if !needsSpace {
		_, err := c.dropEmptiedExtents(ctx)
		return err
	}
	return c.freeBytes(ctx, c.Set.GetWalkReport().Moved.Bytes)
}

func (c *SourceCompactor) freeBytes(ctx context.Context, movedBytes int64) error {
	err := c.dropAndRewrite(ctx, movedBytes)
	isOwner := slices.ContainsFunc(
		c.Set.GetWalkedSlotStates(),
		func(state catalog.SlotState) bool { return state.Status == catalog.SlotOwned },
	)
	// Nobody needs the space of a drained set, so its run does not wait for the grace period.
	if err != nil || !c.hasPinned || !isOwner {
		return err
	}
	if err := wait.Sleep(ctx, catalogserver.DropGracePeriod); err != nil {
		return err
	}
	_, err = c.dropEmptiedExtents(ctx)
	return err
}

func (c *SourceCompactor) dropAndRewrite(ctx context.Context, movedBytes int64) error {
	remaining, err := c.dropEmptiedExtents(ctx)
	// Packers close the extents of a sealed slot about a second after their last append.
	deadline := time.Now().Add(closeTimeout)
	for err == nil && time.Now().Before(deadline) && retainsOpenBytes(remaining, movedBytes) {
		err = wait.Sleep(ctx, closePollInterval)
		if err == nil {
			remaining, err = c.dropEmptiedExtents(ctx)
		}
	}
	if err != nil {
		return err
	}
	rewrites := newRewrites(c.Set, c.Extents, groupExtents(c.selectRewrites(remaining, movedBytes), nil, maxRewriteShards, getOwnSlot))
	if len(rewrites) == 0 {
		return nil
	}
	rewriteErr := c.runRewrites(admission.WithClass(ctx, admission.ClassMove), rewrites)
	_, err = c.dropEmptiedExtents(ctx)
	return errors.Join(rewriteErr, err)
}

// getOwnSlot groups only extents with equal slots.
func getOwnSlot(slot clustermap.Slot) clustermap.SlotRange {
	return clustermap.SlotRange{First: slot, Last: slot}
}

func (c *SourceCompactor) runRewrites(ctx context.Context, rewrites []*rewrite) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRewrites)
	for index, planned := range rewrites {
		if err := findReferences(ctx, rewrites[index:], c.AdmitStep); err != nil {
			return errors.Join(err, group.Wait())
		}
		c.spentBytes += planned.liveBytes
		group.Go(func() error {
			defer func() { c.RewrittenBytes.Add(float64(planned.writtenBytes)) }()
			return planned.run(ctx, c.AdmitStep)
		})
	}
	return group.Wait()
}

// dropEmptiedExtents considers the extents that have a slot which set no longer owns.
// It drops the unreferenced ones that no read is using, and returns those that the walk will not empty.
func (c *SourceCompactor) dropEmptiedExtents(ctx context.Context) (remaining []extent.Descriptor, err error) {
	if err := c.AdmitStep(ctx); err != nil {
		return nil, err
	}
	set := c.Set
	drives, err := c.Extents.NewMaintainer(ctx, set.ID())
	if err != nil {
		return nil, err
	}
	lost := slices.DeleteFunc(slices.Clone(set.GetWalkedSlotStates()), func(state catalog.SlotState) bool {
		return state.Status == catalog.SlotOwned || state.Epoch == 0
	})
	var emptied []record.ExtentID
	err = visitExtentsWithGarbage(set, func(descriptor extent.Descriptor) {
		isShared := func(state catalog.SlotState) bool { return overlaps(state.Slots, descriptor.Layout.Slots) }
		switch {
		case !slices.ContainsFunc(lost, isShared):
		case descriptor.Closed && descriptor.LiveBytes == 0:
			emptied = append(emptied, descriptor.ID)
		case !hasSealedSlot(lost, descriptor.Layout.Slots):
			remaining = append(remaining, descriptor)
		}
	})
	if err != nil {
		return nil, err
	}
	unpinned := set.SelectUnpinned(emptied)
	c.hasPinned = len(unpinned) < len(emptied)
	for batch := range slices.Chunk(unpinned, dropBatchSize) {
		if err := c.AdmitStep(ctx); err != nil {
			return nil, err
		}
		if _, err := dropExtents(ctx, set, drives, batch, c.HasClients()); err != nil {
			return nil, err
		}
	}
	return remaining, nil
}

// visitExtentsWithGarbage visits the extents that are open, unreferenced or partly so.
func visitExtentsWithGarbage(set *catalogserver.Set, visit func(extent.Descriptor)) error {
	open, err := set.ListOpenExtents()
	if err != nil {
		return err
	}
	// An extent may move from one list to a later one meanwhile.
	isVisited := map[record.ExtentID]bool{}
	visitOnce := func(descriptor extent.Descriptor) {
		if descriptor.ID != 0 && !isVisited[descriptor.ID] {
			isVisited[descriptor.ID] = true
			visit(descriptor)
		}
	}
	for _, id := range open {
		descriptor, _, err := findExtent(set, id)
		if err != nil {
			return err
		}
		visitOnce(descriptor)
	}
	for _, class := range []catalog.ExtentClass{catalog.ExtentsWithGarbage, catalog.ExtentsUnreferenced} {
		if _, err := visitIndexed(set, newWholeRange(class), visitOnce); err != nil {
			return err
		}
	}
	return nil
}

func sumDeadBytes(descriptors []extent.Descriptor) (total int64) {
	for _, descriptor := range descriptors {
		total += max(descriptor.GetDeadBytes(), 0)
	}
	return total
}

func retainsOpenBytes(descriptors []extent.Descriptor, movedBytes int64) bool {
	return float64(sumDeadBytes(descriptors)) > maxRetainedShare*float64(movedBytes) &&
		slices.ContainsFunc(descriptors, func(d extent.Descriptor) bool { return !d.Closed && d.GetDeadBytes() > 0 })
}

func (c *SourceCompactor) selectRewrites(
	descriptors []extent.Descriptor,
	movedBytes int64,
) (selected []extent.Descriptor) {
	sortEmptiestFirst(descriptors)
	excessBytes := sumDeadBytes(descriptors) - int64(maxRetainedShare*float64(movedBytes))
	budgetBytes := int64(maxRewrittenShare*float64(movedBytes)) - c.spentBytes
	for _, descriptor := range descriptors {
		deadBytes := descriptor.GetDeadBytes()
		isWorthRewriting := descriptor.Closed && deadBytes > 0 && maxLiveBytesPerDeadByte*deadBytes >= descriptor.LiveBytes
		if excessBytes > 0 && isWorthRewriting && descriptor.LiveBytes <= budgetBytes {
			selected = append(selected, descriptor)
			excessBytes, budgetBytes = excessBytes-deadBytes, budgetBytes-descriptor.LiveBytes
		}
	}
	return selected
}

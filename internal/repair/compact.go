package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

// rewriteReason says why an extent's live bytes should move to a new extent.
type rewriteReason uint8

const (
	reasonNone          rewriteReason = iota
	reasonMostlyDead                  // at least half is unreferenced
	reasonPartlyDead                  // at least a fifth is unreferenced
	reasonNarrow                      // written without some drives, so parity takes a larger share
	reasonUnrecoverable               // has a lost stripe, whose versions may have been deleted
	reasonSmall                       // the short last stripe and the files themselves take a large share
)

const (
	maxCandidatesPerReason = 8192
	smallExtentBytes       = 1 << 20
	minMergedExtents       = 4
	// maxRewriteBytes is the size at which a rewrite takes no further extents.
	maxRewriteBytes = 128 << 20

	// An extent is rewritten once its live bytes have been unchanged for a settle
	// time, because deletes in progress may be about to empty it, or after maxWaitFactor times that.
	shortSettleTime = 3 * time.Second
	longSettleTime  = 30 * time.Second
	maxWaitFactor   = 20
	// rewriteRetryDelay applies to an extent that still exists after a rewrite, and doubles each time.
	rewriteRetryDelay = 15 * time.Second
)

// getRewriteReason takes the number of drives that a new extent would have.
func (c *compactor) getRewriteReason(descriptor extent.Descriptor, memberCount int) rewriteReason {
	switch deadBytes := descriptor.GetDeadBytes(); {
	case !descriptor.Closed:
		return reasonNone
	case 2*deadBytes >= descriptor.Length:
		return reasonMostlyDead
	case len(descriptor.Layout.Members) < memberCount:
		return reasonNarrow
	case deadBytes > 0 && c.worker.queue.isUnrecoverable(descriptor.ID):
		return reasonUnrecoverable
	case 5*deadBytes >= descriptor.Length:
		return reasonPartlyDead
	case descriptor.Length < smallExtentBytes:
		return reasonSmall
	default:
		return reasonNone
	}
}

type candidate struct {
	extent.Descriptor
	// reasonTime is when the extent got its present reason, changeTime when its live bytes last changed.
	reasonTime, changeTime time.Time
	retryTime              time.Time
	retryDelay             time.Duration
}

func (c *candidate) isDue(reason rewriteReason) bool {
	settleTime := shortSettleTime
	if reason == reasonPartlyDead {
		settleTime = longSettleTime
	}
	return reason != reasonNone && !time.Now().Before(c.retryTime) &&
		(time.Since(c.changeTime) >= settleTime || time.Since(c.reasonTime) >= maxWaitFactor*settleTime)
}

// compactor chooses the extents to rewrite.
type compactor struct {
	worker *setWorker
	scans  *scanBudget

	mutex      sync.Mutex
	candidates map[record.ExtentID]*candidate
}

func newCompactor(worker *setWorker) *compactor {
	return &compactor{worker: worker, scans: newScanBudget(worker.set.CountRecords)}
}

func (c *compactor) setCandidates(descriptors []extent.Descriptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous, now, memberCount := c.candidates, time.Now(), c.worker.drives.CountMembers()
	c.candidates = make(map[record.ExtentID]*candidate, len(descriptors))
	for _, descriptor := range descriptors {
		entry := cmp.Or(previous[descriptor.ID], &candidate{})
		if entry.LiveBytes != descriptor.LiveBytes {
			entry.changeTime = now
		}
		if c.getRewriteReason(entry.Descriptor, memberCount) != c.getRewriteReason(descriptor, memberCount) {
			entry.reasonTime = now
		}
		entry.Descriptor, c.candidates[descriptor.ID] = descriptor, entry
	}
}

func (c *compactor) run(ctx context.Context) {
	for wait.Sleep(ctx, pollInterval) == nil {
		rewrites := c.planRewrites(c.worker.drives.CountWritableMembers(ctx))
		for index, planned := range rewrites {
			if ctx.Err() == nil && !c.isMoving(planned.slots) {
				pace := newPace(func() int { return c.worker.getPauseFactor(compactionPauseFactor) })
				err := findReferences(ctx, rewrites[index:], pace)
				if planned.yieldsToClients = c.worker.isBusy.Load(); err == nil {
					err = planned.run(ctx, pace)
				}
				c.worker.logFailure(ctx, "rewrite extents", err)
				c.worker.service.metrics.compactedBytes.Add(float64(planned.writtenBytes))
				c.deferExtents(planned.sources)
			}
			rewrites[index] = nil // frees its keys
		}
	}
}

// isMoving reports whether the walk is moving any of slots away, which empties their extents at no extra cost.
func (c *compactor) isMoving(slots clustermap.SlotRange) bool {
	return c.worker.set.GetSummary().Run != 0 && hasSealedSlot(c.worker.set.GetSlotStates(), slots)
}

func hasSealedSlot(states []catalog.SlotState, slots clustermap.SlotRange) bool {
	return slices.ContainsFunc(states, func(state catalog.SlotState) bool {
		return state.Status == catalog.SlotSealed && overlaps(state.Slots, slots)
	})
}

func overlaps(a, b clustermap.SlotRange) bool { return a.First <= b.Last && b.First <= a.Last }

// planRewrites groups the due extents by slot range, emptiest first.
func (c *compactor) planRewrites(writableCount int) []*rewrite {
	isRunActive, states := c.worker.set.GetSummary().Run != 0, c.worker.set.GetSlotStates()
	isDegraded := min(writableCount, len(c.worker.listOnlineMembers())) < c.worker.drives.CountMembers()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var due []extent.Descriptor
	reasons := map[record.ExtentID]rewriteReason{}
	for _, entry := range c.candidates {
		// What is rewritten without all drives must be widened later, so only a large gain justifies it.
		reason := c.getRewriteReason(entry.Descriptor, writableCount)
		isMoving := isRunActive && hasSealedSlot(states, entry.Layout.Slots)
		if entry.isDue(reason) && !isMoving && (reason == reasonMostlyDead || !isDegraded && (reason != reasonSmall || !isRunActive)) {
			due, reasons[entry.ID] = append(due, entry.Descriptor), reason
		}
	}
	due = c.scans.admitExtents(due)
	sortEmptiestFirst(due)
	return slices.DeleteFunc(groupRewrites(c.worker.set, c.worker.service.config.Extents, due), func(planned *rewrite) bool {
		for id := range planned.sources {
			if reasons[id] != reasonSmall {
				return false
			}
		}
		return len(planned.sources) < minMergedExtents
	})
}

func (c *compactor) deferExtents(ids map[record.ExtentID]bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for id := range ids {
		if entry := c.candidates[id]; entry != nil {
			entry.retryDelay = min(max(2*entry.retryDelay, rewriteRetryDelay), maxRetryDelay)
			entry.retryTime = time.Now().Add(entry.retryDelay)
		}
	}
}

package repair

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// planningPauseFactor keeps the policy below 2% of a core.
	planningPauseFactor = 50
	// maxPlanAge ends a round of rewrites, because emptier extents may have appeared.
	// Those that a scan has prepared still run.
	maxPlanAge = time.Minute
)

var errSlotsMoving = errors.New("a run has sealed the slots of the rewrite")

// runCompaction rewrites what the policy chooses, one plan at a time.
func (w *setWorker) runCompaction(ctx context.Context) {
	ctx = admission.WithClass(ctx, admission.ClassCompaction)
	policy, scans := newCompactionPolicy(w.set), newScanBudget(w.set.CountRecords)
	for pause := pollInterval; wait.Sleep(ctx, pause) == nil; {
		conditions, startTime := w.getCompactionConditions(ctx), time.Now()
		plans, err := policy.planRewrites(conditions)
		w.logFailure(ctx, "choose extents to rewrite", err)
		if w.set.GetRetainedExtents().KeepsAllBodies { // A rewritten body would be only on the copies.
			plans = slices.DeleteFunc(plans, func(plan *rewritePlan) bool { return !plan.hasStuckTail })
		}
		planningTime := time.Since(startTime)
		rewrites := newRewrites(w.set, w.service.config.Extents, scans.admitPlans(plans))
		for index, planned := range rewrites {
			if ctx.Err() == nil && !w.isMoving(planned.slots) && (planned.hasKeys || time.Since(startTime) < maxPlanAge) {
				policy.recordRewrite(planned.rewritePlan, w.runRewrite(ctx, rewrites[index:]))
				w.recordSalvage(policy, planned)
			}
			rewrites[index] = nil // frees its keys
		}
		pause = max(pollInterval, planningPauseFactor*planningTime) - time.Since(startTime)
	}
}

// recordSalvage marks the sources of finished whose remaining references are all to lost ranges.
func (w *setWorker) recordSalvage(policy *compactionPolicy, finished *rewrite) {
	// The live bytes are read first. Otherwise the delete of a lost version could hide a readable one.
	liveBytes := map[record.ExtentID]int64{}
	for _, source := range finished.sources {
		if descriptor, _, err := findExtent(w.set, source.ID); err == nil {
			liveBytes[source.ID] = descriptor.LiveBytes
		}
	}
	lostBytes, err := finished.sumLostBytes()
	if err != nil {
		return
	}
	for id, size := range liveBytes {
		if size <= lostBytes[id] {
			w.queue.markSalvaged(id)
		} else if lostBytes[id] > 0 { // Its record list may have missed a record.
			policy.requireScan(id)
		}
	}
}

// runRewrite runs the first of pending.
func (w *setWorker) runRewrite(ctx context.Context, pending []*rewrite) error {
	planned, pace := pending[0], NewScanPace(w.service.config.Transport.GetLink())
	planned.delegateCopy = w.delegateCopy
	err := findReferences(ctx, pending, func(ctx context.Context) error {
		return cmp.Or(w.yieldToClients(ctx, planned), pace(ctx))
	})
	if err == nil {
		err = w.yieldToClients(ctx, planned)
	}
	if err == nil && w.isMoving(planned.slots) {
		return errSlotsMoving
	} else if err == nil {
		err = planned.run(ctx, pace)
	}
	w.logFailure(ctx, "rewrite extents", err)
	w.service.metrics.compactedBytes.Add(float64(planned.writtenBytes))
	return err
}

// yieldToClients waits for the end of an overload, unless the clients or the repair of lost shards need planned.
func (w *setWorker) yieldToClients(ctx context.Context, planned *rewrite) error {
	if yield := w.service.config.YieldCompaction; yield != nil && !planned.isUrgent {
		return yield(ctx)
	}
	return nil
}

func (w *setWorker) getCompactionConditions(ctx context.Context) compactionConditions {
	writableCount, clusterMap := w.drives.CountWritableMembers(ctx), w.service.config.View.GetMap()
	isRunActive, states := w.set.GetSummary().Run != 0, w.set.GetWalkedSlotStates()
	groupMask := extent.GetSlotGroup(clusterMap, w.set.ID(), 0).Last
	queued := w.queue.summarize(w.getOfflineMembers())
	return compactionConditions{
		writableCount: writableCount,
		isDegraded:    writableCount < w.drives.CountMembers() || w.getOfflineMembers() != 0,
		isRunActive:   isRunActive,
		hasHardDisks:  w.hasHardDisks.Load(),
		unrecoverable: queued.unrecoverable,
		unsalvaged:    queued.unsalvaged,
		stuckTails:    queued.stuckTails,
		shardLimit:    w.drives.GetShardLimit(),
		isFull:        w.hasFullDrive.Load(),
		isMoving:      func(slots clustermap.SlotRange) bool { return isRunActive && hasSealedSlot(states, slots) },
		getSlotGroup: func(slot clustermap.Slot) clustermap.SlotRange {
			return clustermap.SlotRange{First: slot &^ groupMask, Last: slot | groupMask}
		},
	}
}

func (w *setWorker) isMoving(slots clustermap.SlotRange) bool {
	return w.set.GetSummary().Run != 0 && hasSealedSlot(w.set.GetWalkedSlotStates(), slots)
}

func hasSealedSlot(states []catalog.SlotState, slots clustermap.SlotRange) bool {
	return slices.ContainsFunc(states, func(state catalog.SlotState) bool {
		return state.Status == catalog.SlotSealed && overlaps(state.Slots, slots)
	})
}

func overlaps(a, b clustermap.SlotRange) bool { return a.First <= b.Last && b.First <= a.Last }

package packer

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// getFlushTarget returns the offset up to which stripes are due, and whether that ends the extent.
func (e *sharedExtent) getFlushTarget() (target int64, isLast bool) {
	policy := &e.packer.policy
	if e.isRetired && (!policy.isStaged || len(e.waiting) == 0) {
		// No caller waits for the list's last block, so it goes straight into the last stripe.
		if block := e.list.FinishBlock(e.length); block != nil {
			e.Tail.AppendData(e.length, block)
			e.length, e.packer.unwrittenBytes = e.length+int64(len(block)), e.packer.unwrittenBytes+int64(len(block))
		}
		return e.length, true
	}
	boundary, threshold := e.GetStripeStart(e.length), int64(flushBytes)
	if policy.isStaged {
		boundary, threshold = e.GetStripeStart(e.acknowledged), policy.getWriteBytes(&e.Layout)
	}
	if boundary-e.written >= threshold || e.flushEnd > e.written || e.isUrgent ||
		e.fragmentCount >= maxStagedFragments || e.hasOldCells() {
		return boundary, false
	}
	return e.written, false
}

func (e *sharedExtent) startDueFlush() {
	target, isLast := e.getFlushTarget()
	e.isUrgent = e.isUrgent || e.fragmentCount >= maxStagedFragments
	if target == e.written && !isLast && (!e.isUrgent || target == e.flushed) {
		e.isUrgent = false
		return
	}
	class := admission.ClassStaging
	if e.needsPromotion() {
		class = admission.ClassClient
	} else if len(e.packer.flushes) >= maxBackgroundFlushes {
		if !e.isDeferred {
			e.isDeferred, e.packer.deferred = true, append(e.packer.deferred, e)
		}
		return
	}
	planned := e.planFlush(target, isLast)
	ctx, cancel := context.WithCancel(admission.WithClass(e.packer.ctx, class))
	e.cancelFlush, planned.cache = cancel, e.cache.takeBelow(planned.stagedEnd)
	planned.untilPromoted, e.packer.flushes[e] = context.WithCancel(ctx)
	if planned.flags&protocol.WriteSync != 0 {
		e.isUrgent, e.fragmentCount = false, 0
	}
	e.packer.startTask(func() func() {
		defer cancel()
		defer planned.cache.releaseAll()
		err := e.packer.writeOrDelegateStripes(ctx, e.Extent, planned)
		return func() { e.finishFlush(planned, err) }
	})
}

// needsPromotion reports whether clients or a shutdown are about to wait for any stripes. Until then, writing
// them is background work.
func (p *setPacker) needsPromotion() bool {
	return !p.policy.isStaged || base.IsDone(p.closing) || p.set.GetJournalFill() != protocol.JournalHasSpace ||
		p.getBacklogBytes() > maxBacklogBytes/2
}

// needsPromotion also reports true for an extent that grows faster than background work writes it.
func (e *sharedExtent) needsPromotion() bool {
	return e.packer.needsPromotion() || e.acknowledged-e.written >= 2*e.packer.policy.getWriteBytes(&e.Layout)
}

// scheduleFlushes promotes the writes of stripes that need it, and starts the deferred ones that may start.
func (p *setPacker) scheduleFlushes() {
	for extent, promote := range p.flushes {
		if extent.needsPromotion() {
			promote()
		}
	}
	for len(p.deferred) > 0 && (len(p.flushes) < maxBackgroundFlushes || p.needsPromotion()) {
		extent := p.deferred[0]
		extent.isDeferred, p.deferred = false, slices.Delete(p.deferred, 0, 1)
		extent.advance()
	}
}

func (e *sharedExtent) planFlush(target int64, isLast bool) stripeWrite {
	policy := &e.packer.policy
	writeBytes := policy.getWriteBytes(&e.Layout)
	planned := stripeWrite{
		start:     e.written,
		end:       min(target, e.written+writeBytes),
		stagedEnd: e.written,
		flags:     protocol.WriteSync,
		unstaged:  e.Tail.ListFragments(e.written),
	}
	// A cell may reach beyond acknowledged, and so beyond the length at which the extent is closed.
	if start, end := e.findCellRun(min(e.acknowledged, e.written+maxCellWrites*writeBytes)); start < min(planned.end, end) {
		planned.end, planned.cellBytes = end, end-start
	}
	if isLast && planned.end == target {
		planned.flags |= protocol.WriteFinal
	}
	if e.flushEnd <= planned.start {
		planned.flags |= protocol.WriteReserved // The stripes replace journaled pieces, which were admitted.
	}
	if !policy.isStaged {
		if policy.isSmall {
			planned.flags |= protocol.WriteBuffered
		}
		return planned
	}
	planned.stagedEnd = min(planned.getAssembledEnd(), e.acknowledged)
	isNextDue := target-planned.end >= writeBytes || isLast && planned.end < target
	writeCount := (planned.end - e.flushed) / writeBytes
	isSyncDue := writeCount >= maxWritesPerSync || writeCount >= writesPerSync && time.Since(e.writeTime) > fastWriteInterval
	if isNextDue && writeCount < maxWritesPerSync || !isLast && !e.isUrgent && !isSyncDue {
		planned.flags &^= protocol.WriteSync
	}
	return planned
}

func (e *sharedExtent) finishFlush(planned stripeWrite, err error) {
	e.cancelFlush = nil
	delete(e.packer.flushes, e)
	if err != nil {
		e.recordFailure(err)
		e.advance()
		return
	}
	e.packer.unwrittenBytes -= planned.end - e.written
	e.written, e.isComplete = planned.end, planned.flags&protocol.WriteFinal != 0
	e.writeTime = time.Now()
	e.TailStart.Store(e.written)
	e.JournalIndex.DiscardBelow(e.written)
	e.cellStripes = slices.DeleteFunc(e.cellStripes, func(offset int64) bool { return offset < e.written })
	if planned.flags&protocol.WriteSync != 0 && planned.end > e.flushed {
		e.releaseTails(e.flushed, planned.end)
		e.packer.drainCreditBytes += (planned.end - e.flushed) / 2
		e.flushed = planned.end
		e.Tail.DiscardBelow(e.flushed)
		e.packer.isWaitingForSpace = false
	}
	if e.journals&e.Set.GetFillingMembers() != 0 {
		e.Set.ProbeMembers() // The release may have ended the need to drain.
	}
	e.packer.scheduleFlushes() // The deferred ones precede this extent's next write.
	e.advance()
}

package extent

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/wait"
)

// pauseAfterTransfer leaves the link idle for as long as a transfer took. The limit keeps a busy drive from slowing a
// flush twice.
func pauseAfterTransfer(ctx context.Context, startTime time.Time) {
	const maxPause = 40 * time.Millisecond                    // 8 MB at 200 MB/s
	_ = wait.Sleep(ctx, min(time.Since(startTime), maxPause)) // The next request reports a cancellation.
}

// getFlushTarget returns the offset up to which stripes are due, and whether that ends the extent.
func (e *sharedExtent) getFlushTarget() (target int64, isLast bool) {
	policy := &e.packer.policy
	if e.isRetired && (!policy.isStaged || len(e.waiting) == 0) {
		// No caller waits for the list's last block, so it goes straight into the last stripe.
		if block := e.list.finishBlock(e.length); block != nil {
			e.tail.appendData(e.length, block)
			e.length, e.packer.stagedBytes = e.length+int64(len(block)), e.packer.stagedBytes+int64(len(block))
		}
		return e.length, true
	}
	boundary, threshold := e.GetStripeStart(e.length), int64(flushBytes)
	if policy.isStaged {
		boundary, threshold = e.GetStripeStart(e.acknowledged), policy.getWriteBytes(&e.Layout)
	}
	if boundary-e.written >= threshold || e.flushEnd > e.written || e.isUrgent ||
		e.fragmentCount >= maxStagedFragments {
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
	class := e.packer.getFlushClass()
	if !e.packer.canStartFlush(class) {
		if !e.isDeferred {
			e.isDeferred, e.packer.deferred = true, append(e.packer.deferred, e)
		}
		return
	}
	planned := e.planFlush(target, isLast, class)
	ctx, cancel := context.WithCancel(drive.WithClass(e.packer.ctx, class))
	e.cancelFlush = cancel
	if planned.flags&protocol.WriteSync != 0 {
		e.isUrgent, e.fragmentCount = false, 0
	}
	e.packer.flushCount++
	e.packer.startTask(func() func() {
		defer cancel()
		err := e.packer.writeOrDelegateStripes(ctx, e.extentHandle, planned)
		return func() { e.finishFlush(planned, class, err) }
	})
}

// getFlushClass makes the writing of stripes background work, unless clients or a shutdown are about to wait for it.
func (p *setPacker) getFlushClass() drive.Class {
	if !p.policy.isStaged || isDone(p.closing) || p.set.getJournalFill() != protocol.JournalHasRoom ||
		len(p.open) > 0 && p.getBacklogBytes() > maxBacklogBytes/2 {
		return drive.ClassClient
	}
	return drive.ClassStaging
}

func (p *setPacker) canStartFlush(class drive.Class) bool {
	return class == drive.ClassClient || p.flushCount < maxBackgroundFlushes
}

func (p *setPacker) startDeferredFlushes() {
	for len(p.deferred) > 0 && p.canStartFlush(p.getFlushClass()) {
		extent := p.deferred[0]
		extent.isDeferred, p.deferred = false, slices.Delete(p.deferred, 0, 1)
		extent.advance()
	}
}

func (e *sharedExtent) planFlush(target int64, isLast bool, class drive.Class) stripeWrite {
	policy := &e.packer.policy
	writeBytes := policy.getWriteBytes(&e.Layout)
	planned := stripeWrite{
		start:     e.written,
		end:       min(target, e.written+writeBytes),
		stagedEnd: e.written,
		flags:     protocol.WriteSync,
		unstaged:  e.tail.listFragments(e.written),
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
	planned.stagedEnd = min(planned.end, e.acknowledged)
	isNextDue := target-planned.end >= writeBytes || isLast && planned.end < target
	if class == drive.ClassStaging {
		planned.isPaced = !isNextDue && (!e.isRetired || e.isFull) && e.packer.getBacklogBytes() < maxPacedBacklogBytes
	}
	// A write may be short of writeBytes only if it is urgent or the last.
	writeCount := (planned.end - e.flushed) / writeBytes
	if isNextDue && writeCount < maxWritesPerSync || !isLast && !e.isUrgent && writeCount < writesPerSync {
		planned.flags &^= protocol.WriteSync
	}
	return planned
}

func (e *sharedExtent) finishFlush(planned stripeWrite, class drive.Class, err error) {
	e.cancelFlush = nil
	e.packer.flushCount--
	if err != nil {
		e.recordFailure(err)
		e.advance()
		return
	}
	e.written, e.isComplete = planned.end, planned.flags&protocol.WriteFinal != 0
	e.tailStart.Store(e.written)
	e.holderIndex.discardBelow(e.written)
	if planned.flags&protocol.WriteSync != 0 && planned.end > e.flushed {
		e.packer.stagedBytes -= planned.end - e.flushed
		e.flushed = planned.end
		e.tail.discardBelow(e.flushed)
		e.releaseTails(e.flushed)
		e.packer.isWaitingForRoom = false
	}
	if class == drive.ClassClient && e.packer.policy.isStaged {
		e.set.probeMembers() // The release may have ended the need to drain.
	}
	e.packer.startDeferredFlushes() // They precede this extent's next write.
	e.advance()
}

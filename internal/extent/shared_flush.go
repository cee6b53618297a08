package extent

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/wait"
)

// flush is one write of a shared extent's stripes.
type flush struct {
	start, end int64
	// stagedEnd divides the bytes that come from the journals from those that come from memory.
	stagedEnd int64
	flags     protocol.WriteFlags
	class     drive.Class
	isPaced   bool
}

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
	planned := e.planFlush(target, isLast)
	ctx, cancel := context.WithCancel(drive.WithClass(e.packer.ctx, planned.class))
	e.cancelFlush = cancel
	if planned.flags&protocol.WriteSync != 0 {
		e.isUrgent, e.fragmentCount = false, 0
	}
	e.packer.flushCount++
	e.packer.startTask(func() func() {
		defer cancel()
		err := e.writeStripes(ctx, planned)
		return func() { e.finishFlush(planned, err) }
	})
}

func (e *sharedExtent) planFlush(target int64, isLast bool) flush {
	policy := &e.packer.policy
	writeBytes := policy.getWriteBytes(&e.Layout)
	planned := flush{
		start:     e.written,
		end:       min(target, e.written+writeBytes),
		stagedEnd: e.written,
		flags:     protocol.WriteSync,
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
	if e.set.getJournalFill() == protocol.JournalHasRoom {
		// The writer of small bodies is the set's leader. A burst of 130 MB would delay its log for as long as that
		// takes.
		planned.class = drive.ClassStaging
		planned.isPaced = !isNextDue && (!e.isRetired || e.isFull) && e.packer.getBacklogBytes() < maxPacedBacklogBytes
	}
	// A write may be short of writeBytes only if it is urgent or the last.
	writeCount := (planned.end - e.flushed) / writeBytes
	if isNextDue && writeCount < maxWritesPerSync || !isLast && !e.isUrgent && writeCount < writesPerSync {
		planned.flags &^= protocol.WriteSync
	}
	return planned
}

// writeStripes runs outside the packer's goroutine, and uses only what never changes in e.
func (e *sharedExtent) writeStripes(ctx context.Context, planned flush) error {
	if e.packer.policy.isStaged {
		memoryBytes := e.GetChunkMemory(planned.end - planned.start)
		if err := e.packer.flushMemory.Acquire(ctx, memoryBytes); err != nil {
			return errShuttingDown
		}
		defer e.packer.flushMemory.Release(memoryBytes)
	}
	stripes := newChunk(e.extentHandle, planned.start, planned.end-planned.start)
	defer stripes.release()
	stripes.isPaced = planned.isPaced
	if err := e.appendStaged(ctx, stripes, planned.stagedEnd); err != nil {
		return err
	}
	e.tail.copyToChunk(stripes, planned.end)
	if stripes.start+stripes.length != planned.end {
		return fmt.Errorf("%v: assembled %d of the bytes from %d to %d", e, stripes.length, planned.start, planned.end)
	}
	return e.writeChunk(ctx, stripes, planned.flags)
}

func (e *sharedExtent) finishFlush(planned flush, err error) {
	e.cancelFlush = nil
	e.packer.flushCount--
	if err != nil {
		e.recordFailure(err)
		e.advance()
		return
	}
	e.written, e.isComplete = planned.end, planned.flags&protocol.WriteFinal != 0
	if e.packer.policy.isStaged {
		e.stagedFrom.Store(e.written + 1)
	}
	if planned.flags&protocol.WriteSync != 0 && planned.end > e.flushed {
		e.packer.stagedBytes -= planned.end - e.flushed
		e.flushed = planned.end
		e.tail.discardBelow(e.flushed)
		e.releaseTails(e.flushed)
		e.packer.isWaitingForRoom = false
	}
	if planned.class == drive.ClassClient && e.packer.policy.isStaged {
		e.set.probeMembers() // The release may have ended the need to drain.
	}
	e.advance()
}

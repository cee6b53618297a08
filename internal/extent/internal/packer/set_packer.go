package packer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// maxJournalBatchBytes keeps a batch from delaying the interactive connection by more than a few milliseconds.
	maxJournalBatchBytes = 1 << 20
	// MaintenanceInterval is how soon an extent notices that it is obsolete.
	MaintenanceInterval = time.Second
	// memberWatchInterval is how soon a packer with staged bytes learns that a member is gone or its journal half full.
	memberWatchInterval = 2 * time.Second
	// noSpaceBackoff keeps a full set from logging a new extent for every refused body.
	noSpaceBackoff = 500 * time.Millisecond
)

// setPacker packs one size class of bodies into the extents of one set. Its goroutine
// owns all fields but queue, and never waits for I/O: tasks do, and report through events.
type setPacker struct {
	*Packer
	set    *setState
	policy packingPolicy
	wake   chan struct{}
	events chan func()

	queueMutex sync.Mutex
	queue      []*appendRequest

	pending     []*appendRequest // not yet in an extent
	hasRequeued bool             // pending is not in the order of arrival
	groupWidth  int
	open        map[clustermap.SlotRange]*sharedExtent // the extents that take appends
	taskCount   int
	// flushes has the extents whose stripes are being written, each with the function that promotes that write.
	flushes map[*sharedExtent]context.CancelFunc
	// deferred has the extents whose stripes are due, and wait for one of the maxBackgroundFlushes.
	deferred       []*sharedExtent
	unwrittenBytes int64 // in extents, and not yet in stripes
	sealedCount    int   // of the retired extents that have lost slots and are not closed yet
	watchTime      time.Time
	// drainCreditBytes is what long bodies may still take while a journal is half full: half of the synced bytes,
	// and as much as the shorter bodies have taken. Those bypass the appendWindow, and would otherwise get all the room.
	drainCreditBytes int64
	// isWaitingForSpace holds the pending requests back until stripes are synced, or for one MaintenanceInterval.
	isWaitingForSpace bool
	// stagingCount is the number of spans whose pieces are being sent, and stagingWindow its limit, or 0 for none.
	// The window restarts at 1 when a journal is full, and grows by 1 with each staged span. A refusal voids all later
	// bodies of its extent, so without a limit their pieces would fill the journals again on every retry.
	stagingCount, stagingWindow int
	// stagingTime is the longest time that a recent span took, or 0 before the first.
	stagingTime time.Duration
	noSpaceErr  error
	noSpaceTime time.Time

	// At most one batch of plain copies is in flight. The next one collects meanwhile.
	replicator *stripeio.TailReplicator
	batch      []byte
	batched    []*sharedExtent // the extents with fragments in batch
	pacer      wait.Pacer
}

func newSetPacker(packer *Packer, set *setState, isSmall bool) *setPacker {
	return &setPacker{
		Packer: packer, set: set, policy: choosePackingPolicy(packer.isStaged, isSmall),
		wake: make(chan struct{}, 1), events: make(chan func(), 16),
		open:       map[clustermap.SlotRange]*sharedExtent{},
		flushes:    map[*sharedExtent]context.CancelFunc{},
		replicator: stripeio.NewTailReplicator(set.Set),
	}
}

func (p *setPacker) queueRequest(request *appendRequest) {
	p.queueMutex.Lock()
	p.queue = append(p.queue, request)
	isFirst := len(p.queue) == 1
	p.queueMutex.Unlock()
	if isFirst {
		select {
		case p.wake <- struct{}{}:
		default:
		}
	}
}

func (p *setPacker) run() {
	view := p.set.Client.Config.View
	mapChanged, closing := view.Changed(), p.closing
	p.adoptMap(view.GetMap())
	var maintenance, batchDue <-chan time.Time
	for closing != nil || p.taskCount > 0 {
		if maintenance == nil && len(p.open)+len(p.pending)+len(p.deferred)+len(p.flushes) > 0 {
			maintenance = time.After(MaintenanceInterval)
		}
		select {
		case <-p.wake:
		case <-p.getHoldTimer():
			for _, extent := range p.open {
				extent.endHold()
			}
		case <-batchDue:
			batchDue = nil
		case event := <-p.events:
			p.taskCount--
			event()
		case <-maintenance:
			maintenance, p.isWaitingForSpace = nil, false
			p.refuseExpiredRequests()
			p.watchMembers()
			p.retireExtents()
		case <-mapChanged:
			mapChanged = view.Changed()
			p.adoptMap(view.GetMap())
			p.retireExtents()
		case <-closing:
			closing = nil
			p.retireExtents()
		}
		p.scheduleFlushes()
		p.drainLongestTail()
		switch delay := time.Until(p.pacer.GetNextTime(p.pacer.GetLoadInterval(time.Now()))); {
		case len(p.batched) > 0:
		case delay <= 0 || closing == nil || len(p.pending) > 0 || !p.policy.isSmall:
			p.startBatch()
		case batchDue == nil:
			batchDue = time.After(delay)
		}
		if !p.policy.isSmall {
			p.updateAppendWindow()
		}
	}
}

// getHoldTimer returns a channel that fires when the first extent stops waiting for further parts, or nil.
func (p *setPacker) getHoldTimer() <-chan time.Time {
	if p.policy.isSmall {
		return nil
	}
	var first time.Time
	for _, extent := range p.open {
		if !extent.holdEnd.IsZero() && (first.IsZero() || extent.holdEnd.Before(first)) {
			first = extent.holdEnd
		}
	}
	if first.IsZero() {
		return nil
	}
	return time.After(time.Until(first))
}

func (p *setPacker) adoptMap(clusterMap *clustermap.Map) {
	p.groupWidth = base.ChooseSlotGroupWidth(clusterMap, p.set.ID)
	ownedCount := base.CountOwnedSlots(clusterMap, p.set.ID, clustermap.SlotRange{Last: clustermap.SlotCount - 1})
	p.pacer.SetShare(float64(ownedCount) / clustermap.SlotCount)
}

// StartTask runs task in the background, and then the function that it returns on the packer's goroutine.
func (p *setPacker) startTask(task func() (finish func())) {
	p.taskCount++
	go func() { p.events <- task() }()
}

// isBlocked reports whether the drives are so far behind that new bodies must wait for a write of stripes or pieces.
func (p *setPacker) isBlocked() bool {
	isWindowFull := p.stagingWindow > 0 && p.stagingCount >= p.stagingWindow
	return (p.hasBacklog(maxBacklogBytes) || p.isWaitingForSpace || isWindowFull) && !base.IsDone(p.closing)
}

// updateAppendWindow keeps long bodies at their gateways, oldest first, while the admitted and the short ones still fit.
// A full journal would refuse them in no order, and each refusal ends an extent. Only this packer's own writes
// of stripes count, and only while every member is up, so neither repair nor a lost member prolongs the wait.
func (p *setPacker) updateAppendWindow() {
	isDraining := len(p.flushes) > 0 && p.set.GetJournalFill() != protocol.JournalHasSpace && p.set.CountDownMembers() == 0
	if !isDraining {
		p.drainCreditBytes = 0
	}
	p.set.appendWindow.setSuspended(p.hasBacklog(maxBacklogBytes-maxSetPendingBytes) || isDraining && p.drainCreditBytes <= 0)
}

func (p *setPacker) hasBacklog(limit int64) bool {
	return len(p.flushes) > 0 && p.getBacklogBytes() > limit
}

// getBacklogBytes returns the unwritten bytes beyond one write for each open extent. The tails that a seal has
// retired count as open, because they do not grow.
func (p *setPacker) getBacklogBytes() int64 {
	writeBytes := int64(p.set.CountDataShards()) * base.StagedIOFactor * base.ShardReadBytes
	return p.unwrittenBytes - int64(len(p.open)+p.sealedCount)*writeBytes
}

// requeueRequests moves the requests that an extent could not make durable to a new one, or fails them with cause.
func (p *setPacker) requeueRequests(requests []*appendRequest, cause error) {
	isRetryable, isStagingFull := p.set.CanFailOver(cause), errors.Is(cause, base.ErrStagingFull)
	if errors.Is(cause, base.ErrNoSpace) && !isRetryable {
		p.noSpaceErr, p.noSpaceTime = cause, time.Now()
	}
	if isStagingFull {
		p.isWaitingForSpace, p.stagingWindow = true, 1
	}
	for _, request := range requests {
		if !isStagingFull {
			request.failovers++
		} else if request.refusalTime.IsZero() {
			request.refusalTime = time.Now()
		}
		isExpired := request.failovers > members.MaxFailovers ||
			isStagingFull && time.Since(request.refusalTime) > p.getStagingWait(request.refusalTime)
		if isRetryable && !isExpired && request.done != nil {
			p.pending, p.hasRequeued = append(p.pending, request), true
		} else {
			p.completeRequest(request, nil, cause)
		}
	}
}

// getStagingWait returns how long a body waits for room in the journals. A member that is down or has just restarted, this
// node included, may have left tails in them, which only repair drains, after an election and the end of their leases.
func (p *setPacker) getStagingWait(refusalTime time.Time) time.Duration {
	if p.set.CountDownMembers() > 0 || min(refusalTime.Sub(p.startTime), refusalTime.Sub(p.set.GetMemberReturnTime())) < degradedStagingWait {
		return degradedStagingWait
	}
	return maxStagingWait
}

// refuseExpiredRequests answers the requests that a backlog has kept out of an extent for maxAdmissionWait.
func (p *setPacker) refuseExpiredRequests() {
	if !p.isBlocked() {
		return
	}
	p.pending = slices.DeleteFunc(p.pending, func(request *appendRequest) bool {
		isExpired := time.Since(request.arrivalTime) > maxAdmissionWait
		if isExpired {
			p.completeRequest(request, nil, errPackerBehind)
		}
		return isExpired
	})
}

func (p *setPacker) startBatch() {
	if p.hasRequeued {
		p.hasRequeued = false
		slices.SortStableFunc(p.pending, func(a, b *appendRequest) int { return a.arrivalTime.Compare(b.arrivalTime) })
	}
	p.queueMutex.Lock()
	p.pending = append(p.pending, p.queue...)
	clear(p.queue)
	p.queue = p.queue[:0]
	p.queueMutex.Unlock()

	var touched []*sharedExtent
	count := 0
	for ; count < len(p.pending) && len(p.batch) < maxJournalBatchBytes && !p.isBlocked(); count++ {
		if extent := p.assignRequest(p.pending[count]); extent != nil && !extent.isTouched {
			extent.isTouched, touched = true, append(touched, extent)
		}
	}
	p.pending = slices.Delete(p.pending, 0, count)
	for _, extent := range touched {
		extent.isTouched = false
		if extent.journalEnd > extent.journaled {
			p.batched = append(p.batched, extent)
		}
	}
	if len(p.batched) > 0 {
		p.pacer.RecordBatch(time.Now(), count)
		p.startTask(func() func() {
			recipients, journals, err := p.replicator.ReplicateBatch(p.ctx, p.batch)
			return func() { p.finishBatch(base.NewMemberSet(recipients), base.NewMemberSet(journals), err) }
		})
	}
	for _, extent := range touched {
		extent.advance()
	}
}

// assignRequest adds a request to its slot group's extent, which it returns unless that is still being opened.
func (p *setPacker) assignRequest(request *appendRequest) *sharedExtent {
	if base.IsDone(p.closing) {
		p.completeRequest(request, nil, base.ErrShuttingDown)
		return nil
	}
	group := base.AlignSlot(request.slot, p.groupWidth)
	extent := p.open[group]
	if extent != nil && extent.Extent != nil && !extent.canAppend(len(request.body)) {
		extent.retire()
		extent = nil
	}
	if extent == nil && p.noSpaceErr != nil && time.Since(p.noSpaceTime) < noSpaceBackoff {
		p.completeRequest(request, nil, p.noSpaceErr)
		return nil
	}
	if extent == nil {
		extent = p.openExtent(group, request.failovers)
	}
	if extent.Extent == nil {
		extent.waiting = append(extent.waiting, request)
		return nil
	}
	if !request.isBodyOwned { // The catalog server observes the bodies that travel with their records.
		request.offsetWait = time.Since(request.arrivalTime)
		packerQueue.Observe(request.offsetWait)
	}
	extent.addBody(request)
	return extent
}

func (p *setPacker) finishBatch(recipients, journals base.MemberSet, err error) {
	p.pacer.RecordRound(time.Since(p.pacer.GetLastTime()))
	for _, extent := range p.batched {
		extent.addJournals(recipients, extent.journalEnd)
		if err == nil {
			extent.journaled = extent.journalEnd
			extent.JournalIndex.AppendRuns(tail.JournalSpan{End: extent.journaled, Journals: journals})
		}
		extent.recordStagingFailure(err)
		extent.advance()
	}
	p.batch, p.batched = p.batch[:0], p.batched[:0]
	if afterBatch := p.afterBatch.Load(); afterBatch != nil && p.policy.isSmall {
		(*afterBatch)(p.set.ID)
	}
}

func (p *setPacker) openExtent(group clustermap.SlotRange, failovers int) *sharedExtent {
	extent := &sharedExtent{packer: p, group: group, cache: bodyCache{memory: p.cacheMemory}}
	extent.ownedSlots = extent.countOwnedSlots()
	p.open[group] = extent
	isFirst := p.policy.isStaged && time.Since(p.watchTime) > 2*memberWatchInterval
	p.startTask(func() func() {
		members.AwaitFailoverDelay(p.ctx, failovers)
		if isFirst { // No write of stripes would reveal a dead or full member until much is staged for it.
			base.RunConcurrently(
				p.set.CountMembers(),
				p.set.CountMembers(),
				func(member int) { p.set.RefreshHealth(p.ctx, uint8(member)) },
			)
		}
		options := members.ExtentOptions{
			MaxCellFrames: min(p.policy.maxCellFrames, getCellFrameLimit(p.set.Set)),
			JournalIndex:  &tail.JournalIndex{IsCoded: p.policy.isStaged && !p.policy.isSmall},
		}
		if p.policy.isStaged {
			options.Stragglers = members.StagedStripePolicy
		}
		handle, err := p.set.OpenExtent(p.ctx, group, options)
		return func() { p.finishOpening(extent, handle, err) }
	})
	return extent
}

func (p *setPacker) finishOpening(extent *sharedExtent, handle *members.Extent, err error) {
	waiting := extent.waiting
	extent.waiting = nil
	if err != nil {
		delete(p.open, extent.group)
		for _, request := range waiting {
			p.completeRequest(request, nil, err)
		}
		return
	}
	extent.Extent, extent.openTime, extent.activeTime = handle, time.Now(), time.Now()
	handle.TailStart.Store(0)
	p.pending = append(waiting, p.pending...)
	if base.IsDone(p.closing) {
		extent.retire()
	}
}

func (p *setPacker) retireExtents() {
	for _, extent := range p.open {
		extent.cache.releaseExpired()
		if extent.Extent != nil && (base.IsDone(p.closing) || extent.isObsolete()) {
			extent.retire()
		} else if extent.hasOldCells() {
			extent.advance()
		} else {
			extent.flushOldStripes()
		}
	}
	if len(p.open) == 0 && len(p.batched) == 0 {
		p.batch = nil
	}
}

// watchMembers hands the extents of a lost member to repair, and closes extents to make room in the journals.
func (p *setPacker) watchMembers() {
	if !p.policy.isStaged {
		return
	}
	if time.Since(p.watchTime) >= memberWatchInterval {
		p.watchTime = time.Now()
		p.set.ProbeMembers()
	}
	isStagingFull := p.set.GetJournalFill() == protocol.JournalFull
	for _, extent := range slices.AppendSeq(slices.Clone(p.deferred), maps.Values(p.open)) {
		switch {
		case extent.Extent == nil:
		case extent.hasLostMember():
			extent.recordFailure(fmt.Errorf("%w: a member has not responded for %v", base.ErrUnavailable, maxUnresponsiveTime))
			extent.advance()
		case isStagingFull && extent.acknowledged > 0:
			extent.retire()
		}
	}
	if longest := p.findDrainedExtent(); longest != nil && longest.acknowledged-longest.flushed >= minDrainedBytes &&
		p.set.GetJournalFill() != protocol.JournalHasSpace {
		longest.retire()
	}
}

// findDrainedExtent returns the open extent with the longest tail in a journal that needs draining, unless a write
// is in progress.
func (p *setPacker) findDrainedExtent() (longest *sharedExtent) {
	if !p.policy.isStaged || len(p.flushes) > 0 {
		return nil
	}
	drained := p.set.GetFillingMembers()
	if drained == 0 {
		return nil
	}
	for _, extent := range p.open {
		if extent.journals&drained != 0 &&
			(longest == nil || extent.acknowledged-extent.flushed > longest.acknowledged-longest.flushed) {
			longest = extent
		}
	}
	return longest
}

// drainLongestTail writes full stripes before they are due.
func (p *setPacker) drainLongestTail() {
	if longest := p.findDrainedExtent(); longest != nil {
		longest.isUrgent = true
		longest.advance()
	}
}

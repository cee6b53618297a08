package extent

import (
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	maxJournalBatchBytes = 1 << 20
	// An extent is closed after maxIdleTime without appends, or after maxOpenTime,
	// because only closed extents are repaired and compacted.
	maxIdleTime         = 20 * time.Second
	maxOpenTime         = 10 * time.Minute
	maintenanceInterval = time.Second
	// noSpaceBackoff keeps a full set from logging a new extent for every refused body.
	noSpaceBackoff = 500 * time.Millisecond
)

// lane packs one size class of bodies into the extents of one set. Its goroutine
// owns all fields but queue, and never waits for I/O: tasks do, and report through events.
type lane struct {
	packer  *Packer
	set     *setClient
	isSmall bool
	wake    chan struct{}
	events  chan func()

	mutex sync.Mutex
	queue []*appendRequest

	pending     []*appendRequest // not yet in an extent
	groupWidth  int
	open        map[clustermap.SlotRange]*sharedExtent // the extents that take appends
	taskCount   int
	noSpaceErr  error
	noSpaceTime time.Time

	// At most one journal batch is in flight. The next one collects meanwhile.
	replicator *tailReplicator
	batch      []byte
	batched    []*sharedExtent // the extents with fragments in batch
	pacer      wait.Pacer
}

func newLane(packer *Packer, set *setClient, isSmall bool) *lane {
	return &lane{
		packer: packer, set: set, isSmall: isSmall,
		wake: make(chan struct{}, 1), events: make(chan func(), 16),
		open:       map[clustermap.SlotRange]*sharedExtent{},
		replicator: newTailReplicator(set),
	}
}

func (l *lane) queueRequest(request *appendRequest) {
	l.mutex.Lock()
	l.queue = append(l.queue, request)
	isFirst := len(l.queue) == 1
	l.mutex.Unlock()
	if isFirst {
		notify(l.wake)
	}
}

func (l *lane) run() {
	view := l.set.client.config.View
	mapChanged, closing := view.Changed(), l.packer.closing
	l.groupWidth = chooseSlotGroupWidth(view.GetMap(), l.set.id)
	var maintenance, batchDue <-chan time.Time
	for closing != nil || l.taskCount > 0 {
		if maintenance == nil && len(l.open) > 0 {
			maintenance = time.After(maintenanceInterval)
		}
		select {
		case <-l.wake:
		case <-batchDue:
			batchDue = nil
		case event := <-l.events:
			l.taskCount--
			event()
		case <-maintenance:
			maintenance = nil
			l.retireExtents()
		case <-mapChanged:
			mapChanged = view.Changed()
			l.groupWidth = chooseSlotGroupWidth(view.GetMap(), l.set.id)
			l.retireExtents()
		case <-closing:
			closing = nil
			l.retireExtents()
		}
		switch delay := time.Until(l.pacer.GetNextTime(l.pacer.GetLoadInterval(time.Now()))); {
		case len(l.batched) > 0:
		case delay <= 0 || closing == nil || len(l.pending) > 0 || !l.isSmall:
			l.startBatch()
		case batchDue == nil:
			batchDue = time.After(delay)
		}
	}
}

// startTask runs task in the background, and then the function that it returns on the lane's goroutine.
func (l *lane) startTask(task func() (finish func())) {
	l.taskCount++
	go func() { l.events <- task() }()
}

func (l *lane) startBatch() {
	l.mutex.Lock()
	l.pending = append(l.pending, l.queue...)
	clear(l.queue)
	l.queue = l.queue[:0]
	l.mutex.Unlock()

	var touched []*sharedExtent
	count := 0
	for ; count < len(l.pending) && len(l.batch) < maxJournalBatchBytes; count++ {
		if extent := l.assignRequest(l.pending[count]); extent != nil && !extent.isTouched {
			extent.isTouched, touched = true, append(touched, extent)
		}
	}
	l.pending = slices.Delete(l.pending, 0, count)
	for _, extent := range touched {
		if extent.isTouched = false; extent.journalEnd > extent.journaled {
			l.batched = append(l.batched, extent)
		}
	}
	if len(l.batched) > 0 {
		l.pacer.RecordBatch(time.Now(), count)
		l.startTask(func() func() {
			recipients, err := l.replicator.replicateBatch(l.packer.ctx, l.batch)
			return func() { l.finishBatch(recipients, err) }
		})
	}
	for _, extent := range touched {
		extent.advance()
	}
}

// assignRequest adds a request to its slot group's extent, which it returns unless that is still being opened.
func (l *lane) assignRequest(request *appendRequest) *sharedExtent {
	if isDone(l.packer.closing) {
		l.packer.completeRequest(request, nil, errShuttingDown)
		return nil
	}
	group := alignSlot(request.slot, l.groupWidth)
	extent := l.open[group]
	if extent != nil && extent.extentHandle != nil && (extent.isRevoked.Load() || extent.isFull()) {
		extent.retire()
		extent = nil
	}
	if extent == nil && l.noSpaceErr != nil && time.Since(l.noSpaceTime) < noSpaceBackoff {
		l.packer.completeRequest(request, nil, l.noSpaceErr)
		return nil
	}
	if extent == nil {
		extent = l.openExtent(group, request.failovers)
	}
	if extent.extentHandle == nil {
		extent.waiting = append(extent.waiting, request)
		return nil
	}
	extent.addRequest(request)
	return extent
}

func (l *lane) finishBatch(recipients []uint8, err error) {
	l.pacer.RecordRound(time.Since(l.pacer.GetLastTime()))
	for _, extent := range l.batched {
		for _, member := range recipients {
			extent.holders[member] = true
		}
		if err == nil {
			extent.journaled = extent.journalEnd
		} else if extent.failure == nil {
			extent.failure = err
		}
		extent.advance()
	}
	l.batch, l.batched = l.batch[:0], l.batched[:0]
	if afterBatch := l.packer.afterBatch.Load(); afterBatch != nil && l.isSmall {
		(*afterBatch)(l.set.id)
	}
}

func (l *lane) openExtent(group clustermap.SlotRange, failovers int) *sharedExtent {
	extent := &sharedExtent{lane: l, group: group, holders: make([]bool, len(l.set.health))}
	extent.ownedSlots = extent.countOwnedSlots()
	l.open[group] = extent
	l.startTask(func() func() {
		awaitFailoverDelay(l.packer.ctx, failovers)
		handle, err := l.set.openExtent(l.packer.ctx, group, extentOptions{})
		return func() {
			waiting := extent.waiting
			if extent.waiting = nil; err != nil {
				delete(l.open, group)
				for _, request := range waiting {
					l.packer.completeRequest(request, nil, err)
				}
				return
			}
			extent.extentHandle, extent.openTime, extent.activeTime = handle, time.Now(), time.Now()
			l.pending = append(waiting, l.pending...)
			if isDone(l.packer.closing) {
				extent.retire()
			}
		}
	})
	return extent
}

func (l *lane) retireExtents() {
	for _, extent := range l.open {
		if extent.extentHandle != nil && (isDone(l.packer.closing) || extent.isObsolete()) {
			extent.retire()
		}
	}
	if len(l.open) == 0 && len(l.batched) == 0 {
		l.batch = nil
	}
}

package admission

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/queuewait"
)

var startQueue = queuewait.NewQueue("start_window")

// StartKind is a kind of work that can arrive in any amount. While work waits, each kind gets the same part of a StartWindow.
type StartKind uint8

// The kinds of work that a StartWindow admits.
const (
	StartRequest      StartKind = iota // any S3 request at its gateway
	StartListing                       // a listing's page at its gateway, in addition
	StartKeyOperation                  // at a set's leader
	StartScan                          // of a listing's page, at a replica
	StartHandshake                     // of a connection between nodes, at either end
	startKindCount
)

const (
	// A unit of cost is a small request's CPU time on one node, 50 to 100 µs. A page takes pageStartCost units.
	pageStartCost = 16
	// handshakeStartCost is about half of its true cost, so that 1,000 nodes connect to an overloaded one within their timeout.
	handshakeStartCost = 4
	// startCostPerProcessor is 6 to 13 ms of work, about the interval in which a busy runtime polls the network.
	startCostPerProcessor = 128
	// startsPerGoroutine spreads the waiting work over the processors.
	startsPerGoroutine = 32
)

func (k StartKind) getCost() int64 {
	switch k {
	case StartListing, StartScan:
		return pageStartCost
	case StartHandshake:
		return handshakeStartCost
	default:
		return 1
	}
}

// StartWindow keeps the process's run queue short, so that an overload delays no heartbeat and no probe.
//
// Go schedules without priorities. The requests that a node's memory admits are seconds of CPU time, and every message of another
// node would wait behind them. So only a window of work starts for each round trip through the network poller and the
// run queue. The rest waits here, and is not runnable. A process with idle CPU time needs microseconds for
// that round trip, so the window limits nothing. See journal/bugs/bug-overload-causes-elections.md.
//
// A nil StartWindow admits everything at once.
type StartWindow struct {
	awaitRoundTrip  func()
	countProcessors func() int

	credit    atomic.Int64 // the cost that may start at once; not positive while work waits
	size      atomic.Int64
	isCycling atomic.Bool // runRoundTrips is running; changes only under the mutex

	mutex    sync.Mutex
	waiting  [startKindCount][]func()
	usedCost [startKindCount]int64 // by each kind that has waiting work, relative to the others
}

// NewStartWindow returns a StartWindow. awaitRoundTrip returns once a message that arrives now would have been read.
func NewStartWindow(awaitRoundTrip func(), countProcessors func() int) *StartWindow {
	w := &StartWindow{awaitRoundTrip: awaitRoundTrip, countProcessors: countProcessors}
	w.size.Store(int64(startCostPerProcessor * countProcessors()))
	w.credit.Store(w.size.Load())
	return w
}

// TryStart reports whether work of kind may start at once. If not, the caller uses Enqueue.
func (w *StartWindow) TryStart(kind StartKind) bool {
	if w == nil {
		return true
	}
	credit := w.credit.Add(-kind.getCost())
	if credit < w.size.Load()/2 && !w.isCycling.Load() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.startRoundTrips()
	}
	return credit >= 0
}

// Enqueue calls start on another goroutine when the window admits it. start must not block.
func (w *StartWindow) Enqueue(kind StartKind, start func()) {
	enqueueTime := time.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waiting[kind] = append(w.waiting[kind], func() {
		startQueue.ObserveSince(enqueueTime)
		start()
	})
	w.startRoundTrips()
}

// WaitForStart returns when work of kind may start, or with the error of ctx.
func (w *StartWindow) WaitForStart(ctx context.Context, kind StartKind) error {
	if w.TryStart(kind) {
		return nil
	}
	admitted := make(chan struct{})
	w.Enqueue(kind, func() { close(admitted) })
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// startRoundTrips needs the mutex.
func (w *StartWindow) startRoundTrips() {
	if !w.isCycling.Swap(true) {
		go w.runRoundTrips()
	}
}

func (w *StartWindow) runRoundTrips() {
	for isFull := true; isFull; {
		w.awaitRoundTrip()
		var admitted []func()
		admitted, isFull = w.openWindow(int64(startCostPerProcessor * w.countProcessors()))
		for chunk := range slices.Chunk(admitted, startsPerGoroutine) {
			go func() {
				for _, start := range chunk {
					start()
				}
			}()
		}
	}
}

// openWindow gives a window of size to the waiting work, and the rest to later work. It reports whether the waiting work has filled it.
func (w *StartWindow) openWindow(size int64) (admitted []func(), isFull bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	credit := size
	for credit > 0 {
		kind, isFound := w.selectKind()
		if !isFound {
			break
		}
		queue := w.waiting[kind]
		admitted, queue[0], w.waiting[kind] = append(admitted, queue[0]), nil, queue[1:]
		credit -= kind.getCost()
		for other, cost := range w.usedCost { // an idle kind saves no credit
			if StartKind(other) != kind {
				w.usedCost[other] = max(cost-w.usedCost[kind], 0)
			}
		}
		w.usedCost[kind] = kind.getCost()
	}
	w.size.Store(size)
	w.credit.Store(credit)
	w.isCycling.Store(credit <= 0)
	return admitted, credit <= 0
}

// selectKind returns the kind with waiting work that has used the least. It needs the mutex.
func (w *StartWindow) selectKind() (selected StartKind, isFound bool) {
	for kind := range startKindCount {
		if len(w.waiting[kind]) > 0 && (!isFound || w.usedCost[kind] < w.usedCost[selected]) {
			selected, isFound = kind, true
		}
	}
	return selected, isFound
}

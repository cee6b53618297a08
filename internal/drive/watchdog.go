package drive

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// WatchdogInterval is the time between two calls of Watchdog.CheckProgress.
	WatchdogInterval = time.Second
	// hangTicks exceeds the 7 s for which a server's hard disk retries a bad sector.
	hangTicks = 8
	// HangTimeout is how long an operation blocks before its drive counts as hung.
	HangTimeout = hangTicks * WatchdogInterval
	// slowTicks separates the operations that waited for the device from those that a cache served.
	slowTicks = 2

	// probeName is never created. Removing it needs write access and costs no disk operation,
	// so it finds a frozen or read-only filesystem while that is idle.
	probeName = "drive.probe"
)

// Watchdog detects a drive whose operations do not return. An overloaded drive keeps completing
// slow operations. A hung one completes none, although its page cache may still serve reads.
//
// Time is counted in ticks, so that a pause of the whole process does not age an operation.
type Watchdog struct {
	probe func()

	// Operations take no lock, because each read of a catalog's block is one.
	currentTick  atomic.Pointer[watchdogTick]
	progressTick atomic.Int64 // of the last completion of a slow operation

	mutex     sync.Mutex
	pastTicks []*watchdogTick // those that had pending operations at the last check, the oldest first
	isProbing bool
	isHung    bool
}

// watchdogTick counts the operations that began during one tick and have not returned.
type watchdogTick struct {
	index        int64
	pendingCount atomic.Int64
}

func newWatchdog(probe func()) *Watchdog {
	w := &Watchdog{probe: probe}
	w.currentTick.Store(&watchdogTick{})
	return w
}

// NewSSDWatchdog watches a filesystem whose operations do not pass through a Drive. Its probe also flushes the device.
// It detects a hung read only if that passes through WatchReads.
func NewSSDWatchdog(filesystem FS) *Watchdog {
	// The filesystem's users handle its errors.
	return newWatchdog(func() { _, _ = filesystem.Remove(probeName), filesystem.SyncDirectory(".") })
}

// WatchReads returns a view of filesystem whose opens and reads, including Pebble's, count as operations of w.
func (w *Watchdog) WatchReads(filesystem FS) FS { return watchedFS{filesystem, w} }

func (w *Watchdog) beginOperation() (startTick *watchdogTick) {
	for {
		startTick = w.currentTick.Load()
		startTick.pendingCount.Add(1)
		if w.currentTick.Load() == startTick {
			return startTick
		}
		startTick.pendingCount.Add(-1) // advanceTick may have discarded startTick before the increment.
	}
}

func (w *Watchdog) endOperation(startTick *watchdogTick) {
	if index := w.currentTick.Load().index; index-startTick.index >= slowTicks {
		w.progressTick.Store(index)
	}
	startTick.pendingCount.Add(-1)
}

// advanceTick updates isHung, and reports whether the caller must start a probe.
func (w *Watchdog) advanceTick() (needsProbe bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	next := &watchdogTick{index: w.currentTick.Load().index + 1}
	w.pastTicks = append(w.pastTicks, w.currentTick.Swap(next))
	w.pastTicks = slices.DeleteFunc(w.pastTicks, func(tick *watchdogTick) bool { return tick.pendingCount.Load() == 0 })
	w.isHung = len(w.pastTicks) > 0 && next.index-max(w.pastTicks[0].index, w.progressTick.Load()) > hangTicks
	needsProbe, w.isProbing = !w.isProbing, true
	return needsProbe
}

// CheckProgress updates IsHung. It never blocks. Call it every WatchdogInterval.
func (w *Watchdog) CheckProgress() {
	if w.advanceTick() {
		go w.runProbe()
	}
}

func (w *Watchdog) runProbe() {
	startTick := w.beginOperation()
	w.probe()
	w.endOperation(startTick)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isProbing = false
}

// IsHung reports whether an operation has been blocked for HangTimeout. Unlike a failure, that can end.
func (w *Watchdog) IsHung() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.isHung
}

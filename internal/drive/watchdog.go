package drive

import (
	"sync"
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

	mutex         sync.Mutex
	tick          int64
	pendingCounts map[int64]int // by the tick at which the operations began
	progressTick  int64         // of the last completion of a slow operation
	isProbing     bool
	isHung        bool
}

func newWatchdog(probe func()) *Watchdog {
	return &Watchdog{probe: probe, pendingCounts: map[int64]int{}}
}

// NewSSDWatchdog watches a filesystem whose operations do not pass through a Drive. Its probe also flushes the device.
func NewSSDWatchdog(filesystem FS) *Watchdog {
	// The filesystem's users handle its errors.
	return newWatchdog(func() { _, _ = filesystem.Remove(probeName), filesystem.SyncDirectory(".") })
}

func (w *Watchdog) beginOperation() (startTick int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingCounts[w.tick]++
	return w.tick
}

func (w *Watchdog) endOperation(startTick int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.pendingCounts[startTick]--
	if w.tick-startTick >= slowTicks {
		w.progressTick = w.tick
	}
}

// advanceTick updates isHung, and reports whether the caller must start a probe.
func (w *Watchdog) advanceTick() (needsProbe bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.tick++
	oldestTick := w.tick
	for startTick, count := range w.pendingCounts {
		if count == 0 {
			delete(w.pendingCounts, startTick)
		} else {
			oldestTick = min(oldestTick, startTick)
		}
	}
	w.isHung = w.tick-max(oldestTick, w.progressTick) > hangTicks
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

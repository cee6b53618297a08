package wait

import "time"

// yieldInterval is a small part of a kernel tick, and far above the cost of a yield.
const yieldInterval = 200 * time.Microsecond

// Yielder lets long background work give its core to the threads that are waiting for it.
// Otherwise they wait for the kernel's next tick, and a request wakes about eight threads.
// A lower thread priority would do the same, but could stall the garbage collector.
// The zero value is ready for use by one goroutine.
type Yielder struct{ dueTime time.Time }

// YieldIfDue must be called at short intervals. The work keeps at least half of the time.
func (y *Yielder) YieldIfDue() {
	switch now := time.Now(); {
	case y.dueTime.IsZero():
		y.dueTime = now.Add(yieldInterval)
	case now.After(y.dueTime):
		yieldThread()
		y.dueTime = time.Now().Add(max(yieldInterval, time.Since(now)))
	}
}

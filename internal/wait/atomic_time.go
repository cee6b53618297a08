package wait

import (
	"sync/atomic"
	"time"
)

// AtomicTime is a time.Time for concurrent use. Unlike a count of Unix nanoseconds, it keeps
// the monotonic reading, so a step of the wall clock does not move a deadline.
type AtomicTime struct{ value atomic.Pointer[time.Time] }

// Store sets the time.
func (t *AtomicTime) Store(value time.Time) { t.value.Store(&value) }

// Load returns the zero time before the first Store.
func (t *AtomicTime) Load() time.Time {
	if value := t.value.Load(); value != nil {
		return *value
	}
	return time.Time{}
}

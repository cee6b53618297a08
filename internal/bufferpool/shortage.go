package bufferpool

import "sync/atomic"

// Each budget of a node fits its memory, and their sum does not: one load rarely fills them all, and a smaller
// budget would slow down the load that fills only that one. So they shrink while the memory is really short.
var isMemoryShort atomic.Bool

// IsMemoryShort reports whether the process's live heap is near its limit. Optional buffers
// must then not be taken, and a queue of bodies admits only what keeps its resource busy.
func IsMemoryShort() bool { return isMemoryShort.Load() }

// SetMemoryShort sets the result of IsMemoryShort.
func SetMemoryShort(isShort bool) { isMemoryShort.Store(isShort) }

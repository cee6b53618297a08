package wait

import "runtime"

// GrowStack enlarges the stack of a new goroutine to 16 KiB, which a call to the catalog needs. The runtime would
// otherwise double it three times, and adjust every frame each time. That is 2.5% of the CPU time of a site that replicates.
//
//go:noinline
func GrowStack() {
	var frame [10 << 10]byte
	runtime.KeepAlive(&frame)
}

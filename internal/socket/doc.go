// Package socket reads and writes TCP connections without the Go scheduler's preparation for a blocking system call.
//
// The sockets never block, so that preparation only costs: a call wakes the runtime's monitor thread, and one
// that the monitor sees twice loses its processor to another thread. See journal/request-cost-2.md.
package socket

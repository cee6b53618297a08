// Package socket reads and writes TCP connections without the Go scheduler's preparation for a blocking system call.
//
// The sockets never block, so that preparation only costs: each call wakes the runtime's monitor thread, and
// a call that lasts over 20 microseconds loses its processor to another thread. See journal/transport.md.
package socket

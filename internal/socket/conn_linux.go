//go:build !race

package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A raw call keeps its processor and delays a garbage collection's pause. These limits keep it near 50 µs.
const (
	maxRawReadBytes  = 256 << 10
	maxRawWriteBytes = 32 << 10 // a write also runs the TCP stack
)

// Conn behaves like its net.TCPConn, and waits in the same poller.
type Conn struct {
	*net.TCPConn
	reader, writer direction
}

// direction holds the arguments and results of one transfer, so that none allocates.
type direction struct {
	operation string
	trap      uintptr
	callReady func(func(descriptor uintptr) bool) error // syscall.RawConn's Read or Write
	attempt   func(descriptor uintptr) bool             // tryTransfer

	mutex  sync.Mutex // held during Read or Write
	buffer []byte
	count  uintptr
	errno  syscall.Errno
}

// NewConn returns a Conn that shares the socket and the deadlines of inner.
func NewConn(inner *net.TCPConn) *Conn {
	raw, _ := inner.SyscallConn() // fails only for a zero TCPConn
	// Unlike read and write, these calls skip the kernel's file layer.
	c := &Conn{
		TCPConn: inner,
		reader:  direction{operation: "read", trap: unix.SYS_RECVFROM, callReady: raw.Read},
		writer:  direction{operation: "write", trap: unix.SYS_SENDTO, callReady: raw.Write},
	}
	c.reader.attempt, c.writer.attempt = c.reader.tryTransfer, c.writer.tryTransfer
	return c
}

// tryTransfer returns false if the socket is not ready.
func (d *direction) tryTransfer(descriptor uintptr) bool {
	for {
		d.count, _, d.errno = syscall.RawSyscall6(d.trap, descriptor,
			uintptr(unsafe.Pointer(&d.buffer[0])), uintptr(len(d.buffer)), unix.MSG_NOSIGNAL, 0, 0)
		if d.errno != syscall.EINTR {
			return d.errno != syscall.EAGAIN
		}
	}
}

// transferBytes returns errors of the same form as package net, which net/http inspects. buffer must not be empty.
func (c *Conn) transferBytes(d *direction, buffer []byte) (int, error) {
	d.buffer = buffer
	err := d.callReady(d.attempt)
	d.buffer = nil
	switch {
	case err != nil:
		err = errors.Unwrap(err) // a *net.OpError
	case d.errno != 0:
		err = os.NewSyscallError(d.operation, d.errno)
	default:
		return int(d.count), nil
	}
	return 0, &net.OpError{Op: d.operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
}

// Read implements net.Conn.
func (c *Conn) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return c.TCPConn.Read(destination)
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	count, err := c.transferBytes(&c.reader, destination[:min(len(destination), maxRawReadBytes)])
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (total int, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	if len(data) == 0 || len(data) > maxRawWriteBytes {
		return c.TCPConn.Write(data)
	}
	for total < len(data) && err == nil {
		var count int
		count, err = c.transferBytes(&c.writer, data[total:])
		total += count
	}
	return total, err
}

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

// maxTransferBytes keeps one system call, which delays a garbage collection's pause, to about 100 microseconds.
const maxTransferBytes = 256 << 10

type conn struct {
	net.Conn
	reader, writer direction
}

// direction holds the arguments and results of one transfer, so that none allocates.
type direction struct {
	operation   string
	trap        uintptr
	runTransfer func() error // waits in the runtime's poller until tryTransfer returns true

	mutex  sync.Mutex
	buffer []byte
	count  uintptr
	errno  syscall.Errno
}

// WrapConn returns a connection that behaves like inner, and shares its socket and deadlines.
func WrapConn(inner *net.TCPConn) net.Conn {
	if os.Getenv("NORAW") != "" {
		return inner
	}
	raw, _ := inner.SyscallConn() // fails only for a zero TCPConn
	c := &conn{Conn: inner}
	// Unlike read and write, these calls skip the kernel's file layer.
	c.reader.bindSyscall("read", unix.SYS_RECVFROM, raw.Read)
	c.writer.bindSyscall("write", unix.SYS_SENDTO, raw.Write)
	return c
}

func (d *direction) bindSyscall(operation string, trap uintptr, poll func(func(uintptr) bool) error) {
	attempt := d.tryTransfer
	d.operation, d.trap, d.runTransfer = operation, trap, func() error { return poll(attempt) }
}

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
func (c *conn) transferBytes(d *direction, buffer []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.buffer = buffer[:min(len(buffer), maxTransferBytes)]
	err := d.runTransfer()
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

func (c *conn) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	count, err := c.transferBytes(&c.reader, destination)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

// Write, unlike that of package net, can interleave the data of concurrent calls.
func (c *conn) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var count int
		count, err = c.transferBytes(&c.writer, data[total:])
		total += count
	}
	return total, err
}

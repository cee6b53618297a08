package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxTransferBytes bounds the time for which one system call delays a garbage collection.
const maxTransferBytes = 256 << 10

type conn struct {
	*net.TCPConn
	reader, writer direction
}

// direction holds the arguments and results of one transfer, so that none allocates.
type direction struct {
	name       string
	trap       uintptr
	runAttempt func() error // waits in the poller until tryTransfer returns true

	mutex  sync.Mutex
	buffer []byte
	count  uintptr
	errno  syscall.Errno
}

func wrapConn(inner *net.TCPConn) (net.Conn, error) {
	raw, err := inner.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &conn{TCPConn: inner}
	c.reader.bindSyscall("read", syscall.SYS_READ, raw.Read)
	c.writer.bindSyscall("write", syscall.SYS_WRITE, raw.Write)
	return c, nil
}

func (d *direction) bindSyscall(name string, trap uintptr, poll func(func(uintptr) bool) error) {
	attempt := d.tryTransfer
	d.name, d.trap, d.runAttempt = name, trap, func() error { return poll(attempt) }
}

func (d *direction) tryTransfer(descriptor uintptr) bool {
	for d.errno = syscall.EINTR; d.errno == syscall.EINTR; {
		d.count, _, d.errno = syscall.RawSyscall(d.trap, descriptor, uintptr(unsafe.Pointer(&d.buffer[0])), uintptr(len(d.buffer)))
	}
	return d.errno != syscall.EAGAIN
}

// transferBytes returns errors of the same form as package net, which net/http inspects.
func (c *conn) transferBytes(d *direction, buffer []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.buffer = buffer[:min(len(buffer), maxTransferBytes)]
	err := d.runAttempt()
	d.buffer = nil
	if wrapper, ok := err.(*net.OpError); ok {
		err = wrapper.Err
	} else if err == nil && d.errno != 0 {
		err = os.NewSyscallError(d.name, d.errno)
	}
	if err != nil {
		return 0, &net.OpError{Op: d.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: err}
	}
	return int(d.count), nil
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

func (c *conn) Write(data []byte) (total int, err error) {
	for total < len(data) && err == nil {
		var count int
		count, err = c.transferBytes(&c.writer, data[total:])
		total += count
	}
	return total, err
}

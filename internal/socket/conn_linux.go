package socket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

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
	count  int
	errno  syscall.Errno
}

func wrapConn(inner *net.TCPConn) (net.Conn, error) {
	raw, err := inner.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &conn{TCPConn: inner}
	c.reader.bindSyscall("read", readTrap, raw.Read)
	c.writer.bindSyscall("write", writeTrap, raw.Write)
	return c, nil
}

func (d *direction) bindSyscall(name string, trap uintptr, poll func(func(uintptr) bool) error) {
	attempt := d.tryTransfer
	d.name, d.trap, d.runAttempt = name, trap, func() error { return poll(attempt) }
}

func (d *direction) tryTransfer(descriptor uintptr) bool {
	d.count, d.errno = transferRaw(d.trap, descriptor, d.buffer)
	return d.errno != syscall.EAGAIN
}

func (c *conn) transferBytes(d *direction, buffer []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.buffer = buffer
	err := d.runAttempt()
	d.buffer = nil
	if wrapper, ok := err.(*net.OpError); ok {
		err = wrapper.Err
	} else if err == nil && d.errno != 0 {
		err = os.NewSyscallError(d.name, d.errno)
	}
	if err != nil {
		return 0, newTransferError(c, d.name, err)
	}
	return d.count, nil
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

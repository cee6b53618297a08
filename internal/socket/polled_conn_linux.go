package socket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var getPoller = sync.OnceValues(newPoller)

// Conn is an accepted TCP connection.
type Conn interface {
	net.Conn
	CloseWrite() error
	Control(func(descriptor uintptr)) error
}

type standardConn struct {
	net.Conn
	inner *net.TCPConn
}

func (c standardConn) CloseWrite() error { return c.inner.CloseWrite() }
func (c standardConn) Control(f func(uintptr)) error {
	raw, _ := c.inner.SyscallConn()
	return raw.Control(f)
}

func AdoptConn(accepted *net.TCPConn) Conn {
	if p, err := getPoller(); err == nil && os.Getenv("NOPOLL") == "" {
		if conn, err := adoptConn(p, accepted); err == nil {
			_ = accepted.Close()
			return conn
		}
	}
	return standardConn{WrapConn(accepted), accepted}
}

func (c *polledConn) Control(f func(uintptr)) error {
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	f(uintptr(c.descriptor))
	return nil
}

// polledConn is a TCP connection that waits in a poller.
type polledConn struct {
	poller                      *poller
	descriptor                  int
	localAddress, remoteAddress net.Addr
	reader, writer              polledDirection
	isInterrupted, isClosed     atomic.Bool
}

type polledDirection struct {
	mutex     sync.Mutex    // held during a transfer, which keeps the descriptor open
	ready     chan struct{} // receives a token after an event, a deadline or Close
	mustWait  bool          // a transfer would fail before the next token
	isExpired atomic.Bool

	deadlineMutex sync.Mutex
	deadline      time.Time
	timer         *time.Timer
}

func adoptConn(p *poller, accepted *net.TCPConn) (*polledConn, error) {
	raw, err := accepted.SyscallConn()
	if err != nil {
		return nil, err
	}
	c := &polledConn{poller: p, localAddress: accepted.LocalAddr(), remoteAddress: accepted.RemoteAddr()}
	c.reader.ready, c.writer.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	controlErr := raw.Control(func(descriptor uintptr) { c.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	if err := errors.Join(controlErr, os.NewSyscallError("dup", err)); err != nil {
		return nil, err
	}
	if !p.acquireReference() {
		return nil, errors.Join(net.ErrClosed, unix.Close(c.descriptor))
	}
	if err := p.addConn(c); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (d *polledDirection) wake() {
	select {
	case d.ready <- struct{}{}:
	default:
	}
}

func (c *polledConn) waitUntilReady(d *polledDirection) {
	if d == &c.reader {
		c.poller.activeCount.Add(-1)
		defer c.poller.activeCount.Add(1)
	}
	<-d.ready
	d.mustWait = false
}

// transferBytes needs d.mutex.
func (c *polledConn) transferBytes(d *polledDirection, name string, trap uintptr, buffer []byte) (int, error) {
	for {
		switch {
		case c.isClosed.Load():
			return 0, newTransferError(c, name, net.ErrClosed)
		case d.isExpired.Load():
			return 0, newTransferError(c, name, os.ErrDeadlineExceeded)
		case d.mustWait:
			c.waitUntilReady(d)
			continue
		}
		count, errno := transferRaw(trap, uintptr(c.descriptor), buffer)
		if d.mustWait = errno == syscall.EAGAIN; errno == 0 {
			return count, nil
		} else if !d.mustWait {
			return 0, newTransferError(c, name, os.NewSyscallError(name, errno))
		}
	}
}

func (c *polledConn) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	count, err := c.transferBytes(&c.reader, "read", readTrap, destination)
	if err != nil {
		return 0, err
	}
	if count == 0 {
		return 0, io.EOF
	}
	c.reader.mustWait = count < min(len(destination), maxTransferBytes) && !c.isInterrupted.Load()
	return count, nil
}

func (c *polledConn) Write(data []byte) (total int, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	for total < len(data) && err == nil {
		var count int
		count, err = c.transferBytes(&c.writer, "write", writeTrap, data[total:])
		total += count
	}
	return total, err
}

// CloseWrite lets net/http deliver an error response to a client that is still sending.
func (c *polledConn) CloseWrite() error {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	return os.NewSyscallError("shutdown", unix.Shutdown(c.descriptor, unix.SHUT_WR))
}

func (c *polledConn) Close() error {
	if c.isClosed.Swap(true) {
		return net.ErrClosed
	}
	for _, d := range []*polledDirection{&c.reader, &c.writer} {
		d.setDeadline(time.Time{})
		d.wake()
		d.mutex.Lock()
		defer d.mutex.Unlock()
	}
	c.poller.removeConn(c)
	defer c.poller.releaseReference()
	return os.NewSyscallError("close", unix.Close(c.descriptor))
}

func (d *polledDirection) setDeadline(deadline time.Time) {
	d.deadlineMutex.Lock()
	d.deadline = deadline
	d.deadlineMutex.Unlock()
	d.checkDeadline()
}

// checkDeadline updates isExpired, and schedules the next check.
func (d *polledDirection) checkDeadline() {
	d.deadlineMutex.Lock()
	defer d.deadlineMutex.Unlock()
	if d.timer != nil {
		d.timer.Stop()
	}
	remaining := time.Until(d.deadline)
	switch d.isExpired.Store(!d.deadline.IsZero() && remaining <= 0); {
	case d.deadline.IsZero():
	case remaining <= 0:
		d.wake()
	case d.timer == nil:
		d.timer = time.AfterFunc(remaining, d.checkDeadline)
	default:
		d.timer.Reset(remaining)
	}
}

func (c *polledConn) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *polledConn) SetReadDeadline(deadline time.Time) error {
	return c.setDeadline(&c.reader, deadline)
}

func (c *polledConn) SetWriteDeadline(deadline time.Time) error {
	return c.setDeadline(&c.writer, deadline)
}

func (c *polledConn) setDeadline(d *polledDirection, deadline time.Time) error {
	if c.isClosed.Load() {
		return net.ErrClosed
	}
	d.setDeadline(deadline)
	return nil
}

func (c *polledConn) LocalAddr() net.Addr  { return c.localAddress }
func (c *polledConn) RemoteAddr() net.Addr { return c.remoteAddress }

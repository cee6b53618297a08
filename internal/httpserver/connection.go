package httpserver

import (
	"container/list"
	"errors"
	"math"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/poolstore/poolstore/internal/socket"
)

// maxIncompleteHeadBytes holds the TLS handshakes of about 6,000 connections. Parsing multiplies the bytes of
// a head by about 3, or by 16 if its fields are as short as possible.
const maxIncompleteHeadBytes = 16 << 20

var clockOrigin = time.Now()

// readMonotonicClock returns nanoseconds since the process started.
func readMonotonicClock() int64 { return int64(time.Since(clockOrigin)) }

// connection is an accepted socket. With TLS, it carries the encrypted bytes.
type connection struct {
	*socket.Conn
	listener *listener
	host     netip.Addr // of the client
	// idleSince is the readMonotonicClock time since which no handler runs, or math.MaxInt64 while one does.
	idleSince atomic.Int64
	// progressTime is the readMonotonicClock time at which the current request began, or last transferred a part of a body.
	progressTime    atomic.Int64
	countsAsBacklog atomic.Bool // the current request does

	isReading, isWriting atomic.Bool
	// readIdleTimeout is the time.Duration of SetReadIdleTimeout.
	readIdleTimeout atomic.Int64
	// headBytes counts the received bytes of the next request's head. It is noHead until the current request has ended.
	headBytes atomic.Int64
	// isCharged is set before the budget is charged, so that a connection without a charge takes no lock.
	isCharged atomic.Bool
	charge    *list.Element // guarded by headBudget.mutex
}

const noHead = -1

func (c *connection) markIdle() { c.idleSince.Store(readMonotonicClock()) }

func (c *connection) markActive() {
	c.countsAsBacklog.Store(false)
	c.progressTime.Store(readMonotonicClock())
	c.idleSince.Store(math.MaxInt64)
	c.resetHead(noHead)
}

// isWaitingForClient is false if a request has arrived that this process has not had the CPU time to serve.
func (c *connection) isWaitingForClient() bool {
	raw, err := c.SyscallConn()
	if err != nil {
		return true
	}
	var count int
	// A closed socket leaves count at zero. The socket does not block.
	_ = raw.Control(func(descriptor uintptr) {
		count, _, _ = syscall.Recvfrom(int(descriptor), make([]byte, 1), syscall.MSG_PEEK)
	})
	return count <= 0 && c.isReading.Load()
}

// IsDisconnected reports whether either side has closed the socket.
func (c *connection) IsDisconnected() bool {
	raw, err := c.SyscallConn()
	if err != nil {
		return true
	}
	var readyCount int
	err = raw.Control(func(descriptor uintptr) {
		for pollErr := error(unix.EINTR); errors.Is(pollErr, unix.EINTR); {
			readyCount, pollErr = unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: hangupEvent}}, 0)
		}
	})
	return err != nil || readyCount > 0
}

// expectHead is called when a request has ended, and the connection stays open.
func (c *connection) expectHead() {
	c.markIdle()
	c.resetHead(0)
}

func (c *connection) resetHead(headBytes int64) {
	c.headBytes.Store(headBytes)
	if c.isCharged.Swap(false) {
		c.listener.heads.releaseCharge(c)
	}
}

// SetReadIdleTimeout implements socket.SetReadIdleTimeout.
func (c *connection) SetReadIdleTimeout(timeout time.Duration) {
	if timeout == 0 {
		c.progressTime.Store(readMonotonicClock())
	}
	c.readIdleTimeout.Store(int64(timeout))
}

// Read charges the bytes of a head only when it needs more of them. It can
// run beside markActive, because net/http watches for a disconnect by reading.
func (c *connection) Read(buffer []byte) (int, error) {
	headBytes := c.headBytes.Load()
	if headBytes > 0 {
		c.isCharged.Store(true)
		for _, evicted := range c.listener.heads.updateCharge(c) {
			c.listener.evictConnection(evicted, "incomplete_head")
		}
	}
	c.isReading.Store(true)
	count, err := c.Conn.Read(buffer)
	c.isReading.Store(false)
	if timeout := c.readIdleTimeout.Load(); timeout != 0 && count > 0 {
		_ = c.SetReadDeadline(time.Now().Add(time.Duration(timeout))) // the next read reports a closed socket
	}
	if headBytes != noHead {
		c.headBytes.CompareAndSwap(headBytes, headBytes+int64(count))
	}
	return count, err
}

// Write implements net.Conn.
func (c *connection) Write(data []byte) (int, error) {
	c.isWriting.Store(true)
	count, err := c.Conn.Write(data)
	c.progressTime.Store(readMonotonicClock())
	c.isWriting.Store(false)
	return count, err
}

// Close implements net.Conn. net/http calls it after the last Read, even if the connection was evicted.
func (c *connection) Close() error {
	err := c.Conn.Close()
	c.listener.heads.releaseCharge(c)
	c.listener.releaseSlot(c)
	return err
}

// headBudget bounds the bytes that have been received of incomplete heads and handshakes.
type headBudget struct {
	mutex      sync.Mutex
	totalBytes int64
	charges    list.List // of *headCharge, oldest first
}

type headCharge struct {
	conn      *connection
	byteCount int64
}

// updateCharge sets the charge of conn, and returns the oldest connections that must close to pay for it.
func (b *headBudget) updateCharge(conn *connection) (evicted []*connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	byteCount := conn.headBytes.Load()
	if byteCount == noHead {
		return nil
	}
	if conn.charge == nil {
		conn.charge = b.charges.PushBack(&headCharge{conn: conn})
	}
	charge := conn.charge.Value.(*headCharge)
	b.totalBytes += byteCount - charge.byteCount
	charge.byteCount = byteCount
	for b.totalBytes > maxIncompleteHeadBytes {
		oldest := b.charges.Front().Value.(*headCharge).conn
		b.releaseChargeLocked(oldest)
		evicted = append(evicted, oldest)
	}
	return evicted
}

func (b *headBudget) releaseCharge(conn *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.releaseChargeLocked(conn)
}

func (b *headBudget) releaseChargeLocked(conn *connection) {
	if conn.charge != nil {
		b.totalBytes -= b.charges.Remove(conn.charge).(*headCharge).byteCount
		conn.charge = nil
	}
}

package packer

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/bufferpool"
)

const (
	// windowTime is how long the bodies in an appendWindow take. It is the delay of a short body that follows them.
	windowTime = time.Second
	// minWindowBytes lets one body arrive while the pieces of another leave.
	minWindowBytes = 2 * MaxPackedBytes
	// maxWindowWaiters take about 50 MB.
	maxWindowWaiters = 4096
)

// appendWindow admits as many bytes of long bodies to a Packer as it has acknowledged in the last windowTime,
// oldest body first. The others wait at their gateways, where they load no link and can still go to another member.
type appendWindow struct {
	mutex     sync.Mutex
	usedBytes int64
	// isSuspended admits nothing, while so many stripes are unwritten that short bodies would soon wait.
	isSuspended bool
	waiters     []*windowWaiter // by waitStart
	// recentBytes is the sum of the acknowledged bytes at recentTime, each decayed with the time constant windowTime.
	recentBytes float64
	recentTime  time.Time
}

type windowWaiter struct {
	byteCount int64
	waitStart time.Time
	admitted  chan struct{}
}

// acquire waits until a body whose client has waited since waitStart may be sent. The caller must call release.
func (w *appendWindow) acquire(ctx context.Context, byteCount int64, waitStart time.Time) (release func(), err error) {
	waiter := &windowWaiter{byteCount, waitStart, make(chan struct{})}
	w.mutex.Lock()
	index := len(w.waiters)
	if index >= maxWindowWaiters {
		w.mutex.Unlock()
		return func() {}, errPackerFull
	}
	for index > 0 && w.waiters[index-1].waitStart.After(waitStart) {
		index--
	}
	w.waiters = slices.Insert(w.waiters, index, waiter)
	w.admitWaiters()
	w.mutex.Unlock()
	select {
	case <-waiter.admitted:
	case <-ctx.Done():
	}
	return func() { w.removeWaiter(waiter) }, ctx.Err()
}

func (w *appendWindow) removeWaiter(waiter *windowWaiter) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.waiters, waiter); index >= 0 {
		w.waiters = slices.Delete(w.waiters, index, index+1)
	} else {
		w.usedBytes -= waiter.byteCount
	}
	w.admitWaiters()
}

func (w *appendWindow) getUsedBytes() int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.usedBytes
}

func (w *appendWindow) recordAcknowledged(byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.recentBytes, w.recentTime = w.getRecentBytes()+float64(byteCount), time.Now()
}

func (w *appendWindow) setSuspended(isSuspended bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.isSuspended != isSuspended {
		w.isSuspended = isSuspended
		w.admitWaiters()
	}
}

// The remaining methods need the mutex.

func (w *appendWindow) getRecentBytes() float64 {
	return w.recentBytes * math.Exp(-float64(time.Since(w.recentTime))/float64(windowTime))
}

func (w *appendWindow) admitWaiters() {
	limit := min(max(int64(w.getRecentBytes()), minWindowBytes), maxSetPendingBytes)
	if bufferpool.IsMemoryShort() {
		limit = minWindowBytes
	}
	for !w.isSuspended && len(w.waiters) > 0 && w.usedBytes+w.waiters[0].byteCount <= limit {
		w.usedBytes += w.waiters[0].byteCount
		close(w.waiters[0].admitted)
		w.waiters = slices.Delete(w.waiters, 0, 1)
	}
}

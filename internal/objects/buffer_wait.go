package objects

import (
	"cmp"
	"context"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// bufferProgressTimeout is how long the buffers may store no body before their sets count as stalled.
const bufferProgressTimeout = 4 * bufferWaitTimeout

// bufferHolders tells whether the buffers of medium bodies wait for a busy cluster, or for slow clients or a set that is down.
type bufferHolders struct {
	mutex       sync.Mutex
	holders     map[*bufferHolder]struct{}
	storedCount atomic.Int64
}

// bufferHolder reads the body of one buffer.
type bufferHolder struct {
	source     io.Reader
	owner      clustermap.SetID
	byteCount  int64
	startTime  time.Time
	isReceived atomic.Bool
}

// Read implements io.Reader.
func (h *bufferHolder) Read(buffer []byte) (int, error) {
	count, err := h.source.Read(buffer)
	if err != nil {
		h.isReceived.Store(true)
	}
	return count, err
}

func (b *bufferHolders) addHolder(source io.Reader, owner clustermap.SetID, byteCount int64) *bufferHolder {
	holder := &bufferHolder{source: source, owner: owner, byteCount: byteCount, startTime: time.Now()}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.holders == nil {
		b.holders = map[*bufferHolder]struct{}{}
	}
	b.holders[holder] = struct{}{}
	return holder
}

func (b *bufferHolders) removeHolder(holder *bufferHolder, isStored bool) {
	if isStored {
		b.storedCount.Add(1)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.holders, holder)
}

// countBlockedBytes returns the size of the buffers that wait for a slow client, or for a set for which isSetStalled holds.
func (b *bufferHolders) countBlockedBytes(isSetStalled func(clustermap.SetID) bool) (byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for holder := range b.holders {
		if !holder.isReceived.Load() && time.Since(holder.startTime) >= bufferWaitTimeout/2 || isSetStalled(holder.owner) {
			byteCount += holder.byteCount
		}
	}
	return byteCount
}

// waitForBuffer reports whether it has taken capacity from bufferBytes. Otherwise the body must be streamed, unless there is an error.
// A medium body keeps waiting behind others that are being stored: hundreds of streams would share the cluster, and all time out.
func (s *Service) waitForBuffer(ctx context.Context, owner clustermap.SetID, capacity int64, isMedium bool) (isReserved bool, err error) {
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var isStreamed atomic.Bool
	go func() {
		holders := &s.bufferHolders
		for storedCount, progressTime := holders.storedCount.Load(), time.Now(); wait.Sleep(waitContext, bufferWaitTimeout) == nil; {
			if count := holders.storedCount.Load(); count != storedCount {
				storedCount, progressTime = count, time.Now()
			}
			blockedBytes := holders.countBlockedBytes(func(set clustermap.SetID) bool { // A stream would wait for its own set too.
				return set != owner && (time.Since(progressTime) >= bufferProgressTimeout || s.IsSetStalled(set))
			})
			if !isMedium || blockedBytes > maxBufferedBytes/2 {
				isStreamed.Store(true)
				cancel()
			}
		}
	}()
	timeout := max(maxStartWait-time.Since(getUploadTimer(ctx).getWaitStart()), 2*bufferWaitTimeout)
	if isReserved = reserveBuffer(waitContext, s.bufferBytes, capacity, timeout); isReserved || isStreamed.Load() {
		return isReserved, nil
	}
	return false, cmp.Or(context.Cause(ctx), errNoReplayBuffer)
}

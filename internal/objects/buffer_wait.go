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

const (
	// bufferProgressTimeout is how long the buffers may store no body before their sets count as stalled.
	bufferProgressTimeout = 4 * bufferWaitTimeout
	// maxWaitingStreams bounds the medium bodies without a buffer that wait for one set. Those that wait for their clients do not count.
	maxWaitingStreams = 4
	// bufferCheckInterval lets about 16 slow clients a second begin their streams.
	bufferCheckInterval = 250 * time.Millisecond
)

// bufferHolders tells whether the buffers of medium bodies wait for a busy cluster, or for slow clients or a set that is down.
type bufferHolders struct {
	mutex       sync.Mutex
	holders     map[*bufferHolder]struct{}
	storedCount atomic.Int64
}

// bufferHolder reads the body of one buffer or, if byteCount is zero, a medium body that is streamed.
type bufferHolder struct {
	source                io.Reader
	owner                 clustermap.SetID
	byteCount             int64
	startTime             time.Time
	isReading, isReceived atomic.Bool
}

// Read implements io.Reader.
func (h *bufferHolder) Read(buffer []byte) (int, error) {
	h.isReading.Store(true)
	defer h.isReading.Store(false)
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
	if b.holders == nil { // tryAddStream follows the first holder.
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

// tryAddStream adds holder, which has no buffer, unless maxWaitingStreams of its set wait for the cluster.
func (b *bufferHolders) tryAddStream(holder *bufferHolder) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	waitingCount := 0
	for other := range b.holders {
		if other.byteCount == 0 && other.owner == holder.owner && !other.isReading.Load() {
			waitingCount++
		}
	}
	if waitingCount < maxWaitingStreams {
		b.holders[holder] = struct{}{}
	}
	return waitingCount < maxWaitingStreams
}

// waitForBuffer takes capacity from bufferBytes, or else returns an error, or a stream that the caller must pass to removeHolder.
// A medium body keeps waiting behind others that are being stored: hundreds of streams would share the cluster, and all time out.
func (s *Service) waitForBuffer(ctx context.Context, source io.Reader, owner clustermap.SetID, capacity int64) (stream *bufferHolder, err error) {
	waitContext, cancel := context.WithCancel(ctx)
	defer cancel()
	holders, decided := &s.bufferHolders, make(chan struct{})
	go func() {
		defer close(decided)
		storedCount, progressTime := holders.storedCount.Load(), time.Now()
		for delay := bufferWaitTimeout; wait.Sleep(waitContext, delay) == nil; delay = bufferCheckInterval {
			if count := holders.storedCount.Load(); count != storedCount {
				storedCount, progressTime = count, time.Now()
			}
			blockedBytes := holders.countBlockedBytes(func(set clustermap.SetID) bool { // A stream would wait for its own set too.
				return set != owner && (time.Since(progressTime) >= bufferProgressTimeout || s.IsSetStalled(set))
			})
			if holder := (&bufferHolder{source: source, owner: owner}); blockedBytes > maxBufferedBytes/2 && holders.tryAddStream(holder) {
				stream = holder
				cancel()
			}
		}
	}()
	timeout := max(maxStartWait-time.Since(getUploadTimer(ctx).getWaitStart()), 2*bufferWaitTimeout)
	isReserved := reserveBuffer(waitContext, s.bufferBytes, capacity, timeout)
	cancel()
	switch <-decided; {
	case isReserved && stream != nil:
		s.bufferBytes.Release(capacity)
	case !isReserved && stream == nil:
		err = cmp.Or(context.Cause(ctx), errNoReplayBuffer)
	}
	return stream, err
}

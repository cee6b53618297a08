package replica

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	minReadInterval = time.Millisecond
	// After maxEntryReadBatches, heartbeats confirm one batch, which measures their round again.
	maxEntryReadBatches = 16
	// readTimeout bounds a barrier whose request is lost or whose replica lags.
	readTimeout = 3 * time.Second
	// readersPerGoroutine spreads the callbacks of a large batch over several cores.
	readersPerGoroutine = 64
)

// readerQueue holds the barriers for which no read index has been requested yet.
type readerQueue struct {
	mutex     sync.Mutex
	closed    bool
	callbacks []func(error)
}

// push returns the new length of the queue, or zero if the queue is closed.
func (q *readerQueue) push(done func(error)) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.closed {
		q.callbacks = append(q.callbacks, done)
	}
	return len(q.callbacks)
}

func (q *readerQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.callbacks) == 0
}

func (q *readerQueue) popAll(closeQueue bool) []func(error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	callbacks := q.callbacks
	q.callbacks, q.closed = nil, closeQueue
	return callbacks
}

// readBatch is the barriers that share one read index.
type readBatch struct {
	callbacks []func(error)
	index     uint64 // zero until a quorum has confirmed the leader
	deadline  time.Time
}

type readState struct {
	batches         []readBatch // only the last can be unconfirmed
	sequence        uint64      // identifies the last request; starts at random
	pacer           wait.Pacer
	entryBatchCount int // batches that entries have confirmed since heartbeats last did
}

func (r *readState) hasUnconfirmedBatch() bool {
	return len(r.batches) > 0 && r.batches[len(r.batches)-1].index == 0
}

// ReadBarrier returns once the local state machine has applied every command
// that was committed before the call. It works on followers too, and relies on no clock.
func (g *Group) ReadBarrier(ctx context.Context) error {
	done := make(chan error, 1)
	g.ReadBarrierAsync(func(err error) { done <- err })
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ReadBarrierAsync is ReadBarrier with a callback, which is called exactly once.
// The callbacks of a batch run in turn on goroutines of their own, so they may
// read the state machine. Close waits for them.
func (g *Group) ReadBarrierAsync(done func(err error)) {
	switch g.readers.push(done) {
	case 0:
		done(ErrNotLeader)
	case 1:
		g.events.wakeConsumer()
	}
}

func (l *raftLoop) notifyReaders(callbacks []func(error), err error) {
	for len(callbacks) > 0 {
		chunk := callbacks[:min(len(callbacks), readersPerGoroutine)]
		callbacks = callbacks[len(chunk):]
		l.group.goroutines.Go(func() {
			for _, done := range chunk {
				done(err)
			}
			if afterReads := l.group.config.AfterReads; afterReads != nil {
				afterReads()
			}
		})
	}
}

func (l *raftLoop) confirmRead(state raft.ReadState) {
	if r := &l.reads; r.hasUnconfirmedBatch() && codec.NewReader(state.RequestCtx).Uint64() == r.sequence {
		r.batches[len(r.batches)-1].index = state.Index
		r.pacer.RecordRound(l.now.Sub(r.pacer.GetLastTime()))
		if l.leadership != nil { // a sole voter answers before it has committed in its term
			r.batches[len(r.batches)-1].index = max(state.Index, l.leadership.firstIndex)
		} else {
			l.group.applier.tasks.wakeConsumer()
		}
		l.completeReads()
	}
}

func (l *raftLoop) completeReads() {
	for r := &l.reads; len(r.batches) > 0; r.batches = r.batches[1:] {
		switch batch := r.batches[0]; {
		case batch.index != 0 && batch.index <= l.storage.appliedIndex:
			l.notifyReaders(batch.callbacks, nil)
		case !l.now.Before(batch.deadline):
			l.notifyReaders(batch.callbacks, ErrNotLeader)
		default:
			return
		}
		r.batches[0] = readBatch{}
	}
}

func (l *raftLoop) failReads() {
	for _, batch := range l.reads.batches {
		l.notifyReaders(batch.callbacks, ErrNotLeader)
	}
	l.reads.batches = nil
}

// doEntriesConfirmReads reports whether barriers wait for the next entry and need no
// messages. They do under write load, unless the disks make a commit much slower than heartbeats.
func (l *raftLoop) doEntriesConfirmReads() bool {
	s, r := l.leadership, &l.reads
	return s != nil && s.pacer.IsLoaded() && s.pacer.GetBaseRound() < 2*r.pacer.GetBaseRound() &&
		r.entryBatchCount < maxEntryReadBatches && !r.hasUnconfirmedBatch()
}

// takeReadersForEntry must be called before the entry is sent. Its commit then proves,
// as heartbeats would, that no other leader had committed anything when the barriers began.
func (l *raftLoop) takeReadersForEntry() []func(error) {
	if !l.doEntriesConfirmReads() || l.group.readers.isEmpty() {
		return nil
	}
	l.reads.entryBatchCount++
	return l.group.readers.popAll(false)
}

// getMinReadInterval spaces barriers like entries while writes load the leader. Reads alone keep
// the short interval: their batches are large anyway, and latency limits their clients.
func (l *raftLoop) getMinReadInterval() time.Duration {
	if l.leadership == nil {
		return minReadInterval
	}
	return max(minReadInterval, l.leadership.pacer.GetLoadInterval(l.now))
}

// advanceReads completes the barriers that are satisfied and requests a read index for the queued ones.
func (l *raftLoop) advanceReads() time.Time {
	r, queue := &l.reads, &l.group.readers
	l.completeReads()
	if !r.hasUnconfirmedBatch() && !queue.isEmpty() {
		if l.leaderID == 0 {
			l.notifyReaders(queue.popAll(false), ErrNotLeader)
			return time.Time{}
		}
		dueTime := r.pacer.GetNextTime(l.getMinReadInterval())
		if l.doEntriesConfirmReads() {
			dueTime = l.getProposalDueTime()
		}
		if l.now.Before(dueTime) {
			return dueTime
		}
		callbacks := queue.popAll(false)
		r.batches = append(r.batches, readBatch{callbacks: callbacks, deadline: l.now.Add(readTimeout)})
		l.group.host.starvation.requestSample()
		r.pacer.RecordBatch(l.now, len(callbacks))
		r.sequence, r.entryBatchCount = r.sequence+1, 0
		l.requestReadIndex(codec.AppendUint64(nil, r.sequence))
	}
	if len(r.batches) > 0 {
		return r.batches[0].deadline
	}
	return time.Time{}
}

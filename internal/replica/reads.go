package replica

import (
	"context"
	"sync"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/poolstore/poolstore/internal/codec"
)

const (
	// readTimeout bounds a barrier whose request is lost or whose replica lags.
	readTimeout = 3 * time.Second
)

// readerQueue holds the barriers for which no read index has been requested yet.
type readerQueue struct {
	mutex     sync.Mutex
	closed    bool
	callbacks []func(error)
	// confirmations has a channel for each of callbacks that is from ReadDuringBarrier; see readBatch.
	confirmations []chan<- struct{}
}

// push returns the new length of the queue, or zero if the queue is closed. confirmed may be nil.
func (q *readerQueue) push(done func(error), confirmed chan<- struct{}) int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !q.closed {
		if q.callbacks = append(q.callbacks, done); confirmed != nil {
			q.confirmations = append(q.confirmations, confirmed)
		}
	}
	return len(q.callbacks)
}

func (q *readerQueue) isEmpty() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.callbacks) == 0
}

func (q *readerQueue) hasUrgentBarrier() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.confirmations) > 0
}

func (q *readerQueue) popAll(closeQueue bool) readBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batch := readBatch{callbacks: q.callbacks, confirmations: q.confirmations}
	q.callbacks, q.confirmations, q.closed = nil, nil, closeQueue
	return batch
}

// readBatch is the barriers that share one read index.
type readBatch struct {
	callbacks []func(error)
	index     uint64 // zero until a quorum has confirmed the leader
	deadline  time.Time
	// confirmations are closed if heartbeats confirm that this replica leads. It may not have applied index then.
	confirmations []chan<- struct{}
}

type readState struct {
	batches  []readBatch // only the last can be unconfirmed
	sequence uint64      // identifies the last request; starts at random
}

func (r *readState) hasUnconfirmedBatch() bool {
	return len(r.batches) > 0 && r.batches[len(r.batches)-1].index == 0
}

// ReadBarrier returns once the local state machine has applied every command
// that was committed before the call. It works on followers too, and relies on no clock.
func (g *Group) ReadBarrier(ctx context.Context) error {
	done := make(chan error, 1)
	g.queueBarrier(func(err error) { done <- err }, nil)
	return awaitBarrier(ctx, done)
}

func awaitBarrier(ctx context.Context, done <-chan error) error {
	select {
	case err := <-done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ReadBarrierAsync is ReadBarrier with a callback, which is called exactly once.
// The callbacks of a batch run on goroutines of their own, so they may
// read the state machine. Close waits for them.
func (g *Group) ReadBarrierAsync(done func(err error)) { g.queueBarrier(done, nil) }

// queueBarrier queues an urgent barrier unless confirmed is nil.
func (g *Group) queueBarrier(done func(err error), confirmed chan<- struct{}) {
	switch length := g.readers.push(done, confirmed); {
	case length == 0:
		done(ErrNotLeader)
	case length == 1 || confirmed != nil:
		g.events.wakeConsumer()
	}
}

func (l *raftLoop) confirmRead(state raft.ReadState) {
	if r := &l.reads; r.hasUnconfirmedBatch() && codec.NewReader(state.RequestCtx).Uint64() == r.sequence {
		r.batches[len(r.batches)-1].index = state.Index
		round := l.now.Sub(l.pacing.reads.GetLastTime())
		l.pacing.reads.RecordRound(round)
		l.group.gate.RecordDelay(round - l.pacing.reads.GetBaseRound())
		if l.leadership != nil { // a sole voter answers before it has committed in its term
			r.batches[len(r.batches)-1].index = max(state.Index, l.leadership.firstIndex)
		} else {
			l.group.applier.tasks.wakeConsumer()
		}
		if batch := &r.batches[len(r.batches)-1]; l.getRole() == RoleLeader {
			for _, confirmed := range batch.confirmations {
				close(confirmed)
			}
			batch.confirmations = nil
		}
		l.completeReads()
	}
}

func (l *raftLoop) completeReads() {
	for r := &l.reads; len(r.batches) > 0; r.batches = r.batches[1:] {
		switch batch := r.batches[0]; {
		case batch.index != 0 && batch.index <= l.storage.AppliedIndex:
			l.group.notifyReaders(batch.callbacks, nil)
		case !l.now.Before(batch.deadline):
			l.group.notifyReaders(batch.callbacks, ErrNotLeader)
		default:
			return
		}
		r.batches[0] = readBatch{}
	}
}

func (l *raftLoop) failReads() {
	for _, batch := range l.reads.batches {
		l.group.notifyReaders(batch.callbacks, ErrNotLeader)
	}
	l.reads.batches = nil
}

// takeReadersForEntry must be called before the entry is sent. Its commit then proves,
// as heartbeats would, that no other leader had committed anything when the barriers began.
func (l *raftLoop) takeReadersForEntry() []func(error) {
	if !l.pacing.doEntriesConfirmReads() || l.reads.hasUnconfirmedBatch() || l.group.readers.isEmpty() {
		return nil
	}
	l.pacing.entryBatchCount++
	return l.group.readers.popAll(false).callbacks
}

// advanceReads completes the barriers that are satisfied and requests a read index for the queued ones.
func (l *raftLoop) advanceReads() time.Time {
	r, queue := &l.reads, &l.group.readers
	l.completeReads()
	if !r.hasUnconfirmedBatch() && !queue.isEmpty() {
		if l.leaderID == 0 {
			l.group.notifyReaders(queue.popAll(false).callbacks, ErrNotLeader)
			return time.Time{}
		}
		dueTime := l.pacing.getReadDueTime(l.now)
		if l.pacing.doEntriesConfirmReads() {
			dueTime = l.getProposalDueTime()
		}
		if l.now.Before(dueTime) && (!queue.hasUrgentBarrier() || !l.pacing.admitUrgentRead(l.now)) {
			return dueTime
		}
		batch := queue.popAll(false)
		batch.deadline = l.now.Add(readTimeout)
		r.batches = append(r.batches, batch)
		l.group.host.starvation.requestSample()
		l.pacing.recordReadRound(l.now, len(batch.callbacks))
		r.sequence++
		l.requestReadIndex(codec.AppendUint64(nil, r.sequence))
	}
	if len(r.batches) > 0 {
		return r.batches[0].deadline
	}
	return time.Time{}
}

package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
)

const (
	// targetEntryBytes is the size at which an entry takes no further commands.
	targetEntryBytes = 1 << 20
	maxQueuedBytes   = 64 << 20
	// maxProposedBytes bounds the entries that are in the log but not yet with the applier.
	maxProposedBytes = 16 << 20

	// An entry costs an fsync and several wake-ups on every voter, whatever its
	// size. So the next entry waits for the last one to commit, for at most
	// pipelineDelay, and under load it also waits for the pacer.
	pipelineDelay       = 5 * time.Millisecond
	minProposalInterval = 3 * time.Millisecond
)

// proposalBatch is the commands of one log entry, each with a length prefix.
type proposalBatch struct {
	data        []byte
	callbacks   []func(any, error)
	index       uint64
	size        int
	proposeTime time.Time
}

func failBatches(batches []*proposalBatch, err error) {
	for _, batch := range batches {
		for _, done := range batch.callbacks {
			done(nil, err)
		}
	}
}

// proposalQueue holds commands that are not in the log yet.
type proposalQueue struct {
	mutex         sync.Mutex
	open          bool // the replica leads
	batches       []*proposalBatch
	size          int
	spareBuffer   []byte
	hasBurstEnded atomic.Bool // since the last entry
}

// push reports whether the command has started a new batch.
func (q *proposalQueue) push(data []byte, done func(any, error)) (isFirst bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(data) > MaxProposalBytes:
		return false, ErrTooLarge
	case !q.open:
		return false, ErrNotLeader
	case q.size+len(data) > maxQueuedBytes:
		return false, ErrOverloaded
	}
	if isFirst = len(q.batches) == 0 || q.batches[len(q.batches)-1].size >= targetEntryBytes; isFirst {
		q.batches, q.spareBuffer = append(q.batches, &proposalBatch{data: q.spareBuffer}), nil
	}
	batch := q.batches[len(q.batches)-1]
	batch.data, batch.callbacks = codec.AppendBytes(batch.data, data), append(batch.callbacks, done)
	q.size += len(batch.data) - batch.size
	batch.size = len(batch.data)
	return isFirst, nil
}

// pop returns the oldest batch if it is full or takePartial is set, and whether any remains.
func (q *proposalQueue) pop(takePartial bool) (batch *proposalBatch, hasMore bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.batches) > 0 && (takePartial || q.batches[0].size >= targetEntryBytes) {
		batch, q.batches[0] = q.batches[0], nil
		q.batches = q.batches[1:]
		q.size -= batch.size
	}
	return batch, len(q.batches) > 0
}

func (q *proposalQueue) recycleBuffer(buffer []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if cap(buffer) <= maxRetainedBufferBytes && cap(buffer) > cap(q.spareBuffer) {
		q.spareBuffer = buffer[:0]
	}
}

// setOpen returns the batches that were queued.
func (q *proposalQueue) setOpen(open bool) []*proposalBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches := q.batches
	q.open, q.batches, q.size, q.spareBuffer = open, nil, 0, nil
	return batches
}

// Propose replicates data and returns the Result that Apply set for it. If ctx
// ends first, the error matches both ErrOutcomeUnknown and the context's error.
func (g *Group) Propose(ctx context.Context, data []byte) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type outcome struct {
		result any
		err    error
	}
	done := make(chan outcome, 1)
	g.ProposeAsync(data, func(result any, err error) { done <- outcome{result, err} })
	select {
	case outcome := <-done:
		return outcome.result, outcome.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	}
}

// ProposeAsync is Propose with a callback. It copies data and does not block.
// done is called exactly once, possibly before ProposeAsync returns, and must not block.
func (g *Group) ProposeAsync(data []byte, done func(result any, err error)) {
	if isFirst, err := g.proposals.push(data, done); err != nil {
		done(nil, err)
	} else if isFirst {
		g.events.wakeConsumer()
	}
}

// EndBurst reports that the caller has proposed a batch of its own. Paced entries then
// follow the caller's batches, so that a command does not wait for two pacing intervals.
func (g *Group) EndBurst() {
	g.proposals.hasBurstEnded.Store(true)
	g.events.wakeConsumer()
}

// advanceProposals moves queued batches into the log.
func (l *raftLoop) advanceProposals() time.Time {
	leadership := l.leadership
	for leadership != nil && leadership.transferTarget == 0 && leadership.proposedBytes < maxProposedBytes {
		dueTime := l.getProposalDueTime()
		batch, hasMore := l.group.proposals.pop(!l.now.Before(dueTime))
		if batch == nil {
			if hasMore {
				return dueTime
			}
			break
		}
		leadership.followsBursts = l.group.proposals.hasBurstEnded.Swap(false)
		readers := l.takeReadersForEntry()
		if err := l.raft.Propose(batch.data); err != nil {
			l.notifyReaders(readers, ErrNotLeader)
			failBatches([]*proposalBatch{batch}, ErrNotLeader)
			continue
		}
		leadership.pacer.RecordBatch(l.now, len(batch.callbacks))
		l.chooseEagerVoters()
		l.processReady()
		l.group.proposals.recycleBuffer(batch.data) // Raft has copied it
		batch.data, batch.index, batch.proposeTime = nil, l.storage.getLast().Index, l.now
		leadership.proposed = append(leadership.proposed, batch)
		leadership.proposedBytes += batch.size
		if len(readers) > 0 {
			l.reads.batches = append(l.reads.batches, readBatch{readers, batch.index, l.now.Add(readTimeout)})
		}
		l.group.host.metrics.proposals.Add(float64(len(batch.callbacks)))
	}
	return time.Time{}
}

func (l *raftLoop) getProposalDueTime() time.Time {
	pacer := &l.leadership.pacer
	interval := pacer.GetNextTime(max(minProposalInterval, pacer.GetLoadInterval(l.now))).Sub(pacer.GetLastTime())
	if l.group.proposals.hasBurstEnded.Load() {
		interval /= 2
	} else if l.leadership.followsBursts {
		interval += interval / 2
	}
	if l.state.commit < l.storage.getLast().Index {
		interval = max(interval, pipelineDelay)
	}
	return pacer.GetLastTime().Add(interval)
}

// popProposedBatches returns this leader's batches up to index.
func (l *raftLoop) popProposedBatches(index uint64) []*proposalBatch {
	leadership := l.leadership
	if leadership == nil {
		return nil
	}
	count := 0
	for ; count < len(leadership.proposed) && leadership.proposed[count].index <= index; count++ {
		leadership.proposedBytes -= leadership.proposed[count].size
		leadership.pacer.RecordRound(l.now.Sub(leadership.proposed[count].proposeTime))
	}
	batches := leadership.proposed[:count:count]
	leadership.proposed = leadership.proposed[count:]
	return batches
}

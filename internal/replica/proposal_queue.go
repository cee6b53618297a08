package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
)

const (
	// targetEntryBytes is the size at which an entry takes no further commands. Its transfer then costs
	// more than its round.
	targetEntryBytes = 1 << 20
	// maxQueuedBytes holds a few proposals of MaxProposalBytes.
	maxQueuedBytes = 64 << 20
	// maxProposedBytes bounds the entries that are in the log but not yet with the applier.
	maxProposedBytes = 16 << 20
	// maxSpareBufferBytes holds a few full entries, and keeps one huge proposal from pinning its buffer.
	maxSpareBufferBytes = 4 << 20
)

// proposalBatch is the commands of one log entry, each with a length prefix.
type proposalBatch struct {
	data        []byte
	callbacks   []func(any, error)
	index       uint64
	size        int
	queueTime   time.Time
	proposeTime time.Time
	commitTime  time.Time
	commitDelay time.Duration // above an uncontended round

	// These are set only for a background command, which is alone in its batch.
	backgroundCost int
	reference      *payloadReference // may be nil
}

func (b *proposalBatch) isBackground() bool { return b.backgroundCost > 0 }

func failBatches(batches []*proposalBatch, err error) {
	for _, batch := range batches {
		for _, done := range batch.callbacks {
			done(nil, err)
		}
	}
}

// proposalQueue holds commands that are not in the log yet.
type proposalQueue struct {
	mutex           sync.Mutex
	term            uint64 // in which the replica leads, or zero
	batches         []*proposalBatch
	size            int
	background      []*proposalBatch
	backgroundBytes int
	spareBuffer     []byte
	hasBurstEnded   atomic.Bool // since the last entry
}

// push reports whether the command has started a new batch. A requiredTerm of zero accepts any term.
func (q *proposalQueue) push(requiredTerm uint64, data []byte, done func(any, error)) (isFirst bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case len(data) > MaxProposalBytes:
		return false, ErrTooLarge
	case q.term == 0 || requiredTerm != 0 && requiredTerm != q.term:
		return false, ErrNotLeader
	case q.size+len(data) > maxQueuedBytes:
		return false, ErrOverloaded
	}
	isFirst = len(q.batches) == 0 || q.batches[len(q.batches)-1].size >= targetEntryBytes
	if isFirst {
		q.batches, q.spareBuffer = append(q.batches, &proposalBatch{data: q.spareBuffer, queueTime: time.Now()}), nil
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

// pushBackground reports whether batch is the only one of its kind.
func (q *proposalQueue) pushBackground(batch *proposalBatch) (isFirst bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case q.term == 0:
		return false, ErrNotLeader
	case q.backgroundBytes+batch.size > maxQueuedBytes:
		return false, ErrOverloaded
	}
	q.background = append(q.background, batch)
	q.backgroundBytes += batch.size
	return len(q.background) == 1, nil
}

func (q *proposalQueue) hasBackground() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.background) > 0
}

// popBackground returns the oldest background batch, and further ones up to a total of maxCost.
func (q *proposalQueue) popBackground(maxCost int) (batches []*proposalBatch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.background) > 0 && (len(batches) == 0 || q.background[0].backgroundCost <= maxCost) {
		batch := q.background[0]
		q.background[0], q.background = nil, q.background[1:]
		batches, maxCost = append(batches, batch), maxCost-batch.backgroundCost
		q.backgroundBytes -= batch.size
	}
	return batches
}

func (q *proposalQueue) recycleBuffer(buffer []byte) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if cap(buffer) <= maxSpareBufferBytes && cap(buffer) > cap(q.spareBuffer) {
		q.spareBuffer = buffer[:0]
	}
}

// setTerm returns the batches that were queued. A term of zero closes the queue.
func (q *proposalQueue) setTerm(term uint64) []*proposalBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	batches := append(q.batches, q.background...)
	q.background, q.backgroundBytes = nil, 0
	q.term, q.batches, q.size, q.spareBuffer = term, nil, 0, nil
	return batches
}

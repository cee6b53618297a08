package outbox

import (
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
)

// Batch is the argument of one Sender.Send. Any goroutine may call its methods until that returns.
type Batch struct {
	Target  string
	Records []catalog.OutboxRecord

	runner         *runner
	mutex          sync.Mutex
	isAcknowledged []bool
	detachedCount  int // zero while the batch holds its request slot
}

// Acknowledge finishes one of Records, whatever Send returns.
func (b *Batch) Acknowledge(index int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isAcknowledged[index] {
		b.isAcknowledged[index] = true
		b.runner.finishAcknowledged(b.Records[index : index+1])
	}
}

// FreeSlot lets another batch start while the remaining records take long, unless too many do.
func (b *Batch) FreeSlot() {
	r, remainingCount := b.runner, len(b.listRemaining())
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if b.detachedCount == 0 && remainingCount > 0 && r.detachedCount < maxDetachedRecords {
		b.detachedCount, r.detachedCount = len(b.Records), r.detachedCount+len(b.Records)
		r.requestCount--
		sendSignal(r.dispatchSignal)
	}
}

func (b *Batch) listRemaining() []catalog.OutboxRecord {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	remaining := make([]catalog.OutboxRecord, 0, len(b.Records))
	for index, stored := range b.Records {
		if !b.isAcknowledged[index] {
			remaining = append(remaining, stored)
		}
	}
	return remaining
}

func (b *Batch) endBatch() {
	r := b.runner
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.detachedCount -= b.detachedCount; b.detachedCount == 0 {
		r.requestCount--
	}
	sendSignal(r.dispatchSignal)
}

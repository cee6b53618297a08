package outbox

import (
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
)

// Batch is the argument of one Sender.Send. Any goroutine may call its methods until that returns.
type Batch struct {
	Target  string
	Records []catalog.OutboxRecord

	runner            *runner
	isSettled         []atomic.Bool // acknowledged or postponed
	pacer             *pacer
	acknowledgedCount atomic.Int64
	detachedCount     int // zero while the batch holds its request slot
}

// Acknowledge finishes one of Records, whatever Send returns.
func (b *Batch) Acknowledge(index int) {
	if b.settleRecord(index) {
		b.acknowledgedCount.Add(1)
		b.runner.finishAcknowledged(b.Records[index : index+1])
	}
}

// Postpone leaves one of Records to a later batch, whatever Send returns. That is no failure.
func (b *Batch) Postpone(index int) {
	if b.settleRecord(index) {
		b.runner.releaseClaims(b.Records[index : index+1])
	}
}

// settleRecord returns false if the record is settled already.
func (b *Batch) settleRecord(index int) bool { return !b.isSettled[index].Swap(true) }

// FreeSlot lets another batch start while the remaining records take long. It returns false if too many do.
func (b *Batch) FreeSlot() bool {
	r := b.runner
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if b.detachedCount == 0 && r.detachedCount < maxDetachedRecords {
		b.detachedCount, r.detachedCount = len(b.Records), r.detachedCount+len(b.Records)
		b.pacer.requestCount--
		sendSignal(r.dispatchSignal)
	}
	return b.detachedCount > 0
}

func (b *Batch) listRemaining() []catalog.OutboxRecord {
	remaining := make([]catalog.OutboxRecord, 0, len(b.Records))
	for index, stored := range b.Records {
		if !b.isSettled[index].Load() {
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
		b.pacer.requestCount--
	}
	sendSignal(r.dispatchSignal)
}

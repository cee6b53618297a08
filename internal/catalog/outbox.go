package catalog

import (
	"cmp"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The opcodes of the outbox, from format version 5.
const (
	// OpFinishOutbox removes delivered records at the owner of their slots. Its payload is a list of OutboxReference.
	OpFinishOutbox Opcode = 244 + iota
	// OpCheckOutbox asks the owner, for each OutboxReference of a source, whether the source still has to deliver it.
	OpCheckOutbox
	// OpListBacklogs returns the leader's Backlog of each queue.
	OpListBacklogs
)

// MaxOutboxReferences keeps one OpFinishOutbox to about a millisecond of the applier's time.
const MaxOutboxReferences = 256

// ErrBacklogFull refuses a write that would add an event. It had no effect.
var ErrBacklogFull = rpc.NewError("catalog.backlog_full", "the bucket's backlog is full")

// OutboxQueue names the outbox records of one bucket for one target.
type OutboxQueue struct {
	Kind   record.Kind         `json:"kind"`
	Bucket clustermap.BucketID `json:"bucket"`
	Target string              `json:"target"`
}

// GetLabel names the queue's destination in metrics and logs. No target of events has a slash in its name.
func (q OutboxQueue) GetLabel() string {
	switch q.Kind {
	case record.KindChange:
		return "replication/" + q.Target
	case record.KindResync:
		return "resync/" + q.Target
	}
	return q.Target
}

// Backlog describes the undelivered records of one queue in one set.
type Backlog struct {
	OutboxQueue
	Count int64 `json:"count"`
	// Age is that of the oldest record. While a long backlog shrinks, it can be too high by the time between two surveys.
	Age       time.Duration `json:"age"`
	IsFull    bool          `json:"is_full"`
	LastError string        `json:"last_error"` // empty if the last delivery has succeeded
}

// Add makes b the sum of b and other.
func (b *Backlog) Add(other Backlog) {
	b.Count, b.Age, b.IsFull = b.Count+other.Count, max(b.Age, other.Age), b.IsFull || other.IsFull
	b.LastError = cmp.Or(b.LastError, other.LastError)
}

// OutboxRecord is a live outbox record that aliases no database.
type OutboxRecord struct {
	OutboxReference
	CommitTime int64 // Unix nanoseconds
	Payload    []byte
}

// OutboxReference names an outbox record.
type OutboxReference struct {
	Slot clustermap.Slot
	Key  record.Key
}

// AppendTo appends the encoding of r.
func (r OutboxReference) AppendTo(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUint16(dst, uint16(r.Slot)), r.Key)
}

// DecodeOutboxReferences decodes the payload of OpFinishOutbox or OpCheckOutbox. It refuses the key of any record but an outbox record or a fence.
func DecodeOutboxReferences(payload []byte) (references []OutboxReference, err error) {
	r := codec.NewReader(payload)
	for r.Len() > 0 && r.Err() == nil {
		reference := OutboxReference{clustermap.Slot(r.Uint16()), r.Bytes()}
		if key := reference.Key; key.Validate() != nil || !key.Kind().IsOutbox() && key.Kind() != record.KindFence ||
			key.Partition() != record.GetPartition(reference.Slot) {
			r.Failf("%x is not the key of an outbox record in slot %d", []byte(key), reference.Slot)
		}
		if references = append(references, reference); len(references) > MaxOutboxReferences {
			return nil, fmt.Errorf("%w: more than %d outbox records", codec.ErrMalformed, MaxOutboxReferences)
		}
	}
	return references, r.Finish()
}

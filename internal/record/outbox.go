package record

import (
	"bytes"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// An outbox record is a message that a change has committed with. It has no body and never changes.
// The key field of its identity is "TARGET/OBJECT-KEY", so each target's records of a bucket are adjacent in a partition.
// The slot is that of the object key.

// targetSeparator is in no target's name.
const targetSeparator = "/"

// IsOutbox reports whether records of the kind await a delivery.
func (k Kind) IsOutbox() bool { return k >= KindEvent && k <= KindResync }

// AppendOutboxPrefix appends the prefix of a partition's records for target in a bucket.
func AppendOutboxPrefix(dst []byte, partition Partition, kind Kind, bucket clustermap.BucketID, target string) []byte {
	return append(append(AppendBucketPrefix(dst, partition, kind, bucket), target...), targetSeparator...)
}

// EncodeOutboxKey returns the key of the record for target that has id's kind, object key and sequence.
func (id *Identity) EncodeOutboxKey(target string) Key {
	key := make([]byte, 0, BucketPrefixBytes+len(target)+len(targetSeparator)+len(id.Key)+len(keyTerminator)+SequenceBytes)
	key = AppendEscaped(AppendOutboxPrefix(key, GetPartition(id.Slot), id.Kind, id.Bucket, target), id.Key)
	return AppendKeySequence(append(key, keyTerminator...), id.Sequence)
}

// OutboxTarget returns the target of an outbox record's key. It aliases k.
func (k Key) OutboxTarget() []byte {
	target, _, _ := bytes.Cut(k.EscapedObjectKey(), []byte(targetSeparator))
	return target
}

// OutboxObjectKey returns the object key of an outbox record's key.
func (k Key) OutboxObjectKey() string {
	joined := k.ObjectKey()
	return joined[min(len(k.OutboxTarget())+len(targetSeparator), len(joined)):]
}

// NewOutboxValue returns the value of an outbox record. commitTime is in Unix nanoseconds.
// The payload is the record's only header, which has no name.
func NewOutboxValue(slot clustermap.Slot, commitTime int64, payload []byte) Value {
	const overheadBytes = 64
	created := Record{
		Identity:  Identity{Slot: slot},
		Immutable: Immutable{ModTime: commitTime, Headers: []clustermap.Pair{{Value: string(payload)}}},
	}
	return mustParse(created.AppendValue(make([]byte, 0, overheadBytes+len(payload))))
}

// DecodeOutbox returns the arguments of NewOutboxValue for a live value. payload aliases v, and is empty if a placeholder has lost it.
func (v Value) DecodeOutbox() (commitTime int64, payload []byte) {
	reader := codec.NewReader(v.getImmutableSection()[digestBytes:])
	commitTime = v.readSummary(reader).ModTime
	if reader.Bytes(); reader.Count() == 1 && len(reader.Bytes()) == 0 { // the checksum, the header count and the header's name
		payload = reader.Bytes()
	}
	return commitTime, payload
}

package record

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// Partition is an aligned range of slots whose records are adjacent in a catalog.
// A listing merges one cursor per partition; the walk scans only those that move.
type Partition uint8

const (
	// PartitionCount is the number of partitions. A catalog key whose first byte is
	// PartitionCount or higher is not a record.
	PartitionCount = 64
	// PartitionSlots is the number of slots in a partition.
	PartitionSlots = clustermap.SlotCount / PartitionCount
)

// GetPartition returns the partition that contains slot.
func GetPartition(slot clustermap.Slot) Partition { return Partition(slot / PartitionSlots) }

// Slots returns the slots of the partition.
func (p Partition) Slots() clustermap.SlotRange {
	first := clustermap.Slot(p) * PartitionSlots
	return clustermap.SlotRange{First: first, Last: first + (PartitionSlots - 1)}
}

// Key is the encoded identity of a record. Within a partition, kind and bucket,
// keys sort by object key and then from the newest sequence to the oldest.
//
//	partition(1) kind(1) bucket(4) escaped-object-key 00 01 [upload(12) part(2) | alias-hash(8)] ^sequence(12)
//
// Its methods require a key that AppendKey produced or that passed Validate.
type Key []byte

// BucketPrefixBytes is the length of the part of a Key before the object key.
const BucketPrefixBytes = 6

const (
	partFieldBytes = SequenceBytes + 2
	aliasHashBytes = 8
	zeroByte       = "\x00"
	escapedZero    = "\x00\xff"
	keyTerminator  = "\x00\x01"
)

// AppendBucketPrefix appends the prefix of all records of one kind in a bucket and partition.
func AppendBucketPrefix(dst []byte, partition Partition, kind Kind, bucket clustermap.BucketID) []byte {
	return codec.AppendUint32(append(dst, byte(partition), byte(kind)), uint32(bucket))
}

// AppendEscaped appends an object key, or a prefix of one, without a terminator.
// Escaping preserves order and prefixes.
func AppendEscaped(dst []byte, objectKey string) []byte {
	return append(dst, strings.ReplaceAll(objectKey, zeroByte, escapedZero)...)
}

// AppendObjectPrefix appends the prefix of all records with id's kind, bucket and object key.
func (id *Identity) AppendObjectPrefix(dst []byte) []byte {
	dst = AppendBucketPrefix(dst, GetPartition(id.Slot), id.Kind, id.Bucket)
	return append(AppendEscaped(dst, id.Key), keyTerminator...)
}

// AppendKeyPrefix appends all of id's Key except the sequence.
func (id *Identity) AppendKeyPrefix(dst []byte) []byte {
	dst = id.AppendObjectPrefix(dst)
	switch id.Kind {
	case KindPart:
		dst = codec.AppendUint16(AppendKeySequence(dst, id.Upload), id.PartNumber)
	case KindAlias:
		dst = codec.AppendUint64(dst, id.AliasHash)
	}
	return dst
}

// AppendKey appends id's Key.
func (id *Identity) AppendKey(dst []byte) Key {
	return AppendKeySequence(id.AppendKeyPrefix(dst), id.Sequence)
}

// AppendKeySequence completes a key prefix with a sequence.
func AppendKeySequence(prefix []byte, sequence Sequence) Key {
	return sequence.invert().appendFixed(prefix)
}

// Partition returns the key's partition.
func (k Key) Partition() Partition { return Partition(k[0]) }

// Kind returns the key's record kind.
func (k Key) Kind() Kind { return Kind(k[1]) }

// Bucket returns the key's bucket.
func (k Key) Bucket() clustermap.BucketID { return clustermap.BucketID(binary.BigEndian.Uint32(k[2:])) }

// Sequence returns the key's sequence.
func (k Key) Sequence() Sequence { return decodeFixedSequence(k[len(k)-SequenceBytes:]).invert() }

// Prefix returns what AppendKeyPrefix produces for the key.
func (k Key) Prefix() []byte { return k[: len(k)-SequenceBytes : len(k)-SequenceBytes] }

// ObjectPrefix returns what AppendObjectPrefix produces for the key.
func (k Key) ObjectPrefix() []byte {
	end := len(k) - k.countSuffixBytes()
	return k[:end:end]
}

// EscapedObjectKey returns the object key as AppendEscaped wrote it.
func (k Key) EscapedObjectKey() []byte {
	return k[BucketPrefixBytes : len(k)-k.countSuffixBytes()-len(keyTerminator)]
}

// ObjectKey returns the object key.
func (k Key) ObjectKey() string {
	return strings.ReplaceAll(string(k.EscapedObjectKey()), escapedZero, zeroByte)
}

func (k Key) countSuffixBytes() int {
	switch k.Kind() {
	case KindPart:
		return partFieldBytes + SequenceBytes
	case KindAlias:
		return aliasHashBytes + SequenceBytes
	}
	return SequenceBytes
}

// Validate checks the structure of a key that came from outside the process.
func (k Key) Validate() error {
	if len(k) < BucketPrefixBytes || len(k) < BucketPrefixBytes+len(keyTerminator)+k.countSuffixBytes() ||
		k.Partition() >= PartitionCount || k.Kind() < KindVersion || k.Kind() > lastKind ||
		!bytes.HasSuffix(k.ObjectPrefix(), []byte(keyTerminator)) {
		return fmt.Errorf("%w: record key %x", codec.ErrMalformed, []byte(k))
	}
	return nil
}

// DecodeIdentity returns the key's identity. The slot is stored in the record's Value.
func (k Key) DecodeIdentity(slot clustermap.Slot) Identity {
	id := Identity{Slot: slot, Kind: k.Kind(), Bucket: k.Bucket(), Key: k.ObjectKey(), Sequence: k.Sequence()}
	switch fields := k[len(k.ObjectPrefix()):]; id.Kind {
	case KindAlias:
		id.AliasHash = binary.BigEndian.Uint64(fields)
	case KindPart:
		id.Upload = decodeFixedSequence(fields).invert()
		id.PartNumber = binary.BigEndian.Uint16(fields[SequenceBytes:])
	}
	return id
}

// FindObjectPrefixEnd returns the length of the object prefix with which data starts,
// or 0 if there is none. data may be any byte string.
func FindObjectPrefixEnd(data []byte) int {
	if len(data) > BucketPrefixBytes && data[0] < PartitionCount {
		if index := bytes.Index(data[BucketPrefixBytes:], []byte(keyTerminator)); index >= 0 {
			return BucketPrefixBytes + index + len(keyTerminator)
		}
	}
	return 0
}

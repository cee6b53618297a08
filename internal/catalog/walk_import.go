package catalog

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
)

// WalkEntry is an encoded record or tombstone that the walk moves.
type WalkEntry struct {
	Key   record.Key
	Value record.Value
}

// AppendWalkEntry appends the encoding of an entry.
func AppendWalkEntry(dst []byte, key record.Key, value record.Value) []byte {
	return codec.AppendBytes(codec.AppendBytes(dst, key), value.Bytes())
}

// ReadWalkEntries reads a count and that many entries, which must be in ascending
// key order and belong to the slots of fence. They alias the reader's buffer.
func ReadWalkEntries(r *codec.Reader, fence Fence) []WalkEntry {
	return readWalkEntriesInto(make([]WalkEntry, r.Count()), r, fence)
}

// readWalkEntriesInto fills and returns entries. It returns nil after an invalid one.
func readWalkEntriesInto(entries []WalkEntry, r *codec.Reader, fence Fence) []WalkEntry {
	for i := range entries {
		key := record.Key(r.Bytes())
		value, err := record.ParseValue(r.Bytes())
		if err == nil {
			err = key.Validate()
		}
		if err != nil {
			r.Failf("walk entry %d: %v", i, err)
			return nil
		}
		if !fence.Slots.Contains(value.Slot()) || i > 0 && bytes.Compare(entries[i-1].Key, key) >= 0 {
			r.Failf("walk entry %d is out of order or outside slots %v", i, fence.Slots)
			return nil
		}
		entries[i] = WalkEntry{key, value}
	}
	return entries
}

// EncodeWalkRequest returns the payload of OpImport and OpReadReceipts.
func EncodeWalkRequest(fence Fence, entries []WalkEntry) []byte {
	return appendWalkRequest(make([]byte, 0, estimateWalkRequestBytes(entries)), fence, entries)
}

func estimateWalkRequestBytes(entries []WalkEntry) int {
	size := 64
	for i := range entries {
		size += len(entries[i].Key) + len(entries[i].Value.Bytes()) + 4
	}
	return size
}

func appendWalkRequest(dst []byte, fence Fence, entries []WalkEntry) []byte {
	dst = codec.AppendUvarint(fence.AppendTo(dst), len(entries))
	for i := range entries {
		dst = AppendWalkEntry(dst, entries[i].Key, entries[i].Value)
	}
	return dst
}

// DecodeWalkRequest reads what EncodeWalkRequest wrote.
func DecodeWalkRequest(payload []byte) (Fence, []WalkEntry, error) {
	r := codec.NewReader(payload)
	fence := ReadFence(r)
	entries := ReadWalkEntries(r, fence)
	return fence, entries, r.Finish()
}

// CompressWalkRequest returns the payload of OpImportCompressedRecords, which is the compressed result of
// EncodeWalkRequest. The caller may pass it to rpc.ReleaseBuffer.
func CompressWalkRequest(fence Fence, entries []WalkEntry) []byte {
	request := appendWalkRequest(rpc.GetBuffer(estimateWalkRequestBytes(entries))[:0], fence, entries)
	defer rpc.ReleaseBuffer(request)
	return s2.Encode(rpc.GetBuffer(s2.MaxEncodedLen(len(request))), request)
}

// DecompressedRequest is a decoded payload of OpImportCompressedRecords. Every voter decodes each, so its memory is recycled.
type DecompressedRequest struct {
	Fence   Fence
	Entries []WalkEntry // their keys and values alias Encoded
	Encoded []byte      // the result of EncodeWalkRequest
}

var decompressedRequestPool = sync.Pool{New: func() any { return new(DecompressedRequest) }}

// DecompressWalkRequest is the inverse of CompressWalkRequest. The caller should call Release on the result.
func DecompressWalkRequest(payload []byte) (*DecompressedRequest, error) {
	size, err := s2.DecodedLen(payload)
	if err == nil && size > replica.MaxProposalBytes {
		return nil, fmt.Errorf("%w: compressed records have %d bytes, more than %d", codec.ErrMalformed, size,
			replica.MaxProposalBytes)
	}
	d := decompressedRequestPool.Get().(*DecompressedRequest)
	if d.Encoded, err = s2.Decode(slices.Grow(d.Encoded[:0], size), payload); err != nil {
		return nil, fmt.Errorf("%w: compressed records: %w", codec.ErrMalformed, err)
	}
	r := codec.NewReader(d.Encoded)
	d.Fence = ReadFence(r)
	entryCount := r.Count()
	d.Entries = readWalkEntriesInto(slices.Grow(d.Entries[:0], entryCount)[:entryCount], r, d.Fence)
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return d, nil
}

// Release recycles d. It zeroes the records, so that a key or value which is used afterwards
// is invalid in every test, and not only once another request has reused the memory.
func (d *DecompressedRequest) Release() {
	clear(d.Encoded)
	clear(d.Entries)
	decompressedRequestPool.Put(d)
}

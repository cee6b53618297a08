package catalog

import (
	"bytes"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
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
	entries := make([]WalkEntry, r.Count())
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
	size := 64
	for i := range entries {
		size += len(entries[i].Key) + len(entries[i].Value.Bytes()) + 4
	}
	payload := codec.AppendUvarint(fence.AppendTo(make([]byte, 0, size)), len(entries))
	for i := range entries {
		payload = AppendWalkEntry(payload, entries[i].Key, entries[i].Value)
	}
	return payload
}

// DecodeWalkRequest reads what EncodeWalkRequest wrote.
func DecodeWalkRequest(payload []byte) (Fence, []WalkEntry, error) {
	r := codec.NewReader(payload)
	fence := ReadFence(r)
	entries := ReadWalkEntries(r, fence)
	return fence, entries, r.Finish()
}

// CompressWalkRequest turns the result of EncodeWalkRequest into the payload of OpImportCompressedRecords.
func CompressWalkRequest(request []byte) []byte { return s2.Encode(nil, request) }

// DecompressWalkRequest is the inverse of CompressWalkRequest.
func DecompressWalkRequest(payload []byte) ([]byte, error) {
	if size, err := s2.DecodedLen(payload); err == nil && size > replica.MaxProposalBytes {
		return nil, fmt.Errorf("%w: compressed records have %d bytes, more than %d", codec.ErrMalformed, size,
			replica.MaxProposalBytes)
	}
	request, err := s2.Decode(nil, payload)
	if err != nil {
		return nil, fmt.Errorf("%w: compressed records: %w", codec.ErrMalformed, err)
	}
	return request, nil
}

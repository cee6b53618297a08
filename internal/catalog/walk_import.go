package catalog

import (
	"bytes"
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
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
	entries := make([]WalkEntry, r.Count())
	for i := range entries {
		key := record.Key(r.Bytes())
		value, err := record.ParseValue(r.Bytes())
		if err := errors.Join(err, key.Validate()); err != nil {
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

func encodeWalkRequest(fence Fence, entries []WalkEntry) []byte {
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

func decodeWalkRequest(payload []byte) (Fence, []WalkEntry, error) {
	r := codec.NewReader(payload)
	fence := ReadFence(r)
	entries := ReadWalkEntries(r, fence)
	return fence, entries, r.Finish()
}

// Import merges entries into the target's catalog in one log entry, and returns a
// receipt for each. Their locations must be verified ranges of the target's extents.
func (c *Client) Import(ctx context.Context, fence Fence, entries []WalkEntry) ([]Receipt, error) {
	return c.requestReceipts(ctx, opImport, fence, entries)
}

func (c *Client) requestReceipts(ctx context.Context, op opcode, fence Fence, entries []WalkEntry) ([]Receipt, error) {
	reply, err := c.callSet(ctx, fence.Target, rpc.ClassBulk, op, encodeWalkRequest(fence, entries))
	if err != nil {
		return nil, err
	}
	r, receipts := codec.NewReader(reply), make([]Receipt, len(entries))
	for i := range receipts {
		receipts[i] = readReceipt(r)
	}
	return receipts, r.Finish()
}

func serveImport(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
	if err := s.store.state.Load().checkTargetFence(ReadFence(codec.NewReader(payload)), nil); err != nil {
		return nil, err
	}
	if _, err := s.propose(ctx, opImportRecords, payload); err != nil {
		return nil, err
	}
	return serveReadReceipts(ctx, s, payload)
}

func applyImport(a *applyContext, payload []byte) ([]byte, error) {
	fence, entries, err := decodeWalkRequest(payload)
	if err != nil {
		return nil, err
	}
	if err := a.state.checkTargetFence(fence, entries); err != nil {
		return nil, err
	}
	for i := range entries {
		a.ranges = entries[i].Value.AppendRanges(a.ranges[:0])
		if err := a.checkLocation(a.ranges); err != nil {
			return nil, err
		}
	}
	a.joinStored(entries, func(entry *WalkEntry, stored record.Value) {
		// The entry is the first operand, so the location that was just verified replaces
		// that of an earlier attempt. After a conflict, the stored record stays, and its
		// receipt keeps the source's record from being removed.
		merged, err := record.Merge(entry.Value, stored)
		if err == nil && !bytes.Equal(merged.Bytes(), stored.Bytes()) {
			a.putRecord(entry.Key, stored, merged)
		}
	})
	return nil, nil
}

// joinStored visits each entry with what the set stores under its key, or the zero
// Value. It seeks only where the set has keys between two entries.
func (r *reader) joinStored(entries []WalkEntry, visit func(entry *WalkEntry, stored record.Value)) {
	if len(entries) == 0 {
		return
	}
	iterator := r.openIterator(entries[0].Key, getSuccessor(entries[len(entries)-1].Key))
	defer r.closeIterator(iterator)
	valid := iterator.First()
	for i := range entries {
		entry := &entries[i]
		if valid && bytes.Compare(iterator.Key(), entry.Key) < 0 {
			valid = iterator.SeekGE(entry.Key)
		}
		if valid && bytes.Equal(iterator.Key(), entry.Key) {
			visit(entry, r.parseStored(iterator.Key(), iterator.Value()))
			valid = iterator.Next()
		} else {
			visit(entry, record.Value{})
		}
	}
}

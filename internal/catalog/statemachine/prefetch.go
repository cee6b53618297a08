package statemachine

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// maxPrefetchBytes leaves out records whose copy in the log costs more than their lookup.
	maxPrefetchBytes = 4 << 10
	// With writeTrackerSlots, the few thousand writes that a replica's catch-up puts between a dry run and its apply invalidate about 5% of prefetches.
	writeTrackerSlots = 1 << 16
)

// prefetch holds the point reads of a write's dry run. The proposal carries it, so a
// record is looked up once, concurrently with other requests, and not by the single
// applying goroutine of every replica. It changes the cost of a command, never its result.
type prefetch struct {
	position uint64 // the reads saw at least the commands up to this position
	pairs    []byte // {key value}..., where an empty value means an absent key; see also reader.getFirstStored
}

func (p *prefetch) appendTo(dst []byte) []byte {
	dst = codec.AppendBytes(dst, p.pairs)
	if len(p.pairs) == 0 {
		return dst
	}
	return codec.AppendUvarint(dst, p.position)
}

func readPrefetch(r *codec.Reader) (p prefetch) {
	p.pairs = r.Bytes()
	if len(p.pairs) > 0 {
		p.position = r.Uvarint()
	}
	for pairs := codec.NewReader(p.pairs); pairs.Len() > 0; {
		pairs.Bytes()
		pairs.Bytes()
		if pairs.Err() != nil {
			r.Failf("prefetched pairs: %v", pairs.Err())
		}
	}
	return p
}

func (p *prefetch) addRead(key, value []byte) {
	if (value == nil || len(value) > 0) && len(p.pairs)+len(key)+len(value) <= maxPrefetchBytes {
		p.pairs = codec.AppendBytes(codec.AppendBytes(p.pairs, key), value)
	}
}

// findCurrentValue returns the prefetched value of key, unless key may have been written since.
func (p *prefetch) findCurrentValue(key []byte, writes *writeTracker) (value []byte, found bool) {
	for pairs := codec.NewReader(p.pairs); pairs.Len() > 0 && !found; {
		found, value = bytes.Equal(pairs.Bytes(), key), pairs.Bytes()
	}
	if len(value) == 0 {
		value = nil
	}
	return value, found && !writes.mayHaveWritten(key, p.position)
}

// writeTracker bounds from above the position at which each database key was last written.
type writeTracker struct {
	loadedPosition uint64 // of the last restart or restore
	byKeyHash      [writeTrackerSlots]uint64
	// spans has the range deletes and bulk writes of records, of which a walk makes many a second.
	spans spanLog
	// byFirstByte has the last range delete among the other keys.
	byFirstByte [256]uint64
}

// getTrackedPrefix returns the part of key by which its writes are tracked. That omits the sequence
// of an alias and of a fence, because these are searched without it.
func getTrackedPrefix(key record.Key) []byte {
	if key[0] < record.PartitionCount && (key.Kind() == record.KindAlias || key.Kind() == record.KindFence) {
		return key.Prefix()
	}
	return key
}

func (t *writeTracker) recordWrite(key []byte, position uint64) {
	t.byKeyHash[xxh3.Hash(getTrackedPrefix(key))%writeTrackerSlots] = position
}

func (t *writeTracker) recordRangeDelete(lower, upper []byte, position uint64) {
	if lower[0] < record.PartitionCount {
		t.spans.addSpan(position, lower, upper)
	}
	for first := max(int(lower[0]), record.PartitionCount); first <= int(upper[0]); first++ {
		t.byFirstByte[first] = position
	}
}

func (t *writeTracker) mayHaveWritten(key []byte, afterPosition uint64) bool {
	prefix := getTrackedPrefix(key)
	return max(t.loadedPosition, t.byFirstByte[key[0]],
		t.byKeyHash[xxh3.Hash(prefix)%writeTrackerSlots]) > afterPosition ||
		t.spans.mayHaveWritten(afterPosition, prefix, key)
}

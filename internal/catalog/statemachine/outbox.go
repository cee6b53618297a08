package statemachine

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// An outbox record is an ordinary record: the walk moves it, and its removal at the owner leaves a tombstone while
// a source may hold it. Only OpFinishOutbox removes it. The state machine adds a count for each queue, and
// hands new records to the leader's deliverer, which therefore reads the database only after a failure.
const (
	prefixOutboxCount = 0x64

	// All queues of a set together are full once the catalog has less than reservedOutboxBytes free for each of their
	// records, which is about five times a record's size. A queue below minLimitedBacklog is not the cause.
	reservedOutboxBytes = 1 << 10
	minLimitedBacklog   = 10_000

	// maxRecentRecords take about 2 MB, and are a third of a second of a busy set's writes.
	maxRecentRecords = 8192
)

func getOutboxOperation(op catalog.Opcode) operation {
	switch op {
	case catalog.OpFinishOutbox:
		return operation{command: newEntryHandler(catalog.DecodeOutboxReferences, applyFinishOutbox), minFormat: clustermap.FormatVersion5}
	case catalog.OpCheckOutbox:
		return operation{leaderQuery: serveCheckOutbox}
	}
	return operation{}
}

// outboxState is what a store publishes about its outbox.
type outboxState struct {
	mutex      sync.Mutex
	counts     outboxCounts
	totalCount atomic.Int64
	subscriber atomic.Pointer[func([]catalog.OutboxRecord)]
}

// outboxCounts has the counts of each kind and target, under a queue without a bucket. No count is zero, and no inner map empty.
type outboxCounts map[catalog.OutboxQueue]map[clustermap.BucketID]int64

func (c outboxCounts) addCount(queue catalog.OutboxQueue, delta int64) {
	target := catalog.OutboxQueue{Kind: queue.Kind, Target: queue.Target}
	buckets := c[target]
	if buckets == nil {
		buckets = map[clustermap.BucketID]int64{}
		c[target] = buckets
	}
	if buckets[queue.Bucket] += delta; buckets[queue.Bucket] == 0 {
		delete(buckets, queue.Bucket)
	}
	if len(buckets) == 0 {
		delete(c, target)
	}
}

func (c outboxCounts) copyTarget(dst map[catalog.OutboxQueue]int64, target catalog.OutboxQueue) {
	for bucket, count := range c[target] {
		dst[catalog.OutboxQueue{Kind: target.Kind, Bucket: bucket, Target: target.Target}] = count
	}
}

// outboxChanges is what a batch has done to the outbox.
type outboxChanges struct {
	deltas []queueDelta
	added  []catalog.OutboxRecord // only while there is a subscriber
	// recent outlives the batch. It has, by key, records that this process has written exactly once, over no other value.
	// Their removal needs no read, and Pebble's SingleDelete, which leaves no tombstone to flush and compact. That would
	// restore an earlier value of a key that was set twice, so every other write or delete of the key removes it here.
	recent map[string]record.Value
}

type queueDelta struct {
	queue catalog.OutboxQueue
	delta int64
}

func (o *outboxState) getCount(queue catalog.OutboxQueue) int64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.counts[catalog.OutboxQueue{Kind: queue.Kind, Target: queue.Target}][queue.Bucket]
}

func (o *outboxState) loadCounts(r *reader) {
	counts, totalCount := outboxCounts{}, int64(0)
	r.scanPrefix(prefixOutboxCount, func(key, value []byte) bool {
		keyFields, valueFields := codec.NewReader(key[1:]), codec.NewReader(value)
		queue := catalog.OutboxQueue{
			Kind: record.Kind(keyFields.Byte()), Bucket: clustermap.BucketID(keyFields.Uint32()), Target: string(keyFields.Rest()),
		}
		count := valueFields.Varint()
		counts.addCount(queue, count)
		totalCount += count
		r.check(cmp.Or(keyFields.Finish(), valueFields.Finish()))
		return true
	})
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.counts = counts
	o.totalCount.Store(totalCount)
}

// publishChanges follows the commit of a batch. The subscriber learns of a record before the counts include it.
func (o *outboxState) publishChanges(changes *outboxChanges) {
	if len(changes.deltas) == 0 {
		return
	}
	if subscriber := o.subscriber.Load(); subscriber != nil && len(changes.added) > 0 {
		(*subscriber)(changes.added)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, change := range changes.deltas {
		o.counts.addCount(change.queue, change.delta)
		o.totalCount.Add(change.delta)
	}
	clear(changes.added)
	changes.deltas, changes.added = changes.deltas[:0], changes.added[:0]
}

// countOutboxRecord is the part of accountRecord for an outbox record.
func (a *applyContext) countOutboxRecord(key record.Key, previous, value record.Value) {
	if previous.IsLive() == value.IsLive() {
		return
	}
	change := a.outbox.findDelta(key)
	if previous.IsLive() {
		change.delta--
		return
	}
	if change.delta++; a.store.outbox.subscriber.Load() != nil {
		a.outbox.added = append(a.outbox.added, copyOutboxRecord(key, value))
	}
}

// addRecentRecord follows the first write of an outbox record. It skips an imported one, whose value aliases the log entry.
func (a *applyContext) addRecentRecord(key record.Key, value record.Value) {
	if !value.IsLive() || key.Sequence().Epoch != a.state.Slots.GetState(value.Slot()).Epoch {
		return
	}
	if a.outbox.recent == nil || len(a.outbox.recent) == maxRecentRecords {
		a.outbox.recent = map[string]record.Value{}
	}
	a.outbox.recent[string(key)] = value.Clone() // that of an import is recycled
}

// deleteRecentRecord is deleteRecord for a key in outboxChanges.recent. It reports whether key is one.
func (a *applyContext) deleteRecentRecord(key record.Key, slot *catalog.SlotState) bool {
	value, isRecent := a.outbox.recent[string(key)]
	if isRecent = isRecent && key.Sequence().Epoch == slot.Epoch; isRecent {
		a.recordKeyChange(value.Slot(), key)
		a.accountRecord(key, value, record.Value{})
		a.check(a.beginWrite(key).SingleDelete(key, nil))
	}
	return isRecent
}

// findDelta returns a pointer that is valid until the next call. It searches from the end, because an import is in key order.
func (c *outboxChanges) findDelta(key record.Key) *queueDelta {
	target := key.OutboxTarget()
	for index := len(c.deltas) - 1; index >= 0; index-- {
		if queue := &c.deltas[index].queue; queue.Bucket == key.Bucket() && queue.Kind == key.Kind() && queue.Target == string(target) {
			return &c.deltas[index]
		}
	}
	c.deltas = append(c.deltas, queueDelta{queue: catalog.OutboxQueue{Kind: key.Kind(), Bucket: key.Bucket(), Target: string(target)}})
	return &c.deltas[len(c.deltas)-1]
}

func (a *applyContext) writeOutboxCounts() {
	for _, change := range a.outbox.deltas {
		queue := change.queue
		key := append(codec.AppendUint32([]byte{prefixOutboxCount, byte(queue.Kind)}, uint32(queue.Bucket)), queue.Target...)
		if count := a.store.outbox.getCount(queue) + change.delta; count == 0 {
			a.delete(key)
		} else {
			a.set(key, codec.AppendVarint(nil, count))
		}
	}
}

func copyOutboxRecord(key record.Key, value record.Value) catalog.OutboxRecord {
	commitTime, payload := value.DecodeOutbox()
	copied := slices.Concat(key, payload)
	return catalog.OutboxRecord{
		OutboxReference: catalog.OutboxReference{Slot: value.Slot(), Key: record.Key(copied[:len(key):len(key)])},
		CommitTime:      commitTime, Payload: copied[len(key):],
	}
}

// applyFinishOutbox is idempotent. It needs no source: a tombstone covers the record wherever it is.
// It finishes the records of the slots that the set owns even if it returns ErrNotOwner for another.
func applyFinishOutbox(a *applyContext, references []catalog.OutboxReference) (_ []byte, err error) {
	var unread []catalog.OutboxReference
	for _, reference := range references {
		if slot := a.state.Slots.GetState(reference.Slot); slot.Status != catalog.SlotOwned {
			err = fmt.Errorf("%w: slot %d", catalog.ErrNotOwner, reference.Slot)
		} else if !a.deleteRecentRecord(reference.Key, slot) {
			unread = append(unread, reference)
		}
	}
	// The records of a backlog are neighbours, so one iterator finds each with a few steps in place of a search.
	slices.SortStableFunc(unread, func(a, b catalog.OutboxReference) int { return bytes.Compare(a.Key, b.Key) })
	unread = slices.CompactFunc(unread, func(a, b catalog.OutboxReference) bool { return bytes.Equal(a.Key, b.Key) })
	keys, values := make([]record.Key, len(unread)), make(map[string]record.Value, len(unread))
	for index, reference := range unread {
		keys[index] = reference.Key
	}
	a.visitStored(keys, func(key record.Key, value record.Value) bool {
		values[string(key)] = value.Clone()
		return true
	})
	for _, reference := range unread {
		switch key, stored, slot := reference.Key, values[string(reference.Key)], a.state.Slots.GetState(reference.Slot); {
		case stored.IsTombstone():
		case len(slot.Sources) > 0 && key.Sequence().Epoch < slot.Epoch:
			a.putRecord(key, stored, record.NewTombstone(reference.Slot))
		case stored.Exists():
			a.deleteRecord(key, stored)
		}
	}
	return nil, err
}

// serveCheckOutbox replies with one boolean for each reference, which is false if this set has imported or finished the record.
// It needs no barrier: a stale true repeats a delivery, and the source asks again after a false.
func serveCheckOutbox(s *Store, payload []byte) (reply []byte, err error) {
	references, err := catalog.DecodeOutboxReferences(payload)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", catalog.ErrInvalidRequest, err)
	}
	err = s.readView(func(view *reader) error {
		for _, reference := range references {
			slot := view.state.Slots.GetState(reference.Slot)
			reply = codec.AppendBool(reply, slot.Status != catalog.SlotOwned || !slot.IsAtRest() && !view.getStored(reference.Key).Exists())
		}
		return nil
	})
	return reply, err
}

// IsBacklogFull reports whether the writes that would add to queue are refused.
func (s *Store) IsBacklogFull(queue catalog.OutboxQueue, getAvailableBytes func() int64) bool {
	count, current, limit := s.outbox.getCount(queue), s.state.Load().settings, int64(0)
	if queue.Kind == record.KindEvent {
		limit = current.GetBacklogLimit(queue.Target)
	} else if replication := current.GetBucketSummary(queue.Bucket).Replication; replication != nil && queue.Kind == record.KindChange {
		limit = current.GetSiteBacklogLimit(replication)
	} else {
		return false
	}
	return limit > 0 && count >= limit ||
		count >= minLimitedBacklog && s.outbox.totalCount.Load()*reservedOutboxBytes > getAvailableBytes()
}

// SubscribeOutbox passes each outbox record that is written or imported from now on to receive, until cancel is called.
// receive runs on the applying goroutine, so it must not block. It may keep the records, but not their slice.
func (s LocalReader) SubscribeOutbox(receive func([]catalog.OutboxRecord)) (cancel func()) {
	s.store.outbox.subscriber.Store(&receive)
	return func() { s.store.outbox.subscriber.CompareAndSwap(&receive, nil) }
}

// CountOutboxRecords returns the number of locally applied live records in each queue that has any.
func (s LocalReader) CountOutboxRecords() map[catalog.OutboxQueue]int64 {
	s.store.outbox.mutex.Lock()
	defer s.store.outbox.mutex.Unlock()
	counts := map[catalog.OutboxQueue]int64{}
	for target := range s.store.outbox.counts {
		s.store.outbox.counts.copyTarget(counts, target)
	}
	return counts
}

// CountTargetRecords is CountOutboxRecords for the queues of one kind and target. Its cost does not depend on the others.
func (s LocalReader) CountTargetRecords(kind record.Kind, target string) map[catalog.OutboxQueue]int64 {
	s.store.outbox.mutex.Lock()
	defer s.store.outbox.mutex.Unlock()
	counts := map[catalog.OutboxQueue]int64{}
	s.store.outbox.counts.copyTarget(counts, catalog.OutboxQueue{Kind: kind, Target: target})
	return counts
}

// ScanOutbox visits the live records of queue that this replica stores after the key after (nil for all), until visit returns false.
// It skips a corrupt record until that is repaired.
func (s LocalReader) ScanOutbox(queue catalog.OutboxQueue, after record.Key, visit func(catalog.OutboxRecord) bool) error {
	return s.store.readView(func(view *reader) error {
		for partition, proceeds := record.Partition(0), true; partition < record.PartitionCount && proceeds; partition++ {
			lower := record.AppendOutboxPrefix(nil, partition, queue.Kind, queue.Bucket, queue.Target)
			upper := record.GetPrefixEnd(lower)
			if bytes.Compare(after, upper) >= 0 {
				continue
			}
			if bytes.Compare(after, lower) >= 0 {
				lower = record.GetSuccessor(after)
			}
			view.scanStored(lower, upper, func(key record.Key, value record.Value) bool {
				proceeds = !value.IsLive() || !value.IsIntact() || visit(copyOutboxRecord(key, value))
				return proceeds
			})
		}
		return nil
	})
}

// IsSlotOwned reports whether the locally applied state owns slot.
func (s LocalReader) IsSlotOwned(slot clustermap.Slot) bool {
	return s.store.GetSlotState(slot).Status == catalog.SlotOwned
}

package statemachine

import (
	"errors"
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

var testQueue = catalog.OutboxQueue{Kind: record.KindEvent, Bucket: 1, Target: "hook"}

// addNotificationRule makes bucket 1 send its puts to testQueue.
func (s *testStore) addNotificationRule() {
	s.raiseToFormatVersion5()
	current := settingstest.Update(new(settings.Settings).SkipRevisions(1), clustermap.FormatVersion5, func(change *settings.Change) {
		settings.Targets.Put(change, "hook", settings.NewTarget("hook", "http://receiver.invalid"))
		change.PutBucket(clustermap.Bucket{ID: 1, Name: "masters", Versioning: clustermap.VersioningEnabled,
			Notifications: []clustermap.NotificationRule{{ARN: "hook", Events: []string{"s3:ObjectCreated:*"}}}})
	})
	op, payload, err := catalog.EncodeSettings(current, settings.Version{})
	require.NoError(s.t, err)
	require.NoError(s.t, s.applyCommand(op, payload))
}

func (s *testStore) applyCommand(op catalog.Opcode, payload []byte) error {
	entry, err := s.EncodeCommand(op, payload)
	if err != nil {
		return err
	}
	return s.applyAll(entry)[0].err
}

func (s *testStore) listOutbox() (records []catalog.OutboxRecord) {
	require.NoError(s.t, s.GetLocalReader().ScanOutbox(testQueue, nil, func(stored catalog.OutboxRecord) bool {
		records = append(records, stored)
		return true
	}))
	require.EqualValues(s.t, len(records), s.GetLocalReader().CountOutboxRecords()[testQueue])
	s.requireCountersMatchRecords()
	return records
}

func newEventEntry(key string, slot clustermap.Slot) (catalog.WalkEntry, catalog.OutboxReference) {
	identity := record.Identity{Slot: slot, Kind: record.KindEvent, Bucket: 1, Key: key, Sequence: record.Sequence{Epoch: 1, Position: 1}}
	entry := catalog.WalkEntry{Key: identity.EncodeOutboxKey("hook"), Value: record.NewOutboxValue(slot, 1, []byte("payload"))}
	return entry, catalog.OutboxReference{Slot: slot, Key: entry.Key}
}

func TestOutboxSurvivesARestartAndASnapshot(t *testing.T) {
	s := newOwnerStore(t)
	s.addNotificationRule()
	var received []catalog.OutboxRecord
	s.GetLocalReader().SubscribeOutbox(func(records []catalog.OutboxRecord) { received = append(received, records...) })
	s.applyAll(s.encodePut("a/\x00b"), s.encodePut("second"), s.encodePut("third"))
	require.ElementsMatch(t, received, s.listOutbox())
	require.Equal(t, "a/\x00b", received[0].Key.OutboxObjectKey())
	for range 2 {
		require.NoError(t, s.applyCommand(catalog.OpFinishOutbox, received[0].AppendTo(received[0].AppendTo(nil))))
	}
	require.ElementsMatch(t, received[1:], s.restart().listOutbox())

	snapshot, err := s.OpenSnapshot()
	require.NoError(t, err)
	restored := newOwnerStore(t)
	require.NoError(t, restored.Restore(readSnapshot(t, snapshot)))
	require.ElementsMatch(t, received[1:], restored.listOutbox())
}

func TestOutboxFinishLeavesNoValueAndUsuallyNoTombstone(t *testing.T) {
	for _, isRewritten := range []bool{false, true} {
		s := newOwnerStore(t)
		s.addNotificationRule()
		s.applyAll(s.encodePut("key"))
		stored := s.listOutbox()[0]
		if isRewritten { // as the repair of a record does
			a := &s.applier
			a.beginBatch()
			a.set(stored.Key, a.getStored(stored.Key).Bytes())
			require.NoError(t, errors.Join(a.batch.commit(), a.batch.close()))
		}
		require.NoError(t, s.applyCommand(catalog.OpFinishOutbox, stored.AppendTo(nil)))
		require.NoError(t, s.db.Flush())
		require.Empty(t, s.listOutbox())
		tombstoneCount := 0
		require.NoError(t, s.db.ScanInternal(t.Context(), 0, stored.Key, record.GetSuccessor(stored.Key),
			func(*pebble.InternalKey, pebble.LazyValue, pebble.IteratorLevel) error { tombstoneCount++; return nil }, nil, nil, nil, nil))
		require.Equal(t, isRewritten, tombstoneCount > 0)
	}
}

func TestOutboxFinishHidesTheRecordOfASource(t *testing.T) {
	moved, movedReference := newEventEntry("moved", 0)
	late, lateReference := newEventEntry("late", 0)
	_, pendingReference := newEventEntry("pending", 0)
	s := newStoreInRun(t, moved)
	s.raiseToFormatVersion5()
	require.NoError(t, s.applyCommand(catalog.OpFinishOutbox, lateReference.AppendTo(nil)))
	reply, err := s.RunQuery(catalog.OpCheckOutbox, pendingReference.AppendTo(lateReference.AppendTo(movedReference.AppendTo(nil))))
	require.NoError(t, err)
	require.Equal(t, []byte{0, 0, 1}, reply)
	require.NoError(t, s.importEntries(importFence, late))
	require.Len(t, s.listOutbox(), 1)
	require.NoError(t, s.applyCommand(catalog.OpFinishOutbox, movedReference.AppendTo(nil)))
	require.NoError(t, s.importEntries(importFence, moved))
	require.Empty(t, s.listOutbox())
}

func TestOutboxFinishChangesNoSealedSlotAndNoOtherKind(t *testing.T) {
	sealed, sealedReference := newEventEntry("a", 0)
	owned, ownedReference := newEventEntry("b", 1)
	version := newEntry("version", 1, nil)
	s := newStoreInRun(t, version, sealed, owned)
	require.ErrorIs(t, s.applyCommand(catalog.OpFinishOutbox, ownedReference.AppendTo(nil)), catalog.ErrStaleSettings)
	s.raiseToFormatVersion5()
	s.sealSlotZero()
	require.ErrorIs(t, s.applyCommand(catalog.OpFinishOutbox, ownedReference.AppendTo(sealedReference.AppendTo(nil))), catalog.ErrNotOwner)
	require.Equal(t, sealed.Key, s.listOutbox()[0].Key)
	require.Len(t, s.listOutbox(), 1)
	for _, reference := range []catalog.OutboxReference{{Slot: 1, Key: version.Key}, {Slot: record.PartitionSlots, Key: sealed.Key}} {
		require.ErrorIs(t, s.applyCommand(catalog.OpFinishOutbox, reference.AppendTo(nil)), catalog.ErrInvalidRequest)
	}
}

func TestOutboxIsFullBeforeTheCatalog(t *testing.T) {
	s := newOwnerStore(t)
	s.addNotificationRule()
	var puts [][]byte
	for index := range minLimitedBacklog {
		puts = append(puts, s.encodePut(fmt.Sprint(index)))
	}
	checkPut := func(availableBytes int64) error {
		return s.CheckBacklogs(&KeyOperation{Op: catalog.OpPutVersion, Header: *s.newHeader("key", nil)}, func() int64 { return availableBytes })
	}
	s.applyAll(puts[1:]...)
	require.NoError(t, checkPut(1))
	s.applyAll(puts[0])
	require.ErrorIs(t, checkPut(1<<20), catalog.ErrBacklogFull)
	require.NoError(t, checkPut(math.MaxInt64))
}

func FuzzDecodeOutbox(f *testing.F) {
	entry, reference := newEventEntry("key", 1)
	f.Add(reference.AppendTo(nil))
	f.Add(entry.Value.Bytes())
	f.Add((&catalog.Event{Type: clustermap.EventCopy, BucketName: "masters", Size: 1}).AppendTo(nil))
	f.Add((&KeyOperation{Origin: catalog.Origin{EventType: clustermap.EventPost, RequestID: "1"}}).appendTrailer(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		requireRoundTrip(t, data, catalog.DecodeEvent, func(event *catalog.Event) []byte { return event.AppendTo(nil) })
		requireRoundTrip(t, data, catalog.DecodeOutboxReferences, func(references *[]catalog.OutboxReference) (encoded []byte) {
			for _, decoded := range *references {
				_ = decoded.Key.OutboxObjectKey()
				encoded = decoded.AppendTo(encoded)
			}
			return encoded
		})
		requireRoundTrip(t, data, func(trailer []byte) (q KeyOperation, err error) {
			r := codec.NewReader(trailer)
			q.Attempt, q.Origin = readKeyWriteTrailer(r, clustermap.FormatVersion5)
			return q, r.Finish()
		}, func(q *KeyOperation) []byte { return q.appendTrailer(nil) })
		if value, err := record.ParseValue(data); err == nil && value.IsLive() {
			value.DecodeOutbox()
		}
	})
}

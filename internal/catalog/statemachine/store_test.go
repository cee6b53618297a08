package statemachine

import (
	"bytes"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/settings"
)

const testCacheBytes = 192 << 20

// testStore drives a state machine without Raft.
type testStore struct {
	*Store
	t          testing.TB
	fs         *drivetest.FS
	spaceLevel *atomic.Uint32 // a reserve.Level
}

func openTestStore(t testing.TB, fs *drivetest.FS) *testStore {
	require.NoError(t, fs.MkdirAll("db"))
	pebbleFS, directory := fs.GetPebbleFS("db")
	s := openTestDirectory(t, pebbleFS, directory)
	s.fs = fs
	return s
}

func openTestDirectory(t testing.TB, pebbleFS vfs.FS, directory string) *testStore {
	cache := pebble.NewCache(testCacheBytes)
	defer cache.Unref()
	spaceLevel := &atomic.Uint32{}
	getSpace := func() reserve.Space { return reserve.Space{Level: reserve.Level(spaceLevel.Load())} }
	opened, err := Open(1, pebbleFS, directory, Resources{Cache: cache, GetSpace: getSpace}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() {
		if err := opened.Close(); opened.health.Err() == nil {
			require.NoError(t, err)
		}
	})
	return &testStore{Store: opened, t: t, spaceLevel: spaceLevel}
}

// newOwnerStore returns a store that owns every slot and has the versioned bucket 1.
func newOwnerStore(t testing.TB, sources ...clustermap.Source) *testStore {
	return openTestStore(t, drivetest.NewFS()).acquireAllSlots(sources...)
}

func (s *testStore) acquireAllSlots(sources ...clustermap.Source) *testStore {
	t := s.t
	buckets := map[clustermap.BucketID]settings.BucketSummary{1: {Versioning: clustermap.VersioningEnabled}}
	require.NoError(t, s.applyJSON(catalog.OpApplySettings, settings.SetDocument{Revision: 1, Buckets: buckets}).err)
	require.NoError(t, s.applyJSON(catalog.OpAcquire, catalog.AcquireCommand{
		Epoch: 2, Handoffs: []catalog.Handoff{{Slots: catalog.GetAllSlots(), Sources: sources}},
	}).err)
	return s
}

func (s *testStore) applyAll(entries ...[]byte) (results []commandResult) {
	commands := make([]replica.Command, len(entries))
	for i, data := range entries {
		commands[i] = replica.Command{Index: s.GetAppliedIndex() + 1, Data: data, Local: true}
	}
	require.NoError(s.t, s.Apply(commands, s.GetAppliedIndex()+1))
	for _, command := range commands {
		results = append(results, command.Result.(commandResult))
	}
	return results
}

func (s *testStore) applyPayload(op catalog.Opcode, payload []byte) commandResult {
	return s.applyAll(append(EncodeCommandHeader(op, 0), payload...))[0]
}

func (s *testStore) applyJSON(op catalog.Opcode, request any) commandResult {
	payload, err := json.Marshal(request)
	require.NoError(s.t, err)
	return s.applyPayload(op, payload)
}

func (s *testStore) newHeader(key string, payload []byte) *catalog.KeyHeader {
	slot := (&clustermap.Map{}).HashSlot(1, key)
	return &catalog.KeyHeader{
		Target: catalog.Target{Bucket: 1, Key: key}, Slot: slot,
		ID: catalog.RequestID{Nonce: rand.Uint64(), Position: s.position.Load()}, Payload: payload,
	}
}

func (s *testStore) encodePut(key string, location ...record.Range) []byte {
	version := record.Record{Immutable: record.Immutable{Size: record.Location(location).Size()}}
	return appendKeyWrite(nil, catalog.OpPutVersion, 1,
		s.newHeader(key, version.AppendValue(new(catalog.Conditions).AppendTo(nil))), location, &sourceRecords{})
}

func encodeDeletePayload(selector catalog.Selector) []byte {
	return codec.AppendBool(new(catalog.Conditions).AppendTo(selector.AppendTo(nil)), false)
}

func (s *testStore) encodeDelete(key string, position uint64) []byte {
	selector := catalog.Selector{Sequence: record.Sequence{Epoch: 2, Position: position}}
	return appendKeyWrite(nil, catalog.OpDeleteVersion, 1, s.newHeader(key, encodeDeletePayload(selector)), nil,
		&sourceRecords{})
}

func (s *testStore) restart() *testStore {
	_, err := s.flushMemTables()
	require.NoError(s.t, err)
	return openTestStore(s.t, s.fs.CrashClone(nil))
}

// requireCountersMatchRecords recomputes every counter from a scan and returns the record count.
func (s *testStore) requireCountersMatchRecords() (recordCount int) {
	expected, actual := map[clustermap.Slot]catalog.SlotCounters{}, map[clustermap.Slot]catalog.SlotCounters{}
	liveBytes := map[record.ExtentID]int64{}
	require.NoError(s.t, s.GetLocalReader().ScanRecords(catalog.GetAllSlots(), nil,
		func(key record.Key, value record.Value) bool {
			sum := expected[value.Slot()]
			sum.AddCounters(catalog.SlotCounters{VersionCounts: value.VersionCounts(key.Kind()), Records: 1})
			if value.IsTombstone() {
				sum.Tombstones++
			}
			expected[value.Slot()] = sum
			for _, span := range value.Location() {
				liveBytes[span.Extent] += span.Length
			}
			recordCount++
			return true
		}))
	s.counters.visitSlots(catalog.GetAllSlots(), func(slot clustermap.Slot, value catalog.SlotCounters) {
		actual[slot] = value
	})
	require.Equal(s.t, expected, actual)
	page, err := s.listExtents(catalog.ListExtentsQuery{Limit: 100})
	require.NoError(s.t, err)
	for _, descriptor := range page.Extents {
		require.Equal(s.t, liveBytes[descriptor.ID], descriptor.LiveBytes)
	}
	return recordCount
}

func TestCountersSurviveRestartsAndCheckpoints(t *testing.T) {
	s := newOwnerStore(t)
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	for round := range int64(8) {
		var puts, deletes [][]byte
		for i := range int64(200) {
			key := fmt.Sprint(round, "/", i)
			puts = append(puts, s.encodePut(key, record.Range{
				Extent: record.ExtentID(1 + round%2), Offset: 1000*round + i, Length: 1,
			}))
			deletes = append(deletes, s.encodeDelete(key, s.position.Load()+uint64(i)+1))
		}
		s.applyAll(puts...)
		if round%3 == 1 {
			s.applier.journalBytes = counterJournalBytes
		}
		s.applyAll(deletes[:50]...)
		if round%2 == 0 {
			s = s.restart()
		}
		require.EqualValues(t, 150*(round+1), s.requireCountersMatchRecords())
	}
}

func TestRestoreReplacesStateOnlyWithIntactSnapshot(t *testing.T) {
	source, target := newOwnerStore(t), newOwnerStore(t)
	source.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	for i := range int64(100) {
		source.applyAll(source.encodePut(fmt.Sprint(i), record.Range{Extent: 1, Offset: i, Length: 1}))
	}
	target.applyAll(target.encodePut("stale"))
	snapshot, err := source.OpenSnapshot()
	require.NoError(t, err)
	snapshotIndex := source.GetAppliedIndex()
	source.applyAll(source.encodePut("later"))
	var stream bytes.Buffer
	_, err = snapshot.WriteTo(&stream)
	require.NoError(t, err)
	require.NoError(t, snapshot.Close())

	corrupted := bytes.Clone(stream.Bytes())
	corrupted[100] ^= 1
	require.ErrorContains(t, target.Restore(bytes.NewReader(corrupted)), "checksum")
	require.Error(t, target.Restore(bytes.NewReader(stream.Bytes()[:stream.Len()-chunkHeaderBytes])))
	require.Equal(t, 1, target.requireCountersMatchRecords())

	require.NoError(t, target.Restore(&stream))
	for _, restored := range []*testStore{target, openTestStore(t, target.fs.CrashClone(nil))} {
		require.Equal(t, snapshotIndex, restored.GetAppliedIndex())
		require.Equal(t, 100, restored.requireCountersMatchRecords())
	}
}

func TestExtentTableGuardsLocations(t *testing.T) {
	s := newOwnerStore(t)
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	s.applyJSON(catalog.OpOpenExtent, extent.Layout{})
	first, second := record.Range{Extent: 1, Length: 10}, record.Range{Extent: 2, Length: 10}
	require.NoError(t, s.applyAll(s.encodePut("key", first))[0].err)
	identity := record.Identity{Slot: s.newHeader("key", nil).Slot, Kind: record.KindVersion, Bucket: 1, Key: "key"}
	identity.Sequence = record.Sequence{Epoch: 2, Position: s.position.Load()}

	require.ErrorIs(t, s.applyJSON(catalog.OpCloseExtent, catalog.CloseExtentCommand{ID: 1, Length: 9}).err,
		catalog.ErrInvalidRequest)
	require.NoError(t, s.applyJSON(catalog.OpCloseExtent, catalog.CloseExtentCommand{
		ID: 1, Length: extent.CloseAtReferencedLength,
	}).err)
	require.ErrorIs(t, s.applyAll(s.encodePut("late", record.Range{Extent: 1, Offset: 10, Length: 1}))[0].err,
		catalog.ErrInvalidLocation)
	require.JSONEq(t, "null", string(s.applyJSON(catalog.OpDropExtents, []int{1, 2, 3}).reply))

	relocation := record.AppendLocation(record.AppendLocation(codec.AppendBytes(nil, identity.AppendKey(nil)),
		record.Location{first}), record.Location{second})
	require.Equal(t, []byte{1, 0}, s.applyPayload(catalog.OpRelocate, bytes.Repeat(relocation, 2)).reply)
	require.JSONEq(t, "[1]", string(s.applyJSON(catalog.OpDropExtents, []int{1, 2, 3}).reply))
	s = s.restart()
	require.ErrorIs(t, s.applyAll(s.encodePut("late", first))[0].err, catalog.ErrInvalidLocation)

	s.applyAll(s.encodeDelete("key", identity.Sequence.Position))
	require.Equal(t, []byte{0}, s.applyPayload(catalog.OpRelocate, relocation).reply)
	require.Zero(t, s.requireCountersMatchRecords())
}

func TestCancelledRequestIsRejectedAfterRestart(t *testing.T) {
	s := newOwnerStore(t)
	applied, delayed := s.newHeader("key", encodeDeletePayload(catalog.Selector{})), s.newHeader("key",
		encodeDeletePayload(catalog.Selector{}))
	expected := s.applyAll(appendKeyWrite(nil, catalog.OpDeleteVersion, 1, applied, nil, &sourceRecords{}))[0].reply
	s.applyPayload(catalog.OpCancelRequest, delayed.ID.AppendTo(nil))
	s = s.restart()
	require.ErrorIs(t, s.applyAll(appendKeyWrite(nil, catalog.OpDeleteVersion, 1, delayed, nil,
		&sourceRecords{}))[0].err, catalog.ErrRequestExpired)

	reply, found, err := s.findResult(applied.ID)
	require.NoError(t, err)
	require.True(t, found)
	require.Equal(t, expected, reply)
	_, found, err = s.findResult(delayed.ID)
	require.NoError(t, err)
	require.False(t, found)
}

func TestTombstonesStayUntilSlotHasNoSources(t *testing.T) {
	s := newOwnerStore(t, clustermap.Source{Set: 2, SealEpoch: 2})
	const tombstoneCount = purgeBatchSize + 10
	for i := range tombstoneCount {
		old := record.Sequence{Epoch: 1, Position: 1}
		header := s.newHeader(fmt.Sprint(i), encodeDeletePayload(catalog.Selector{Sequence: old}))
		version := record.Record{
			Identity: record.Identity{
				Slot: header.Slot, Kind: record.KindVersion, Bucket: 1, Key: header.Key, Sequence: old,
			},
		}
		key := version.AppendKey(nil)
		page := sourcePage{
			lower: key, upper: record.GetSuccessor(key), entries: []sourceEntry{{2, key, version.Encode()}},
		}
		stale := s.applyAll(appendKeyWrite(nil, catalog.OpDeleteVersion, 1, header, nil, &sourceRecords{
			epoch: 1, sourceCount: 1, pages: []sourcePage{page},
		}))
		require.ErrorAs(t, stale[0].err, new(*missingSourceError))
		s.applyAll(appendKeyWrite(nil, catalog.OpDeleteVersion, 1, header, nil, &sourceRecords{
			epoch: 2, sourceCount: 1, pages: []sourcePage{page},
		}))
	}
	s.applyJSON(catalog.OpPurgeTombstones, catalog.GetAllSlots())
	require.Equal(t, tombstoneCount, s.requireCountersMatchRecords())

	s.applyJSON(catalog.OpAcquire, catalog.AcquireCommand{
		Epoch: 3, Handoffs: []catalog.Handoff{{Slots: catalog.GetAllSlots()}},
	})
	require.JSONEq(t, "true", string(s.applyJSON(catalog.OpPurgeTombstones, catalog.GetAllSlots()).reply))
	require.JSONEq(t, "false", string(s.applyJSON(catalog.OpPurgeTombstones, catalog.GetAllSlots()).reply))
	require.Zero(t, s.requireCountersMatchRecords())
}

func TestLatestVersionSearchSkipsBoundedNumberOfRecords(t *testing.T) {
	s := newOwnerStore(t)
	var puts [][]byte
	for range 3000 {
		puts = append(puts, s.encodePut("key"))
	}
	s.applyAll(puts...)
	var deletedRanges deletedRangeList
	for position := s.position.Load(); position > 10; position-- {
		s.applyAll(s.encodeDelete("key", position))
		header := s.newHeader("key", nil)
		k := keyContext{Target: header.Target, slot: header.Slot, deletedRanges: deletedRanges}
		require.NoError(t, s.readView(func(view *reader) error {
			require.NoError(t, k.bind(view, header, getOperation(catalog.OpGetVersion), s.position.Load()+1,
				&sourceRecords{}))
			latest, err := k.findLatestVersion()
			require.Equal(t, position-1, latest.key.Sequence().Position)
			return err
		}))
		require.LessOrEqual(t, k.skippedCount, 2*minDeletedRangeRecords)
		deletedRanges = k.deletedRanges
	}
	require.Len(t, deletedRanges, 1)
}

func TestDiskErrorFailsOnlyTheStore(t *testing.T) {
	s := newOwnerStore(t)
	s.fs.FailOperations()
	_, err := s.Flush()
	require.Error(t, err)
	require.Error(t, s.Apply(nil, 9))
	require.ErrorIs(t, s.readView(func(*reader) error { return nil }), catalog.ErrNoReplica)
}

func FuzzApplyKeyWrite(f *testing.F) {
	s := newOwnerStore(f, clustermap.Source{Set: 2, SealEpoch: 2})
	f.Add(byte(0), s.encodePut("key")[2:])
	f.Add(byte(1), s.encodeDelete("key", 3)[2:])
	carried := &sourceRecords{
		epoch: 2, sourceCount: 1, hasReadNull: true, pages: []sourcePage{{lower: []byte{0}, upper: []byte{64}}},
		deletedRanges: deletedRangeList{{}},
	}
	f.Add(byte(1), appendKeyWrite(nil, catalog.OpDeleteVersion, 1,
		s.newHeader("key", encodeDeletePayload(catalog.Selector{Null: true})), nil, carried)[2:])
	f.Fuzz(func(t *testing.T, op byte, payload []byte) {
		s := newOwnerStore(t, clustermap.Source{Set: 2, SealEpoch: 2})
		data := append(EncodeCommandHeader(catalog.OpPutVersion+catalog.Opcode(op%3), 0), payload...)
		// An entry stops the replica only if the leader would not have encoded it. A prefetched
		// value is stored data, so a malformed one fails the store.
		r := codec.NewReader(payload)
		_, header, _, carried := r.Uint64(), catalog.ReadKeyHeader(r), record.ReadLocation(r), readSourceRecords(r)
		isValid := r.Finish() == nil && s.checkPayload(catalog.Opcode(data[1]), header.Payload) == nil
		err := s.Apply([]replica.Command{{Data: data}}, s.GetAppliedIndex()+1)
		if isValid && len(carried.prefetch.pairs) == 0 {
			require.NoError(t, err)
		}
	})
}

func TestPrefetchedRecordIsIgnoredAfterAWrite(t *testing.T) {
	s := newOwnerStore(t)
	s.applyAll(s.encodePut("key"))
	sequence := record.Sequence{Epoch: 2, Position: s.position.Load()}
	header := s.newHeader("key", encodeDeletePayload(catalog.Selector{Sequence: sequence}))
	carried := &sourceRecords{prefetch: prefetch{position: s.position.Load()}}
	require.NoError(t, s.readView(func(view *reader) error {
		view.prefetch = &carried.prefetch
		view.get((&keyContext{Target: header.Target, slot: header.Slot}).encodeKey(record.KindVersion, sequence))
		return nil
	}))
	entry := appendKeyWrite(nil, catalog.OpDeleteVersion, 1, header, nil, carried)
	var deleted []record.Sequence
	for _, applied := range append(s.applyAll(entry, entry), s.restart().applyAll(entry)...) {
		result, err := catalog.DecodeWriteResult(applied.reply, applied.err)
		require.NoError(t, err)
		deleted = append(deleted, result.Sequence)
	}
	require.Equal(t, []record.Sequence{sequence, {}, {}}, deleted)
	require.Zero(t, s.requireCountersMatchRecords())
}

func TestFlushReportsOnlyDurableProgress(t *testing.T) {
	s := newOwnerStore(t)
	flushedIndex, err := s.flushMemTables()
	require.NoError(t, err)
	s.applyAll(s.encodePut("key"))
	for _, expected := range []uint64{flushedIndex, flushedIndex + 1} {
		index, err := s.Flush()
		require.NoError(t, err)
		require.Equal(t, expected, index)
		require.Equal(t, expected, openTestStore(t, s.fs.CrashClone(nil)).GetAppliedIndex())
	}
}

func TestReadErrorSurvivesALaterSeek(t *testing.T) {
	s := newOwnerStore(t)
	s.applyAll(s.encodePut("key"), s.encodePut("key"))
	var keys []record.Key
	require.NoError(t, s.GetLocalReader().ScanRecords(catalog.GetAllSlots(), nil,
		func(key record.Key, _ record.Value) bool {
			keys = append(keys, bytes.Clone(key))
			return true
		}))
	s = s.restart()
	view, err := s.openView()
	require.NoError(t, err)
	s.options.Cache.Reserve(testCacheBytes)() // evicts every block
	s.fs.SetFaultHook(func(drivetest.Operation, string) error {
		s.fs.SetFaultHook(nil)
		return syscall.EIO
	})
	view.visitStored(keys, func(record.Key, record.Value) bool { return true })
	readErr := view.err // Apply returns results unless this is set
	require.Error(t, view.close())
	require.ErrorIs(t, readErr, syscall.EIO)
}

func TestTierCountsFollowVersionsAndPendingDeletes(t *testing.T) {
	s := newOwnerStore(t)
	var puts [][]byte
	for _, tier := range []string{"COLD", "WARM", "COLD"} {
		version := record.Record{
			Mutable: record.Mutable{
				Tags: []clustermap.Pair{{Name: "name"}}, Remote: record.Remote{Tier: tier, Object: "object"},
			},
		}
		puts = append(puts, appendKeyWrite(nil, catalog.OpPutVersion, 1,
			s.newHeader("key", version.AppendValue(new(catalog.Conditions).AppendTo(nil))), nil, &sourceRecords{}))
	}
	s.applyAll(puts...)
	s.applyAll(s.encodeDelete("key", s.position.Load()))
	require.NoError(t, s.restart().readView(func(view *reader) error {
		require.Equal(t, []int64{2, 1, 0},
			[]int64{view.getTierCount("COLD"), view.getTierCount("WARM"), view.getTierCount("OTHER")})
		return nil
	}))
}

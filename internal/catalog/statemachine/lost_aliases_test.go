package statemachine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// aliasStore owns a bucket with external IDs. testSource is the source of its slots, and has sourceEntries.
type aliasStore struct {
	*testStore
	current       *settings.Settings
	slot          clustermap.Slot // of "key"
	sourceEntries []catalog.WalkEntry
}

func newAliasStore(t *testing.T) *aliasStore {
	s := &aliasStore{testStore: newStoreAtFormat5(t), current: new(settings.Settings).SkipRevisions(1)}
	s.slot = s.newHeader("key", nil).Slot
	s.changeSettings(func(change *settings.Change) {
		change.PutBucket(clustermap.Bucket{ID: 1, Name: "masters", Versioning: clustermap.VersioningEnabled, Mirror: &clustermap.Mirror{}})
	})
	return s
}

func (s *aliasStore) changeSettings(update func(*settings.Change)) {
	s.current = settingstest.Update(s.current, clustermap.FormatVersion5, update)
	require.NoError(s.t, s.applySettings(s.current, settings.Version{}))
}

func (s *aliasStore) recordLoss(set clustermap.SetID) {
	s.changeSettings(func(change *settings.Change) { change.Epoch = 2; change.MarkTombstonesLost(set, 0) })
}

// importVersion imports a version without its alias, and returns the tombstone of that.
func (s *aliasStore) importVersion(id string, position uint64) (aliasTombstone catalog.WalkEntry) {
	version := newEntry("key", s.slot, func(r *record.Record) {
		r.Sequence, r.External = record.Sequence{Epoch: 1, Position: position}, record.External{Pass: record.NativePass, ID: id}
	})
	s.importEntry(version)
	return catalog.WalkEntry{Key: encodeAliasKey(version.Key, version.Value), Value: record.NewTombstone(s.slot)}
}

func (s *aliasStore) importEntry(entry catalog.WalkEntry) {
	fence := changeFence(importFence, func(f *catalog.Fence) { f.Slots = clustermap.SlotRange{First: s.slot, Last: s.slot} })
	require.NoError(s.t, s.importEntries(fence, entry))
}

func (s *aliasStore) readVersion(id string) error {
	q := &KeyOperation{Op: catalog.OpGetVersion, Header: *s.newHeader("key", append(catalog.Selector{ExternalID: id}.AppendTo(nil), 0))}
	page := sourcePage{lower: []byte{0}, upper: []byte{record.PartitionCount}}
	for _, entry := range s.sourceEntries {
		page.entries = append(page.entries, sourceEntry{testSource.Set, entry.Key, entry.Value})
	}
	q.sourceRecords = sourceRecords{epoch: 2, sourceCount: 1, pages: []sourcePage{page}}
	outcome, err := s.Evaluate(q, 1, true)
	require.Nil(s.t, outcome.Missing)
	return err
}

// restoreAliases does the leader's work, and returns the number of missing aliases.
func (s *aliasStore) restoreAliases() int {
	loss, isFound := s.GetLocalReader().FindUncheckedLoss()
	require.True(s.t, isFound)
	missing, resume, err := s.GetLocalReader().ListMissingAliases(nil)
	require.NoError(s.t, err)
	require.Nil(s.t, resume)
	for range 2 { // it may be repeated
		require.NoError(s.t, s.applyCurrentJSON(catalog.OpRestoreAliases, catalog.RestoreAliasesCommand{Aliases: missing, CheckedAfter: loss}))
	}
	return len(missing)
}

func TestNoIDIsAbsentUntilTheAliasesAreRestored(t *testing.T) {
	s := newAliasStore(t)
	alias := s.importVersion("a", 1)
	readAsSource := func() error {
		request := sourceRequest{SourceQuery: *newRecordQuery(alias.Key), slot: s.slot}
		_, err := serveReadSource(s.Store, request.encode())
		return err
	}
	s.recordLoss(abandonedSet)
	require.ErrorIs(t, s.readVersion("a"), catalog.ErrUnavailable)
	require.ErrorIs(t, readAsSource(), catalog.ErrReplicaBehind)
	require.Equal(t, 1, s.restoreAliases())
	s.testStore = s.restart()
	require.NoError(t, s.readVersion("a"))
	require.NoError(t, readAsSource())
	require.ErrorIs(t, s.readVersion("b"), catalog.ErrNoSuchVersion)

	s.importVersion("b", 2)
	require.NoError(t, s.readVersion("b"))
	for _, lose := range []func(){s.fenceAbandonedSet, func() { s.recordLoss(abandonedSet + 1) }} {
		lose()
		require.ErrorIs(t, s.readVersion("c"), catalog.ErrUnavailable)
		require.Zero(t, s.restoreAliases())
	}
	require.Equal(t, 4, s.requireCountersMatchRecords())
	require.ErrorIs(t, s.applyCurrentJSON(catalog.OpRestoreAliases, catalog.RestoreAliasesCommand{Aliases: []record.Key{{1}}}), catalog.ErrInvalidRequest)
}

func TestAliasScanResumesOnlyAfterTheSameLoss(t *testing.T) {
	s := newAliasStore(t)
	getCursor := func() record.Key {
		loss, _ := s.GetLocalReader().FindUncheckedLoss()
		return s.GetLocalReader().GetAliasScanCursor(loss)
	}
	saveCursor := func() {
		loss, _ := s.GetLocalReader().FindUncheckedLoss()
		progress := &catalog.AliasScanProgress{Loss: loss, LastKey: record.Key{1}}
		require.NoError(t, s.applyCurrentJSON(catalog.OpRestoreAliases, catalog.RestoreAliasesCommand{Progress: progress}))
	}
	s.recordLoss(abandonedSet)
	saveCursor()
	s.testStore = s.restart()
	require.Equal(t, record.Key{1}, getCursor())
	require.ErrorIs(t, s.readVersion("a"), catalog.ErrUnavailable)

	s.recordLoss(abandonedSet + 1)
	require.Nil(t, getCursor())
	saveCursor()
	s.restoreAliases()
	require.Nil(t, getCursor())
}

// The lost set had the version's tombstone, and that of its alias had not reached it.
func TestVersionThatReturnsIsFoundThroughItsDeletedAlias(t *testing.T) {
	s := newAliasStore(t)
	s.recordLoss(abandonedSet)
	s.restoreAliases()
	tombstone := s.importVersion("a", 1)
	s.importEntry(tombstone)
	require.NoError(t, s.readVersion("a"))

	require.NoError(t, s.applyCurrentJSON(catalog.OpDropSource, changeFence(importFence, func(f *catalog.Fence) { f.Slots = clustermap.SlotRange{First: s.slot, Last: s.slot} })))
	require.NoError(t, s.readVersion("a"))
	require.NoError(t, s.applyCurrentJSON(catalog.OpPurgeTombstones, clustermap.SlotRange{First: s.slot, Last: s.slot}))
	require.Zero(t, s.GetLocalReader().CountTombstones(catalog.GetAllSlots()))
	require.NoError(t, s.readVersion("a"))
	require.Equal(t, 2, s.requireCountersMatchRecords())
}

func TestVersionThatReturnsIsFoundThroughASourcesDeletedAlias(t *testing.T) {
	s := newAliasStore(t)
	s.sourceEntries = []catalog.WalkEntry{s.importVersion("a", 1)}
	s.recordLoss(abandonedSet)
	require.NoError(t, s.readVersion("a"))
}

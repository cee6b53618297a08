package catalogserver_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

func (f *fixture) putMarker(key string) catalog.Selector {
	return catalog.Selector{Sequence: f.deleteVersion(key, catalog.Selector{}).Sequence}
}

func (f *fixture) putTieredVersion(key, remoteObject string) catalog.Selector {
	result, err := f.client.PutVersion(f.t.Context(), &catalog.PutRequest{
		Target: newTarget(key), Immutable: record.Immutable{Size: 1},
		Mutable: record.Mutable{Remote: record.Remote{Tier: "COLD", Object: remoteObject}},
	})
	require.NoError(f.t, err)
	return catalog.Selector{Sequence: result.Sequence}
}

func (f *fixture) listPendingDeletes(set clustermap.SetID) (remoteObjects []string) {
	_, err := f.WaitForLeader(set).Set.ScanTasks(nil, func(task *catalog.Task) bool {
		require.Equal(f.t, record.KindPendingDelete, task.Kind)
		remoteObjects = append(remoteObjects, task.Remote.Object)
		return true
	})
	require.NoError(f.t, err)
	return remoteObjects
}

// replayUnreadDelete puts an entry of the release with format version 3 into the owner's log.
func (f *fixture) replayUnreadDelete(target catalog.Target, version catalog.Selector) (statemachine.KeyOutcome, error) {
	slot, owner := f.client.GetOwner(target.Bucket, target.Key)
	leader := f.WaitForLeader(owner).Set
	return leader.ProposeKeyWrite(&statemachine.KeyOperation{Op: catalog.OpDeleteByID, Header: catalog.KeyHeader{
		Target: target, Slot: slot, SettingsRevision: f.View.GetSettings().Revision,
		ID:      catalog.RequestID{Nonce: rand.Uint64(), Position: leader.GetSummary().Position},
		Payload: codec.AppendBool(record.AppendSequence(nil, version.Sequence), false),
	}})
}

func (f *fixture) deleteUnread(key string, version catalog.Selector) {
	outcome, err := f.replayUnreadDelete(newTarget(key), version)
	require.NoError(f.t, err)
	require.Nil(f.t, outcome.Missing)
	_, err = f.getVersion(key, version)
	require.ErrorIs(f.t, err, catalog.ErrNoSuchVersion)
}

func startDelete(
	send func(catalog.Target, catalog.Selector) (catalog.WriteResult, error), key string, version catalog.Selector,
) func() (catalog.WriteResult, error) {
	var result catalog.WriteResult
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = send(newTarget(key), version)
		done <- err
	}()
	return func() (catalog.WriteResult, error) {
		err := <-done
		return result, err
	}
}

func TestUnreadDeleteIsNotUsedWhereTheRecordCanRefuse(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		const lockedBucket, appendKey = testBucket + 1, "append"
		f.UpdateSettings(func(change *settings.Change) {
			change.PutBucket(clustermap.Bucket{
				Name: "locked", ID: lockedBucket, Versioning: clustermap.VersioningEnabled, ObjectLock: clustermap.ObjectLock{Enabled: true},
			})
			change.PutKey(clustermap.AccessKey{ID: appendKey, Permission: clustermap.PermissionAppend})
		})
		held := &catalog.PutRequest{Target: catalog.Target{Bucket: lockedBucket, Key: "key"}, Mutable: record.Mutable{LegalHold: true}}
		result, err := f.client.PutVersion(t.Context(), held)
		require.NoError(t, err)
		version := f.putVersion("key", "")
		f.startDecommission()
		for target, selector := range map[catalog.Target]catalog.Selector{
			held.Target: {Sequence: result.Sequence}, {Bucket: testBucket, Key: "key", AccessKey: appendKey}: version,
		} {
			outcome, err := f.replayUnreadDelete(target, selector)
			require.NoError(t, err)
			require.NotNil(t, outcome.Missing, "the entry must ask for the source's record")
		}
		f.requireBody("key", version, "")
	})
}

func TestUnreadDeleteLeavesTheRemoteDeletesToTheWalk(t *testing.T) {
	for name, removeRecords := range map[string]func(*fixture){
		"by an import": func(f *fixture) { f.moveKey("key") },
		"by receipts alone": func(f *fixture) {
			fence, entries := f.listWalkEntries("key")
			receipts, err := f.client.ReadReceipts(f.t.Context(), fence, entries)
			require.NoError(f.t, err)
			require.NoError(f.t, f.client.Remove(f.t.Context(), fence, entries, receipts))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, 2, func(t *testing.T, f *fixture) {
				first, second := f.putTieredVersion("key", "first"), f.putTieredVersion("key", "second")
				f.putTieredVersion("key", "live")
				f.startDecommission()
				f.deleteUnread("key", first)
				f.deleteUnread("key", second)
				require.Empty(t, f.listPendingDeletes(2))
				removeRecords(f)
				require.ElementsMatch(t, []string{"first", "second"}, f.listPendingDeletes(2))
			})
		})
	}
}

func TestUnreadDeleteQueuesItsRemoteDeleteAfterAReversal(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		version := f.putTieredVersion("key", "object")
		f.startDecommission()
		f.deleteUnread("key", version)
		f.HandOff(catalogtest.GetAllSlots(), 1)
		fence, entries := f.listWalkEntries("key")
		fence.Source = clustermap.Source{Set: 2, SealEpoch: f.View.GetMap().Epoch}
		entries[0].Value = record.NewTombstone(fence.Slots.First)
		_, err := f.client.Import(t.Context(), fence, entries)
		require.NoError(t, err)
		require.Equal(t, []string{"object"}, f.listPendingDeletes(1))
	})
}

package catalogserver_test

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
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

// callOwner sends a key operation on version as a gateway of the release with format version 3 does.
// If the reply is lost, it asks the owner's next leader for the outcome.
func (f *fixture) callOwner(op catalog.Opcode, target catalog.Target, version catalog.Selector, payload []byte) (catalog.DeleteReply, error) {
	slot, owner := f.client.GetOwner(target.Bucket, target.Key)
	id := catalog.RequestID{Nonce: rand.Uint64(), Position: f.WaitForLeader(owner).Set.GetPosition()}
	header := catalog.KeyHeader{Target: target, Slot: slot, SettingsRevision: f.View.GetSettings().Revision, ID: id, Payload: payload}
	request := codec.AppendUvarint(header.AppendTo(catalog.AppendRequestHeader(nil, op, owner)), version.Sequence.Epoch)
	leader := f.WaitForLeader(owner).ID
	reply, err := f.Gateway.Transport.Call(f.t.Context(), leader, rpc.ClassInteractive, catalog.MethodKeyOperation, record.AppendLocation(request, nil))
	if errors.Is(err, rpc.ErrConnectionLost) {
		return f.resolveLostReply(owner, header.ID)
	}
	const positionBytes = 8
	return catalog.DecodeDeleteReply(reply[:max(0, len(reply)-positionBytes)], err)
}

func (f *fixture) resolveLostReply(owner clustermap.SetID, id catalog.RequestID) (catalog.DeleteReply, error) {
	reply, err := f.Gateway.Transport.Call(f.t.Context(), f.WaitForLeader(owner).ID, rpc.ClassInteractive, catalog.MethodSetOperation,
		catalog.AppendRequestHeader(nil, catalog.OpResolveRequest, owner), id.AppendTo(nil))
	r := codec.NewReader(reply)
	if err == nil && !r.Bool() {
		err = catalog.ErrRequestExpired
	}
	return catalog.DecodeDeleteReply(r.Rest(), err)
}

// sendUnreadDelete sends the requests of a gateway of the release with format version 3.
func (f *fixture) sendUnreadDelete(target catalog.Target, version catalog.Selector) (catalog.WriteResult, error) {
	sequence := record.AppendSequence(nil, version.Sequence)
	reply, err := f.callOwner(catalog.OpDeleteByID, target, version, codec.AppendBool(sequence, false))
	if err == nil && reply.IsUnread() {
		target.AccessKey = ""
		reply, err = f.callOwner(catalog.OpDescribeDeleted, target, version, reply.AppendTo(sequence))
	}
	return reply.WriteResult, err
}

func (f *fixture) deleteUnread(key string, version catalog.Selector) catalog.WriteResult {
	result, err := f.sendUnreadDelete(newTarget(key), version)
	require.NoError(f.t, err)
	return result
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

func TestUnreadDeleteTakesNoFurtherRoundTripInAMove(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		atRest, absent := f.putVersion("at rest", ""), f.putVersion("absent", "")
		versions := map[string]catalog.Selector{
			"version": f.putVersion("version", ""), "tiered": f.putTieredVersion("tiered", "object"),
			"marker": f.putMarker("marker"), "moved marker": f.putMarker("moved marker"), "absent": absent,
		}
		f.deleteVersion("absent", absent)
		f.openConnections()
		require.Equal(t, 2, f.measureCost(func() { f.deleteVersion("at rest", atRest) }).roundTrips)
		f.startDecommission()
		f.moveKey("moved marker")
		f.putMarker("other") // the gateway learns the position of set 2
		for key, version := range versions {
			var result catalog.WriteResult
			require.Equal(t, 2, f.measureCost(func() { result = f.deleteUnread(key, version) }).roundTrips, key)
			require.Equal(t, key == "marker" || key == "moved marker", result.Marker, key)
			require.Equal(t, key == "absent", result.Sequence.IsZero(), key)
			_, err := f.getVersion(key, version)
			require.ErrorIs(t, err, catalog.ErrNoSuchVersion, key)

			cost := f.measureCost(func() { require.Zero(t, f.deleteUnread(key, version).Sequence, key) })
			require.Empty(t, cost.addresses[catalog.OpReadSource], key)
		}
	})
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
		_, err = f.sendUnreadDelete(held.Target, catalog.Selector{Sequence: result.Sequence})
		require.ErrorIs(t, err, catalog.ErrObjectLocked)
		_, err = f.sendUnreadDelete(catalog.Target{Bucket: testBucket, Key: "key", AccessKey: appendKey}, version)
		require.ErrorIs(t, err, catalog.ErrAppendOnly)
		f.requireBody("key", version, "")
	})
}

func TestUnreadDeleteDescribesItsMarkerAfterALostReply(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		marker := f.putMarker("key")
		f.startDecommission()
		f.putMarker("other")
		leader := f.WaitForLeader(2).ID
		f.delayRequestsToSource(leader, time.Second)
		awaitResult := startDelete(f.sendUnreadDelete, "key", marker)
		time.Sleep(100 * time.Millisecond)
		require.EqualValues(t, 1, f.WaitForLeader(2).Set.CountTombstones(catalogtest.GetAllSlots()))
		f.Network.Pause(rpctest.GetAddress(leader))
		result, err := awaitResult()
		require.NotEqual(t, leader, f.WaitForLeader(2).ID)
		require.NoError(t, err)
		require.True(t, result.Marker)
	})
}

func TestUnreadDeleteIsUnknownOnlyIfTheWalkHasOvertakenItsRead(t *testing.T) {
	for movedKey, expectedErr := range map[string]error{"key": catalog.ErrOutcomeUnknown, "other": nil} {
		runWithFixture(t, 2, func(t *testing.T, f *fixture) {
			marker := f.putMarker("key")
			f.putMarker("other")
			f.startDecommission()
			f.putMarker("third")
			f.delayRequestsToSource(f.WaitForLeader(2).ID, 200*time.Millisecond)
			awaitResult := startDelete(f.sendUnreadDelete, "key", marker)
			time.Sleep(5 * roundTrip)
			f.moveKey(movedKey)
			result, err := awaitResult()
			require.ErrorIs(t, err, expectedErr)
			require.Equal(t, err == nil, result.Marker)
		})
	}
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

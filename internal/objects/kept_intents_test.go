package objects_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

// uploadWithIntent stores a version of "key", and takes its transition up to the commit. The intent is due in a minute.
func (c *testCluster) uploadWithIntent() *catalog.Transition {
	c.bucket.Lifecycle = []clustermap.LifecycleRule{
		{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName, Days: 30}}},
	}
	c.PutBucket(c.bucket)
	c.putObject("key", []byte("body"))
	transition := &catalog.Transition{Intent: catalog.Task{
		Target: newTarget("key"), Version: c.getVersion("key", catalog.Selector{}).Sequence,
		Remote: record.Remote{Tier: tierName, Object: "object"}, DueTime: time.Now().Add(time.Minute).UnixNano(),
	}}
	require.NoError(c.t, c.BeginTransition(c.t.Context(), transition, catalog.Guard{SettingsRevision: c.View.GetSettings().Revision}))
	c.remote.SetObjects(map[string][]byte{c.View.GetSettings().GetTier(tierName).Prefix + "object": []byte("body")})
	return transition
}

// revealLostEntries makes set find the shards of an extent that its log has not opened.
// It then confirms the loss, as a control leader would, so that no deletion hold keeps a remote object.
func (c *testCluster) revealLostEntries(set clustermap.SetID) {
	for _, member := range c.View.GetMap().GetSet(set).Members {
		const unassignedID = 1000
		require.NoError(c.t, drive.WriteFile(c.Nodes[member.Node].FS, format.GetShardPath(unassignedID), 1, nil))
	}
	require.NoError(c.t, c.WaitForLeader(set).Set.Group().Resign(c.t.Context()))
	time.Sleep(10 * time.Second)
	loss := c.WaitForLeader(set).Set.GetSummary().UnheldLoss
	require.NotNil(c.t, loss)
	require.NoError(c.t, c.Gateway.Client.ConfirmHold(c.t.Context(), set, catalog.ConfirmHoldCommand{Position: loss.Position}))
}

// requireRemoteObjectUntilRelease requires that the only remote object is deleted when set releases its kept extents.
func (c *testCluster) requireRemoteObjectUntilRelease(set clustermap.SetID) {
	time.Sleep(5 * time.Minute)
	require.Len(c.t, c.remote.GetObjects(), 1)
	require.NoError(c.t, c.WaitForLeader(set).Set.ReleaseRetainedExtents(c.t.Context()))
	time.Sleep(5 * time.Minute)
	require.Empty(c.t, c.remote.GetObjects())
}

// The lost entries may have committed the transition, and dropped the local body.
func TestSetThatLostEntriesKeepsTheRemoteObjectOfAnIntent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.uploadWithIntent()
		c.revealLostEntries(1)
		c.requireRemoteObjectUntilRelease(1)
	})
}

func TestIntentKeepsItsRemoteObjectAfterAMoveFromASetThatLostEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.uploadWithIntent()
		c.revealLostEntries(1)
		c.HandOff(catalog.GetAllSlots(), 2)
		c.startWalker(c.WaitForLeader(1))
		c.SetRun(1)
		time.Sleep(time.Minute)
		require.Zero(t, c.WaitForLeader(1).Set.CountRecords(catalog.GetAllSlots()))
		c.requireRemoteObjectUntilRelease(1)
	})
}

func TestIntentOnASourceKeepsItsRemoteObjectIfItsOwnerLostEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.uploadWithIntent()
		c.HandOff(catalog.GetAllSlots(), 2)
		c.revealLostEntries(2)
		c.requireRemoteObjectUntilRelease(2)
	})
}

// The walk of an overridden source can deliver an intent to an owner that has the version as it was after the commit.
func TestIntentOfACommittedTransitionEndsWithoutADelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		committed, guard := c.uploadWithIntent(), catalog.Guard{SettingsRevision: c.View.GetSettings().Revision}
		restored := *committed
		require.NoError(t, c.BeginTransition(t.Context(), &restored, guard))
		require.NoError(t, c.CommitTransition(t.Context(), committed, guard))
		time.Sleep(5 * time.Minute)
		require.Equal(t, "body", string(c.readBody(c.getVersion("key", catalog.Selector{}), 0, 4)))
		isPending, err := c.IsTaskPending(t.Context(), &restored.Intent)
		require.NoError(t, err)
		require.False(t, isPending)
	})
}

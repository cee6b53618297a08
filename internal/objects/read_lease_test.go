package objects_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// stalledBodyBytes is twice the read-ahead of three blocks.
const stalledBodyBytes = 12 << 20

// startStalledRead streams a new version to a client that has received one byte, and deletes the version.
func (c *testCluster) startStalledRead() (extent record.ExtentID, readUpTo func(offset int)) {
	body := generateBody(1, stalledBodyBytes)
	selector := catalog.Selector{Sequence: c.putObject("key", body).Sequence}
	version := c.getVersion("key", selector)
	source, err := c.OpenBody(c.t.Context(), version, 0, version.Size)
	require.NoError(c.t, err)
	reader, writer := io.Pipe()
	go func() {
		_, err := io.Copy(writer, source)
		_ = source.Close()
		writer.CloseWithError(err)
	}()
	c.t.Cleanup(func() { _ = reader.Close() })
	_, err = reader.Read(make([]byte, 1))
	require.NoError(c.t, err)
	_, err = c.DeleteVersion(c.t.Context(), &catalog.DeleteRequest{Target: newTarget("key"), Version: selector})
	require.NoError(c.t, err)
	start := 1
	return version.Location[0].Extent, func(offset int) {
		data := make([]byte, offset-start)
		_, err := io.ReadFull(reader, data)
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(body[start:offset], data))
		start = offset
	}
}

// mayDropExtent reports whether the leader of set 1 would drop an unreferenced extent after its grace period.
func (c *testCluster) mayDropExtent(id record.ExtentID) bool {
	set := c.WaitForLeader(1).Set
	set.SelectUnpinned([]record.ExtentID{id})
	time.Sleep(catalogserver.DropGracePeriod)
	return len(set.SelectUnpinned([]record.ExtentID{id})) > 0
}

func TestReadKeepsItsExtentWhileItsGatewayIsSilent(t *testing.T) {
	for _, isLeaderReplaced := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t)
			extent, readUpTo := c.startStalledRead()
			c.Network.Pause(rpctest.GetAddress(c.Gateway.ID))
			if isLeaderReplaced {
				c.CrashNode(c.WaitForLeader(1).ID)
			}
			time.Sleep(time.Minute)
			require.False(t, c.mayDropExtent(extent))
			c.Network.Resume(rpctest.GetAddress(c.Gateway.ID))
			time.Sleep(5 * time.Minute)
			require.False(t, c.mayDropExtent(extent))
			readUpTo(stalledBodyBytes)
			time.Sleep(10 * time.Second)
			require.True(t, c.mayDropExtent(extent))
		})
	}
}

func TestNewLeaderLearnsOfALeaseThatItHasMissed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		extent, readUpTo := c.startStalledRead()
		gateway, leader := rpctest.GetAddress(c.Gateway.ID), c.WaitForLeader(1).ID
		c.Network.Pause(gateway)
		restarted := c.StartNode(leader, c.CrashNode(leader))
		require.Eventually(t, restarted.Set.Group().IsLeader, time.Minute, 100*time.Millisecond)
		require.False(t, c.mayDropExtent(extent))
		c.Network.Resume(gateway)
		readUpTo(stalledBodyBytes)
		time.Sleep(catalog.ReadLeaseDuration) // The release may be lost with a connection from before the pause.
		require.True(t, c.mayDropExtent(extent))
	})
}

func TestEveryVoterHasTheLeaseBeforeTheFirstByte(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		leader, gateway := c.WaitForLeader(1).ID, rpctest.GetAddress(c.Gateway.ID)
		voters := catalog.GetVoters(c.View.GetMap(), 1)
		slowVoter := voters[(slices.Index(voters, leader)+1)%len(voters)]
		c.Network.SetLinkConditions(gateway, rpctest.GetAddress(slowVoter), rpctest.Conditions{Delay: 200 * time.Millisecond})
		c.startStalledRead()
		c.Network.Pause(gateway)
		time.Sleep(time.Minute)
		for _, voter := range voters { // any of them can be the next leader
			require.Equal(t, []clustermap.NodeID{c.Gateway.ID}, c.Nodes[voter].Set.ListLeaseHolders(), "voter %d", voter)
		}
	})
}

func TestVoterThatHasNotCaughtUpStoresALease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		leader, voters := c.WaitForLeader(1).ID, catalog.GetVoters(c.View.GetMap(), 1)
		emptied := voters[(slices.Index(voters, leader)+1)%len(voters)]
		c.CrashNode(emptied)
		c.Network.Partition([]string{rpctest.GetAddress(emptied)}, []string{rpctest.GetAddress(leader)})
		set := c.StartNode(emptied, drivetest.NewFS()).Set
		time.Sleep(time.Second)
		c.SendReadLease(1, catalog.ReadLease{ID: 1, Extents: []record.ExtentID{1}})(t.Context())
		require.Equal(t, []clustermap.NodeID{c.Gateway.ID}, set.ListLeaseHolders())
	})
}

func TestSilentVoterDelaysALeaseBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.Network.Pause(rpctest.GetAddress(c.WaitForLeader(1).ID))
		startTime := time.Now()
		c.SendReadLease(1, catalog.ReadLease{ID: 1})(t.Context())
		require.Less(t, time.Since(startTime), catalog.PinInterval/2)
	})
}

func TestLeaseOfAReadEndsAfterALongPauseOfItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		extent, _ := c.startStalledRead()
		c.Network.Pause(rpctest.GetAddress(c.Gateway.ID))
		time.Sleep(2 * time.Minute)
		require.True(t, c.mayDropExtent(extent))
	})
}

func TestReadOfADeletedVersionIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		_, readUpTo := c.startStalledRead()
		time.Sleep(time.Second) // the read-ahead is complete
		gateway := rpctest.GetAddress(c.Gateway.ID)
		c.Network.Pause(gateway)
		readUpTo(3 << 20) // starts the read of another block, which fails
		time.Sleep(time.Minute)
		c.Network.Resume(gateway)
		readUpTo(stalledBodyBytes)
	})
}

func TestReadOfALostGatewayReleasesItsExtent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		extent, _ := c.startStalledRead()
		c.Network.Pause(rpctest.GetAddress(c.Gateway.ID))
		time.Sleep(80 * time.Second)
		require.True(t, c.mayDropExtent(extent))
	})
}

func TestReadInADeletedBucketDoesNotHoldUpADecommission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		_, readUpTo := c.startStalledRead()
		c.UpdateSettings(func(change *settings.Change) { settingstest.DeleteBuckets(change) })
		require.Equal(t, []clustermap.SetID{1}, c.ListReadSets())
		draining := *c.View.GetMap()
		draining.Pools = slices.Clone(draining.Pools)
		draining.Pools[0].Name, draining.Pools[0].State = "pool-1", clustermap.PoolDraining
		c.View.Publish(&draining, c.View.GetSettings())
		time.Sleep(3 * catalog.PinInterval)
		require.Empty(t, c.ListReadSets())
		readUpTo(stalledBodyBytes)
	})
}

// startReadOnDrainingPool reads the first byte of a new version. Set 1, which holds it, then hands its slots to another pool.
func (c *testCluster) startReadOnDrainingPool() (version *catalog.Version, requireNextBytes func(byteCount int)) {
	remaining := generateBody(1, 2*stalledBodyBytes)
	version = c.getVersion("key", catalog.Selector{Sequence: c.putObject("key", remaining).Sequence})
	source, err := c.OpenBody(c.t.Context(), version, 0, version.Size)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = source.Close() })
	requireNextBytes = func(byteCount int) {
		data := make([]byte, byteCount)
		_, err := io.ReadFull(source, data)
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(remaining[:byteCount], data))
		remaining = remaining[byteCount:]
	}
	requireNextBytes(1)
	draining := *c.View.GetMap()
	draining.Pools = slices.Clone(draining.Pools)
	draining.Pools[0].Name, draining.Pools[0].State = "pool-1", clustermap.PoolDraining
	c.View.Publish(&draining, c.View.GetSettings())
	c.HandOff(catalog.GetAllSlots(), 2)
	return version, requireNextBytes
}

func (c *testCluster) deleteShards(version *catalog.Version) {
	drives, err := c.Gateway.Extents.NewMaintainer(c.t.Context(), version.BodySet)
	require.NoError(c.t, err)
	drives.DeleteShards(c.t.Context(), []record.ExtentID{version.Location[0].Extent}, false)
}

func (c *testCluster) deleteBySequence(version *catalog.Version) {
	request := &catalog.DeleteRequest{Target: newTarget(version.Key), Version: catalog.Selector{Sequence: version.Sequence}}
	_, err := c.DeleteVersion(c.t.Context(), request)
	require.NoError(c.t, err)
}

func TestReadThatHasReleasedItsPoolKeepsTheRemoteObjectOfItsDeletedVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		version, requireNextBytes := c.startReadOnDrainingPool()
		c.applyRules(clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: tierName}}})
		require.Empty(t, c.ListReadSets())
		c.deleteShards(version) // as when the retired pool is switched off
		c.deleteBySequence(version)
		time.Sleep(2 * catalog.ReadLeaseDuration)
		requireNextBytes(int(version.Size) - 1)
	})
}

func TestReadDoesNotReturnToAMovedCopyThatItHasReleased(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		original, requireNextBytes := c.startReadOnDrainingPool()
		c.SetRun(1)
		time.Sleep(time.Minute)
		moved := c.getVersion("key", catalog.Selector{})
		compacted := c.getVersion("key", catalog.Selector{Sequence: c.putObject("key", c.readBody(moved, 0, moved.Size)).Sequence})
		isRelocated, err := c.WaitForLeader(2).Set.Relocate(t.Context(),
			[]catalog.Relocation{{Key: moved.AppendKey(nil), Old: moved.Location, New: compacted.Location}})
		require.NoError(t, err)
		require.Equal(t, []bool{true}, isRelocated)
		c.deleteShards(original)
		requireNextBytes(8 << 20) // It continues at the compacted location.
		time.Sleep(time.Minute)
		c.deleteShards(moved)
		c.deleteBySequence(moved)

		gateway := rpctest.GetAddress(c.Gateway.ID)
		c.Network.Pause(gateway)
		requireNextBytes(3 << 20) // starts the read of another block, which fails
		time.Sleep(time.Minute)
		c.Network.Resume(gateway)
		requireNextBytes(13<<20 - 1)
	})
}

func TestLeaseSurvivesTheRestartsOfAllVotersInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		extent, readUpTo := c.startStalledRead()
		gateway, voters := rpctest.GetAddress(c.Gateway.ID), catalog.GetVoters(c.View.GetMap(), 1)
		c.Network.Pause(gateway)
		holder := voters[2]
		for _, voter := range voters[:2] { // Only holder has kept the lease in its memory.
			restarted := c.StartNode(voter, c.CrashNode(voter))
			require.Eventually(t, func() bool { return restarted.Set.Group().GetLeader() != 0 }, time.Minute, 100*time.Millisecond)
			time.Sleep(2 * time.Second)
		}
		c.CrashNode(holder)
		time.Sleep(10 * time.Second)
		require.False(t, c.mayDropExtent(extent))
		c.Network.Resume(gateway)
		readUpTo(stalledBodyBytes)
	})
}

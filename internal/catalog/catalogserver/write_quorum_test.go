package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
)

func TestOnlyVoterAfterAnOverrideAcknowledgesNoWrite(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "")
		layout := extent.Layout{DataShards: 2, ParityShards: 1, CellBytes: 4088, Members: []uint8{0, 1, 2}}
		extentID, err := f.Gateway.Client.OpenExtent(t.Context(), 1, layout)
		require.NoError(t, err)
		time.Sleep(time.Second)
		survivingDisk, fencedDisk := f.CrashNode(1), f.CrashNode(2)
		f.CrashNode(3)
		survivor := f.StartNode(1, survivingDisk)
		require.NoError(t, survivor.Replicas.ForceRecovery(t.Context(), 1, []clustermap.NodeID{1, 2, 3}, 2, 3))
		f.WaitForLeader(1)

		_, err = f.client.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: newTarget("key"), Version: version})
		require.ErrorIs(t, err, catalog.ErrUnavailable)
		require.ErrorIs(t, survivor.Set.StartScrub(t.Context()), catalog.ErrUnavailable)
		require.NoError(t, f.client.ApplyEpoch(t.Context(), 1, catalog.EpochCommand{Epoch: 2}))
		f.requireBody("key", version, "")

		closed := make(chan error)
		go func() {
			_, err := f.Gateway.Client.CloseExtent(t.Context(), 1, extentID, 0)
			closed <- err
		}()
		time.Sleep(time.Second)
		f.StartNode(2, fencedDisk)
		require.NoError(t, <-closed, "an upload's commands wait for the voters, as a key write does")
		time.Sleep(10 * time.Second)
		f.deleteVersion("key", version)
	})
}

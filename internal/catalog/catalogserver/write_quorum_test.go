package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestOnlyVoterAfterAnOverrideAcknowledgesNoWrite(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		version := f.putVersion("key", "")
		time.Sleep(time.Second)
		survivingDisk, fencedDisk := f.CrashNode(1), f.CrashNode(2)
		f.CrashNode(3)
		survivor := f.StartNode(1, survivingDisk)
		require.NoError(t, survivor.Replicas.ForceRecovery(t.Context(), 1, []clustermap.NodeID{1, 2, 3}, 2, 3))
		f.WaitForLeader(1)

		_, err := f.client.DeleteVersion(t.Context(), &catalog.DeleteRequest{Target: newTarget("key"), Version: version})
		require.ErrorIs(t, err, catalog.ErrUnavailable)
		require.ErrorIs(t, survivor.Set.StartScrub(t.Context()), catalog.ErrUnavailable)
		require.NoError(t, f.client.ApplyEpoch(t.Context(), 1, catalog.EpochCommand{Epoch: 2}))
		f.requireBody("key", version, "")

		f.StartNode(2, fencedDisk)
		time.Sleep(10 * time.Second)
		f.deleteVersion("key", version)
	})
}

package features_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/objects"
)

func TestObjectInspectShowsEachVersionsLocationAndShards(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	a.addTier()
	a.putVersion("clip", "tiered")
	a.setLifecycleRule("clip", transitionAll)
	a.waitForTransitions("clip")
	a.requireSuccess("DELETE", "?lifecycle", "")
	a.putVersion("clip", generateBody(1, 9<<20))
	a.requireSuccess("DELETE", "clip", "")

	requireInspection := func(expectedPool string, expectedStates ...string) {
		t.Helper()
		var inspection objects.Inspection
		a.DecodeCLI(&inspection, "object", "inspect", bucketName+"/clip")
		require.Len(t, inspection.Versions, 3)
		require.True(t, inspection.Versions[0].IsMarker)
		require.Equal(t, expectedPool, inspection.Versions[1].Pool)
		require.Equal(t, tierName, inspection.Versions[2].Tier)
		require.Empty(t, inspection.Versions[2].Ranges)
		var states []string
		for _, shard := range inspection.Extents[0].Shards {
			states = append(states, shard.State)
		}
		require.ElementsMatch(t, expectedStates, states)
	}
	requireInspection(oldPool, "ok", "ok", "ok")
	a.beginDrain(0)
	a.finishDrain()
	require.NoError(t, a.Nodes[3].Kill())
	requireInspection("pool-2", "ok", "ok", "unreachable")
	require.Contains(t, a.MustRunCLI("object", "inspect", "s3://"+bucketName+"/clip"), "2 of 3 ok")
	require.Equal(t, 1, a.RunCLI("object", "inspect", bucketName+"/absent").ExitCode)
}

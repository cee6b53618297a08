package catalogserver_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/record"
)

// overrideWithoutThirdVoter returns as soon as nodes 1 and 2 have accepted the override.
func (f *fixture) overrideWithoutThirdVoter() (thirdDisk *drivetest.FS) {
	f.UpgradeFormat()
	f.putVersion("key", "body")
	time.Sleep(time.Second)
	firstDisk, secondDisk, thirdDisk := f.CrashNode(1), f.CrashNode(2), f.CrashNode(3)
	f.StartNode(1, firstDisk)
	f.StartNode(2, secondDisk)
	time.Sleep(time.Minute)
	require.NoError(f.t, f.Gateway.Replicas.ForceRecovery(f.t.Context(), 1, []clustermap.NodeID{1, 2, 3}, 3))
	return thirdDisk
}

func TestOverrideSurvivesARestart(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		thirdDisk := f.overrideWithoutThirdVoter()
		firstDisk, secondDisk := f.CrashNode(1), f.CrashNode(2)
		f.StartNode(1, firstDisk)
		f.StartNode(2, secondDisk)
		f.StartNode(3, thirdDisk)
		time.Sleep(time.Minute)
		require.NotEmpty(t, f.WaitForLeader(1).Set.GetRetainedExtents().Unfinished)
	})
}

func TestLaterLeadersDoNotRepeatAnOverride(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		thirdDisk := f.overrideWithoutThirdVoter()
		leader := f.WaitForLeader(1)
		time.Sleep(2 * time.Second)
		f.putVersion("key", "body") // opens an extent
		require.NoError(t, leader.Set.ReleaseRetainedExtents(t.Context()))
		f.StartNode(3, thirdDisk)
		time.Sleep(time.Minute)
		f.StartNode(2, f.CrashNode(2))
		time.Sleep(time.Minute)
		require.NoError(t, f.Nodes[3].Set.Group().Resign(t.Context()))
		require.NoError(t, f.Nodes[1].Set.Group().Resign(t.Context()))
		time.Sleep(time.Minute)
		require.EqualValues(t, 2, f.WaitForLeader(1).ID)
		require.Zero(t, f.Nodes[2].Set.GetRetainedExtents())
	})
}

func TestOverridesAssignNoVersionIDTwice(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		nodes := []clustermap.NodeID{1, 2, 3}
		assigned := map[record.Sequence]bool{}
		putMarkers := func() {
			for range 30 {
				sequence := f.putMarker("key").Sequence
				require.False(t, assigned[sequence], "version ID %s was assigned twice", sequence.FormatID())
				assigned[sequence] = true
			}
		}
		putMarkers()
		time.Sleep(time.Second)
		oldDisk := f.CrashNode(1)
		putMarkers()
		for range 2 { // Each override continues from the same log.
			f.CrashNode(2)
			f.CrashNode(3)
			f.StartNode(1, oldDisk.CrashClone(nil))
			f.StartNode(2, drivetest.NewFS())
			f.StartNode(3, drivetest.NewFS())
			time.Sleep(time.Minute)
			require.NoError(t, f.Gateway.Replicas.ForceRecovery(t.Context(), 1, nodes))
			f.WaitForLeader(1)
			putMarkers()
			f.CrashNode(1)
		}
	})
}

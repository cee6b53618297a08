package replica

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replica/snapshot"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestChoiceOfALaggingOrAbsentReplicaIsRefused(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		host := c.getReplica(2).host
		c.network.Block(rpctest.GetAddress(1), rpctest.GetAddress(3))
		c.commitCommands(5)
		require.ErrorIs(t, host.ForceChoice(t.Context(), 7, c.getNodes(), 3, nil), ErrChoiceBehind)
		c.crash(3)
		require.ErrorIs(t, host.ForceChoice(t.Context(), 7, c.getNodes(), 3, []nodeID{3}), ErrChoiceBehind)
		require.Equal(t, &AbsentVotersError{Unfenced: []nodeID{3}}, host.ForceChoice(t.Context(), 7, c.getNodes(), 2, nil))
		require.EqualValues(t, 1, c.getReplica(2).GetStatus().Generation)
	})
}

func TestChosenLeaderOrFollowerKeepsEveryCommand(t *testing.T) {
	for _, chosen := range []nodeID{1, 2} {
		runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
			c.commitCommands(5)
			time.Sleep(time.Second)
			require.NoError(t, c.getReplica(3).host.ForceChoice(t.Context(), 7, c.getNodes(), chosen, nil))
			time.Sleep(time.Second)
			c.waitUntilSettled()
			c.commitCommands(1)
			require.EqualValues(t, 6, c.acknowledgedCount.Load())
			require.Greater(t, c.getReplica(3).GetStatus().Generation, uint64(1))
		})
	}
}

func TestLeaderSendsNoSnapshotThatItsOwnerRefuses(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		refusal, leader := errors.New("diverged"), c.getReplica(c.findLeader())
		leader.config.CheckSnapshotSource = func() error { return refusal }
		_, err := leader.serveOpenSnapshot(t.Context(), snapshot.OpenRequest{})
		require.ErrorIs(t, err, refusal)
	})
}

func TestChoiceSucceedsOnlyAfterTheOthersHaveLeftTheOldGeneration(t *testing.T) {
	for _, isGatewayCutOff := range []bool{false, true} {
		runCluster(t, 4, 3, func(t *testing.T, c *testCluster) {
			c.commitCommands(5)
			time.Sleep(time.Second)
			c.getReplica(3).config.RecordOverride = func(bool) error {
				others := []string{rpctest.GetAddress(1), rpctest.GetAddress(2)}
				if c.network.Partition([]string{rpctest.GetAddress(3)}, others); isGatewayCutOff {
					c.network.Partition([]string{rpctest.GetAddress(4)}, others)
				}
				return nil
			}
			err := c.getReplica(4).host.ForceChoice(t.Context(), 7, c.getNodes(), 3, nil)
			if isGatewayCutOff {
				require.ErrorContains(t, err, "nodes [1 2] have not confirmed")
				return
			}
			require.NoError(t, err)
			require.Error(t, c.proposeAt(1))
			require.Error(t, c.proposeAt(2))
		})
	}
}

func TestEmptyReplicaCopiesTheChosenStateAlthoughTheLogIsComplete(t *testing.T) {
	runCluster(t, 3, 3, func(t *testing.T, c *testCluster) {
		c.commitCommands(5)
		time.Sleep(time.Second)
		c.crash(3)
		c.disks[3] = drivetest.NewFS()
		c.mayDiverge.Store(true)
		chosen := c.getReplica(2).machine
		chosen.mutex.Lock()
		chosen.state.CommandCount += 7
		chosen.mutex.Unlock()
		require.NoError(t, c.getReplica(2).host.ForceChoice(t.Context(), 7, c.getNodes(), 2, []nodeID{3}))
		c.start(3)
		c.waitUntilSettled()
		require.EqualValues(t, 12, c.getReplica(3).machine.getState().CommandCount)
	})
}

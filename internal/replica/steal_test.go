package replica

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runClients lets 16 clients write for duration, and returns each leader in turn.
func runClients(c *testCluster, duration time.Duration) (leaders []nodeID) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(20 * time.Millisecond) {
		leader := c.findLeader()
		if leader == 0 {
			continue
		} else if len(leaders) == 0 || leader != leaders[len(leaders)-1] {
			leaders = append(leaders, leader)
		}
		var clients sync.WaitGroup
		for range 16 {
			clients.Go(func() { _, _ = c.getReplica(leader).Propose(context.Background(), []byte("client")) }) // fails in a transfer
		}
		clients.Wait()
	}
	return leaders
}

func TestBusyLeaderLeavesAHostThatWithholdsCPUTime(t *testing.T) {
	runCluster(t, 4, 4, func(t *testing.T, c *testCluster) {
		setSteal := func(shares ...float64) {
			c.stealShares.Store(&map[nodeID]float64{1: shares[0], 2: shares[1], 3: shares[2], 4: shares[3]})
		}
		setSteal(0.6, 0, 0, 0)
		time.Sleep(20 * time.Second)
		require.EqualValues(t, 1, c.findLeader(), "the set has no clients")
		setSteal(0.2, 0, 0, 0)
		require.Equal(t, []nodeID{1}, runClients(c, 5*time.Second), "a transfer would cost more than it gains")
		setSteal(0.6, 0.5, 0.4, 0.6)
		require.Equal(t, []nodeID{1}, runClients(c, 5*time.Second), "no voter is much better")
		setSteal(0.6, 0, 0, 0)
		release := c.getReplica(1).KeepLeadership()
		require.Equal(t, []nodeID{1}, runClients(c, 5*time.Second), "a transfer would restart a checkpoint")
		release()
		require.Equal(t, []nodeID{1}, runClients(c, stealConfirmationTime/2), "the followers' samples may be older")

		c.getReplica(2).host.ledSetCount.Add(1)
		setSteal(0.6, 0, 0.2, 0.1)
		require.Equal(t, []nodeID{1, 4}, runClients(c, 2*time.Second))
		setSteal(0, 0, 0.2, 0.1)
		require.Equal(t, []nodeID{4}, runClients(c, 3*preferredTransferInterval), "a return would gain nothing")
		setSteal(0, 0.5, 0.5, 0.6)
		require.Equal(t, []nodeID{4, 1}, runClients(c, 2*time.Second), "a former leader can be the best successor")
		setSteal(0.6, 0.5, 0.5, 0)
		require.Equal(t, []nodeID{1, 4}, runClients(c, 10*time.Second))
		setSteal(0.2, 0, 0.2, 0.1)
		time.Sleep(minStealAbsence)
		require.Equal(t, []nodeID{4}, runClients(c, 3*preferredTransferInterval), "the preferred leader is not quiet yet")
		setSteal(0.1, 0, 0.2, 0)
		require.Equal(t, []nodeID{4, 1}, runClients(c, 2*preferredTransferInterval))
		require.EqualValues(t, 0, c.getReplica(4).host.ledSetCount.Load())

		setSteal(0, 0, 0.2, 0)
		c.setVoters(3, 1, 2, 4)
		require.Equal(t, []nodeID{1, 3}, runClients(c, 2*preferredTransferInterval), "the control group may have another reason")
	})
}

func TestStealReportLeavesTheOlderCodesUnused(t *testing.T) {
	for _, report := range []stealReport{{}, {true, 0, false, false}, {true, 0, true, false}, {true, 100, false, true}} {
		require.Equal(t, report, decodeStealReport(report.encode()))
		require.NotContains(t, []uint64{1, 2}, report.encode())
	}
}

package rpc_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestWorkCostsMoreOnLeadersRelaysAndStarvedNodes(t *testing.T) {
	const leader, relay = 1, 2
	steals := []float64{0.1, 0.1, 0.1, 0, 0.1, 0.21, 0.99}
	ordinary := map[clustermap.NodeID]float64{1: 1, 2: 1, 3: 1, 4: 1, 5: 1, 6: 1, 7: 1}
	synctest.Test(t, func(t *testing.T) {
		cluster := rpctest.NewCluster(t, len(steals))
		var members []clustermap.Member
		for index, steal := range steals {
			members = append(members, clustermap.Member{Node: clustermap.NodeID(index + 1)})
			cluster.Link.GetStealShares = func() (recent, peak float64) { return steal, steal }
			cluster.RestartNode(members[index].Node).HandleRelayable(testMethod,
				func(_ clustermap.NodeID, _ []byte, respond func([]byte, error)) { respond(nil, nil) })
		}
		gateway := cluster.GetTransport(3)
		computeCosts := func(version clustermap.FormatVersion, hasClients bool) map[clustermap.NodeID]float64 {
			cluster.SetFormatVersion(version)
			for range 800 {
				if time.Sleep(5 * time.Millisecond); hasClients {
					gateway.CallThroughRelay(relay, leader, testMethod, func([]byte, error) {})
					for _, transport := range cluster.Transports {
						transport.GetLink().RecordClient()
					}
				}
			}
			for _, member := range members {
				require.NoError(t, gateway.Ping(t.Context(), member.Node))
			}
			return gateway.ComputeWorkCosts(members)
		}
		require.Equal(t, ordinary, computeCosts(clustermap.FormatVersion5, true))
		require.Equal(t, map[clustermap.NodeID]float64{leader: 2.9, relay: rpc.SlowWorkCost, 3: 1, 4: 1, 5: 1, 6: 2, 7: rpc.SlowWorkCost},
			computeCosts(clustermap.FormatVersion6, true))
		require.Equal(t, ordinary, computeCosts(clustermap.FormatVersion6, false))
	})
}

package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestEstimateFollowsTheNarrowSideAndTheLastRun(t *testing.T) {
	s := &controlstate.State{
		Map:      &clustermap.Map{Pools: []clustermap.Pool{{ID: 1, DataShards: 12, ParityShards: 4}}},
		Settings: &settings.Settings{},
	}
	newPlan := func(sourceDrives, targetDrives int) clustermap.Plan {
		flows := []clustermap.Flow{{To: 1, VersionCounts: clustermap.VersionCounts{Versions: 1e6, Bytes: 1e12}}}
		return clustermap.Plan{Flows: flows, SourceDriveCount: sourceDrives, TargetDriveCount: targetDrives}
	}
	requireRate := func(expected float64, plan clustermap.Plan) {
		t.Helper()
		seconds, _ := estimateDuration(s, clustermap.RunDecommission, plan, nil)
		require.InEpsilon(t, expected, 1e12/seconds, 0.01)
	}
	rebalance, decommission := newPlan(64, 16), newPlan(16, 64)
	requireRate(828e6, rebalance)
	requireRate(1625e6, decommission)

	run := controlstate.RunRecord{State: controlstate.RunCompleted, ModelSeconds: policy.ModelRun(s.Map, rebalance, nil).Seconds}
	run.EndTime = run.StartTime.Add(1e12 / 400e6 * time.Second)
	s.Runs = []controlstate.RunRecord{run}
	requireRate(400e6*1625/828, decommission)

	// An older run of the same kind is preferred, and its day of pauses does not count.
	run = controlstate.RunRecord{State: controlstate.RunCompleted, ModelSeconds: policy.ModelRun(s.Map, decommission, nil).Seconds, RunningSeconds: 1000}
	run.Kind, run.EndTime = clustermap.RunDecommission, run.StartTime.Add(24*time.Hour)
	s.Runs = []controlstate.RunRecord{run, s.Runs[0]}
	requireRate(1e9, decommission)
}

// These runs had pools of 16 nodes with 12+4, and the default throttle.
func TestEstimateMatchesMeasuredRuns(t *testing.T) {
	idle := clustermap.NodeSpeeds{LinkBytesPerSecond: 625e6}
	loaded := clustermap.NodeSpeeds{HasClients: true, LinkBytesPerSecond: 625e6, HardDiskShare: 0.07}
	slowLink := clustermap.NodeSpeeds{HasClients: true, LinkBytesPerSecond: 65e6}
	for _, run := range []struct {
		moved                    clustermap.VersionCounts
		sourceNodes, targetNodes int
		drivesPerNode            int
		speeds                   clustermap.NodeSpeeds
		seconds                  float64
	}{
		{clustermap.VersionCounts{Versions: 32_744, Bytes: 24.8e9}, 32, 16, 1, idle, 31.8},
		{clustermap.VersionCounts{Versions: 34_657, Bytes: 25.3e9}, 16, 32, 1, idle, 20},
		{clustermap.VersionCounts{Versions: 33_418, Bytes: 24.4e9}, 32, 16, 1, loaded, 36.9},
		{clustermap.VersionCounts{Versions: 38_403, Bytes: 26e9}, 16, 32, 1, loaded, 26.5},
		{clustermap.VersionCounts{Versions: 50_000, Bytes: 34e9}, 16, 16, 1, slowLink, 80},
		{clustermap.VersionCounts{Versions: 7_200_808, Bytes: 6.6e9}, 64, 16, 4, slowLink, 87},
		{clustermap.VersionCounts{Versions: 8_008_079, Bytes: 7.3e9}, 16, 64, 4, slowLink, 94},
	} {
		m, speeds := &clustermap.Map{}, map[clustermap.NodeID]clustermap.NodeSpeeds{}
		for index, nodeCount := range []int{run.sourceNodes, run.targetNodes} {
			m.Pools = append(m.Pools, clustermap.Pool{ID: clustermap.PoolID(index + 1), DataShards: 12, ParityShards: 4})
			for range nodeCount {
				id := clustermap.NodeID(len(m.Nodes) + 1)
				m.Nodes, speeds[id] = append(m.Nodes, clustermap.Node{ID: id, Pool: m.Pools[index].ID}), run.speeds
			}
		}
		seconds, _ := estimateDuration(&controlstate.State{Map: m, Settings: &settings.Settings{}}, clustermap.RunRebalance, clustermap.Plan{
			Flows:            []clustermap.Flow{{From: 1, To: 2, VersionCounts: run.moved}},
			SourceDriveCount: run.sourceNodes * run.drivesPerNode, TargetDriveCount: run.targetNodes * run.drivesPerNode,
		}, speeds)
		assert.InEpsilon(t, run.seconds, seconds, 0.2, "%+v: estimated %v s", run, seconds)
	}
}

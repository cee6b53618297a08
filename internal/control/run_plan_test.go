package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestEstimateFollowsTheNarrowSideAndTheLastRun(t *testing.T) {
	s := &state{
		Map:      &clustermap.Map{Pools: []clustermap.Pool{{ID: 1, DataShards: 12, ParityShards: 4}}},
		Settings: &clustermap.Settings{},
	}
	newPlan := func(sourceDrives, targetDrives int) clustermap.Plan {
		flows := []clustermap.Flow{{To: 1, Tally: clustermap.Tally{Versions: 1e6, Bytes: 1e12}}}
		return clustermap.Plan{Flows: flows, SourceDriveCount: sourceDrives, TargetDriveCount: targetDrives}
	}
	requireRate := func(expected float64, plan clustermap.Plan) {
		t.Helper()
		seconds, _ := estimateDuration(s, clustermap.RunDecommission, plan)
		require.InEpsilon(t, expected, 1e12/seconds, 0.01)
	}
	rebalance, decommission := newPlan(64, 16), newPlan(16, 64)
	requireRate(0.7*943e6, rebalance)
	requireRate(688e6, decommission)

	run := RunRecord{State: RunCompleted, ModelSeconds: computeModelSeconds(s.Map, rebalance)}
	run.EndTime = run.StartTime.Add(1e12 / 400e6 * time.Second)
	s.Runs = []RunRecord{run}
	requireRate(400e6*688/660, decommission)

	// An older run of the same kind is preferred, and its day of pauses does not count.
	run = RunRecord{State: RunCompleted, ModelSeconds: computeModelSeconds(s.Map, decommission), RunningSeconds: 1000}
	run.Kind, run.EndTime = clustermap.RunDecommission, run.StartTime.Add(24*time.Hour)
	s.Runs = []RunRecord{run, s.Runs[0]}
	requireRate(1e9, decommission)
}

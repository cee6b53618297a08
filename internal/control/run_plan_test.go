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
		flows := []clustermap.Flow{{To: 1, Tally: clustermap.Tally{Versions: 1e6, Bytes: 1e12}}}
		return clustermap.Plan{Flows: flows, SourceDriveCount: sourceDrives, TargetDriveCount: targetDrives}
	}
	requireRate := func(expected float64, plan clustermap.Plan) {
		t.Helper()
		seconds, _ := estimateDuration(s, clustermap.RunDecommission, plan, nil)
		require.InEpsilon(t, expected, 1e12/seconds, 0.01)
	}
	rebalance, decommission := newPlan(64, 16), newPlan(16, 64)
	requireRate(755e6, rebalance)
	requireRate(1500e6, decommission)

	run := controlstate.RunRecord{State: controlstate.RunCompleted, ModelSeconds: policy.ModelRun(s.Map, rebalance, nil).Seconds}
	run.EndTime = run.StartTime.Add(1e12 / 400e6 * time.Second)
	s.Runs = []controlstate.RunRecord{run}
	requireRate(400e6*1500/755, decommission)

	// An older run of the same kind is preferred, and its day of pauses does not count.
	run = controlstate.RunRecord{State: controlstate.RunCompleted, ModelSeconds: policy.ModelRun(s.Map, decommission, nil).Seconds, RunningSeconds: 1000}
	run.Kind, run.EndTime = clustermap.RunDecommission, run.StartTime.Add(24*time.Hour)
	s.Runs = []controlstate.RunRecord{run, s.Runs[0]}
	requireRate(1e9, decommission)
}

// These runs had pools of 16 machines with 12+4, under traffic and the default throttle.
func TestEstimateMatchesMeasuredRuns(t *testing.T) {
	s := &controlstate.State{
		Map:      &clustermap.Map{Pools: []clustermap.Pool{{ID: 1, DataShards: 12, ParityShards: 4}}},
		Settings: &settings.Settings{},
	}
	for _, run := range []struct {
		kind                       clustermap.RunKind
		moved                      clustermap.Tally
		sourceDrives, targetDrives int
		seconds                    float64
	}{
		{clustermap.RunRebalance, clustermap.Tally{Versions: 416_978, Bytes: 52e9}, 64, 16, 82},
		{clustermap.RunRebalance, clustermap.Tally{Versions: 423_506, Bytes: 55e9}, 64, 16, 95},
		{clustermap.RunDecommission, clustermap.Tally{Versions: 593_258, Bytes: 52e9}, 16, 64, 84},
		{clustermap.RunDecommission, clustermap.Tally{Versions: 650_859, Bytes: 55e9}, 16, 64, 105},
		{clustermap.RunRebalance, clustermap.Tally{Versions: 7_200_808, Bytes: 6.6e9}, 256, 64, 87},
		{clustermap.RunDecommission, clustermap.Tally{Versions: 8_008_079, Bytes: 7.3e9}, 64, 256, 94},
	} {
		seconds, _ := estimateDuration(s, run.kind, clustermap.Plan{
			Flows: []clustermap.Flow{{To: 1, Tally: run.moved}}, SourceDriveCount: run.sourceDrives, TargetDriveCount: run.targetDrives,
		}, nil)
		assert.InEpsilon(t, run.seconds, seconds, 0.2, "%+v: estimated %v s", run, seconds)
	}
}

package control

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// The parts of a run's estimate that policy.ModelRun lacks.
const (
	// modelFixedSeconds covers the handoffs at the start, and the last verification and release.
	modelFixedSeconds = 2
	// minReferenceDuration is the shortest run that corrects the model. A shorter one is mostly fixed costs.
	minReferenceDuration = 5 * time.Second
	// maxReplacementByteShare keeps the dry run from advising a direct replacement that saves only the rounding of a plan.
	maxReplacementByteShare = 0.95
)

// PlannedFlow is the data that a run would move from one pool to another.
type PlannedFlow struct {
	From string `json:"from"`
	To   string `json:"to"`
	controlstate.Counts
}

// PlannedFill is a pool's use before and after a run, in bytes without parity.
type PlannedFill struct {
	Name            string `json:"name"`
	CapacityBytes   int64  `json:"capacity_bytes"`
	UsedBytesBefore int64  `json:"used_bytes_before"`
	UsedBytesAfter  int64  `json:"used_bytes_after"`
}

// RunPlan is the result of a dry run.
type RunPlan struct {
	TotalVersions    int64         `json:"total_versions"`
	TotalBytes       int64         `json:"total_bytes"`
	Flows            []PlannedFlow `json:"flows"`
	Pools            []PlannedFill `json:"pools"`
	EstimatedSeconds float64       `json:"estimated_seconds"`
	EstimateBasis    string        `json:"estimate_basis"`
	// Replacements is set only for a rebalance.
	Replacements []DirectReplacement `json:"direct_replacements,omitempty"`
}

// DirectReplacement is a decommission of Pool into Targets, which would be quicker than the planned rebalance followed by one of Pool.
type DirectReplacement struct {
	Pool             string   `json:"pool"`
	Targets          []string `json:"to"`
	TotalBytes       int64    `json:"total_bytes"`
	EstimatedSeconds float64  `json:"estimated_seconds"`
	// IndirectBytes and IndirectSeconds are those of the rebalance and the later decommission together.
	IndirectBytes   int64   `json:"indirect_bytes"`
	IndirectSeconds float64 `json:"indirect_seconds"`
}

func (r *runSupervisor) handlePlan(ctx context.Context, request controlstate.Request) (RunPlan, error) {
	var input policy.CommandInput
	input.Measured, input.Err = r.monitor.measureCluster(ctx, r.getState().Map)
	s := r.getState()
	next := s.Map.Derive(s.LastEpoch + 1)
	plan, err := policy.PlanRun(request, input, next, r.getTime())
	if err != nil {
		return RunPlan{}, err
	}
	total := plan.SumFlows()
	result := RunPlan{TotalVersions: total.Versions, TotalBytes: total.Bytes, Flows: []PlannedFlow{}}
	for _, flow := range plan.Flows {
		result.Flows = append(result.Flows, PlannedFlow{s.Map.GetPool(flow.From).Name, s.Map.GetPool(flow.To).Name,
			controlstate.Counts(flow.VersionCounts)})
	}
	for _, fill := range plan.Fill {
		result.Pools = append(result.Pools, PlannedFill{s.Map.GetPool(fill.Pool).Name, fill.CapacityBytes,
			fill.BeforeBytes, fill.AfterBytes})
	}
	result.EstimatedSeconds, result.EstimateBasis = estimateDuration(s, next.Run.Kind, plan, input.Measured.Speeds)
	if next.Run.Kind == clustermap.RunRebalance {
		result.Replacements = listDirectReplacements(s, input.Measured, plan, result.EstimatedSeconds)
	}
	return result, nil
}

// listDirectReplacements considers each pool that the rebalance takes data from, and all pools that it gives data to.
func listDirectReplacements(
	s *controlstate.State, measured clustermap.Measurements, rebalance clustermap.Plan, rebalanceSeconds float64,
) (replacements []DirectReplacement) {
	var sources, targets []string
	for _, fill := range rebalance.Fill {
		if name := s.Map.GetPool(fill.Pool).Name; fill.AfterBytes > fill.BeforeBytes {
			targets = append(targets, name)
		} else if fill.AfterBytes < fill.BeforeBytes {
			sources = append(sources, name)
		}
	}
	for _, source := range sources {
		direct, err := s.Map.Derive(s.LastEpoch+1).StartDecommission(clustermap.Drain{Pools: []string{source}, Targets: targets}, measured, time.Time{})
		if err != nil { // It does not fit.
			continue
		}
		later := rebalance.EstimateLaterDrain(s.Map, s.Map.GetPoolByName(source).ID, direct.SumFlows())
		directSeconds, _ := estimateDuration(s, clustermap.RunDecommission, direct, measured.Speeds)
		laterSeconds, _ := estimateDuration(s, clustermap.RunDecommission, later, measured.Speeds)
		replacement := DirectReplacement{source, targets, direct.SumFlows().Bytes, directSeconds,
			rebalance.SumFlows().Bytes + later.SumFlows().Bytes, rebalanceSeconds + laterSeconds}
		if directSeconds < replacement.IndirectSeconds && float64(replacement.TotalBytes) <= maxReplacementByteShare*float64(replacement.IndirectBytes) {
			replacements = append(replacements, replacement)
		}
	}
	return replacements
}

// findReferenceRun returns the last run that shows the model's error, preferably one of kind, or nil.
func findReferenceRun(runs []controlstate.RunRecord, kind clustermap.RunKind) (reference *controlstate.RunRecord) {
	for _, run := range slices.Backward(runs) {
		if run.State != controlstate.RunCompleted || run.GetRunningSeconds() < minReferenceDuration.Seconds() || run.ModelSeconds == 0 {
			continue
		}
		if run.Kind == kind {
			return &run
		}
		reference = cmp.Or(reference, &run)
	}
	return reference
}

// estimateDuration scales the model by its error in the reference run.
func estimateDuration(
	s *controlstate.State, kind clustermap.RunKind, plan clustermap.Plan, speeds map[clustermap.NodeID]clustermap.NodeSpeeds,
) (seconds float64, basis string) {
	model := policy.ModelRun(s.Map, plan, speeds)
	scale, basis := 1.0, "the speed of "+model.Resource
	if run := findReferenceRun(s.Runs, kind); run != nil {
		scale = (run.GetRunningSeconds() - modelFixedSeconds) / run.ModelSeconds
		basis = fmt.Sprintf("the rate of run %d", run.ID)
	}
	seconds = modelFixedSeconds + scale*model.Seconds
	total := plan.SumFlows()
	if limit := float64(s.Settings.GetMigration().Throttle.BytesPerSecond); limit > 0 &&
		float64(total.GetStoredBytes())/limit > seconds {
		seconds, basis = float64(total.GetStoredBytes())/limit, "the throttle of "+s.Settings.GetMigration().Throttle.String()
	}
	if s.Settings.GetMigration().Window != (clustermap.Window{}) {
		basis += ", not counting the time outside the window of " + s.Settings.GetMigration().Window.String()
	}
	return math.Ceil(seconds), basis
}

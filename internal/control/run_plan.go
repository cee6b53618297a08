package control

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The model of a run's duration, for hard disks under a moderate load.
const (
	// The drives' rates are measured with the default throttle, between 10% and 90% of a run's bytes:
	// 16 capped hard disks received 430 MB/s, and drained at 557.
	modelTargetDriveRate = 68 << 20
	modelSourceDriveRate = 33 << 20
	// modelRampSeconds is what those runs lost to their slow start and end. A shorter run loses up to half of its time.
	modelRampSeconds = 20
	// The small versions that the catalog of one set imports, or scans and removes, in a second.
	// Decommissions reached 0.4 and 0.7 of the rate of rebalances.
	modelTargetVersionRate = 60_000
	modelSourceVersionRate = 30_000
	// modelFixedSeconds covers the handoffs at the start, and the last verification and release.
	modelFixedSeconds = 2
	// minReferenceDuration is the shortest run that corrects the model. A shorter one is mostly fixed costs.
	minReferenceDuration = 5 * time.Second
)

// PlannedFlow is the data that a run would move from one pool to another.
type PlannedFlow struct {
	From string `json:"from"`
	To   string `json:"to"`
	Counts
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
}

func (r *runSupervisor) handlePlan(ctx context.Context, request Request) (RunPlan, error) {
	var input commandInput
	input.measured, input.err = r.monitor.measureCluster(ctx, r.getState().Map)
	s := r.getState()
	next := s.Map.Derive(s.LastEpoch + 1)
	plan, err := planRun(request, input, next, r.getTime())
	if err != nil {
		return RunPlan{}, err
	}
	total := plan.SumFlows()
	result := RunPlan{TotalVersions: total.Versions, TotalBytes: total.Bytes, Flows: []PlannedFlow{}}
	for _, flow := range plan.Flows {
		result.Flows = append(result.Flows, PlannedFlow{s.Map.GetPool(flow.From).Name, s.Map.GetPool(flow.To).Name,
			Counts(flow.Tally)})
	}
	for _, fill := range plan.Fill {
		result.Pools = append(result.Pools, PlannedFill{s.Map.GetPool(fill.Pool).Name, fill.CapacityBytes,
			fill.BeforeBytes, fill.AfterBytes})
	}
	result.EstimatedSeconds, result.EstimateBasis = estimateDuration(s, next.Run.Kind, plan)
	return result, nil
}

// computeModelSeconds returns the time that the narrow side of a plan needs. A source
// drive reads each byte once; the target drives write it with parity and read that back.
func computeModelSeconds(m *clustermap.Map, plan clustermap.Plan) float64 {
	var targetBytes, setSize float64
	for _, flow := range plan.Flows {
		pool := m.GetPool(flow.To)
		setSize = float64(pool.DataShards + pool.ParityShards)
		targetBytes += 2 * float64(flow.Bytes) * setSize / float64(pool.DataShards)
	}
	total := plan.SumFlows()
	sourceDrives, targetDrives := float64(max(plan.SourceDriveCount, 1)), float64(max(plan.TargetDriveCount, 1))
	driveSeconds := max(float64(total.Bytes)/sourceDrives/modelSourceDriveRate,
		targetBytes/targetDrives/modelTargetDriveRate)
	catalogSeconds := float64(total.Versions) * setSize /
		min(sourceDrives*modelSourceVersionRate, targetDrives*modelTargetVersionRate)
	steadySeconds := max(driveSeconds, catalogSeconds)
	return steadySeconds + min(steadySeconds, modelRampSeconds)
}

// getRunningSeconds returns the duration of an ended run, without pauses and stalls where those are known.
func (r *RunRecord) getRunningSeconds() float64 {
	return cmp.Or(r.RunningSeconds, r.EndTime.Sub(r.StartTime).Seconds())
}

// findReferenceRun returns the last run that shows the model's error, preferably one of kind, or nil.
func findReferenceRun(runs []RunRecord, kind clustermap.RunKind) (reference *RunRecord) {
	for _, run := range slices.Backward(runs) {
		if run.State != RunCompleted || run.getRunningSeconds() < minReferenceDuration.Seconds() || run.ModelSeconds == 0 {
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
func estimateDuration(s *state, kind clustermap.RunKind, plan clustermap.Plan) (seconds float64, basis string) {
	scale, basis := 1.0, "the speed of hard disks"
	if run := findReferenceRun(s.Runs, kind); run != nil {
		scale = (run.getRunningSeconds() - modelFixedSeconds) / run.ModelSeconds
		basis = fmt.Sprintf("the rate of run %d", run.ID)
	}
	seconds = modelFixedSeconds + scale*computeModelSeconds(s.Map, plan)
	total := plan.SumFlows()
	if limit := float64(s.Settings.Throttle.BytesPerSecond); limit > 0 &&
		float64(total.GetStoredBytes())/limit > seconds {
		seconds, basis = float64(total.GetStoredBytes())/limit, "the throttle of "+s.Settings.Throttle.String()
	}
	if s.Settings.Window != (clustermap.Window{}) {
		basis += ", not counting the time outside the window of " + s.Settings.Window.String()
	}
	return math.Ceil(seconds), basis
}

package control

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The model of a run's duration, for hard disks under a moderate load.
const (
	// modelDriveRate is the 70% of a hard disk's 150 MiB/s that seeks and clients leave to a run.
	modelDriveRate = 105 << 20
	// modelVersionRate is how many small versions the catalog of one set imports or removes in a second.
	modelVersionRate = 60_000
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
	plan, err := planRun(request, input, s.Map.Derive(s.LastEpoch+1), r.getTime())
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
	result.EstimatedSeconds, result.EstimateBasis = estimateDuration(s, plan)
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
	driveSeconds := max(float64(total.Bytes)/sourceDrives, targetBytes/targetDrives) / modelDriveRate
	catalogSeconds := float64(total.Versions) * setSize / min(sourceDrives, targetDrives) / modelVersionRate
	return max(driveSeconds, catalogSeconds)
}

// estimateDuration scales the model by its error in the last run that was long enough.
func estimateDuration(s *state, plan clustermap.Plan) (seconds float64, basis string) {
	scale, basis := 1.0, "the speed of hard disks"
	for _, run := range slices.Backward(s.Runs) {
		duration := run.EndTime.Sub(run.StartTime)
		if run.State == RunCompleted && duration >= minReferenceDuration && run.ModelSeconds > 0 {
			scale, basis = (duration.Seconds()-modelFixedSeconds)/run.ModelSeconds, fmt.Sprintf("the rate of run %d",
				run.ID)
			break
		}
	}
	seconds = modelFixedSeconds + scale*computeModelSeconds(s.Map, plan)
	total := plan.SumFlows()
	if limit := float64(s.Settings.Throttle.BytesPerSecond); limit > 0 &&
		float64(total.GetStoredBytes())/limit > seconds {
		seconds, basis = float64(total.GetStoredBytes())/limit, "the throttle of "+s.Settings.Throttle.String()
	}
	return math.Ceil(seconds), basis
}

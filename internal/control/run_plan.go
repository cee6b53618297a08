package control

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// nominalDriveBytesPerSecond is what one drive is assumed to move, verification
	// included, until the cluster has a run of its own to go by.
	nominalDriveBytesPerSecond = 30 << 20
	// minReferenceDuration is the shortest run whose rate is used for estimates.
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

func (c *coordinator) handlePlan(ctx context.Context, request Request) (RunPlan, error) {
	s := c.getState()
	plan, err := c.planRun(ctx, request, s.Map.Derive(s.LastEpoch+1))
	if err != nil {
		return RunPlan{}, err
	}
	total := plan.SumFlows()
	result := RunPlan{TotalVersions: total.Versions, TotalBytes: total.Bytes, Flows: []PlannedFlow{}}
	for _, flow := range plan.Flows {
		result.Flows = append(result.Flows, PlannedFlow{s.Map.GetPool(flow.From).Name, s.Map.GetPool(flow.To).Name, Counts(flow.Tally)})
	}
	for _, fill := range plan.Fill {
		result.Pools = append(result.Pools, PlannedFill{s.Map.GetPool(fill.Pool).Name, fill.CapacityBytes, fill.BeforeBytes, fill.AfterBytes})
	}
	result.EstimatedSeconds, result.EstimateBasis = estimateDuration(s, plan)
	return result, nil
}

func estimateDuration(s *state, plan clustermap.Plan) (seconds float64, basis string) {
	driveCount := max(min(plan.SourceDriveCount, plan.TargetDriveCount), 1)
	costPerSecond := float64(driveCount) * nominalDriveBytesPerSecond
	basis = fmt.Sprintf("an assumed %d MiB/s on each of %d drives", nominalDriveBytesPerSecond>>20, driveCount)
	for _, run := range slices.Backward(s.Runs) {
		if duration := run.EndTime.Sub(run.StartTime); run.State == RunCompleted && duration >= minReferenceDuration && run.Total.Moved.Versions > 0 {
			costPerSecond, basis = getAmount(run.Total.Moved).GetCost()/duration.Seconds(), fmt.Sprintf("the rate of run %d", run.ID)
			break
		}
	}
	total := plan.SumFlows()
	seconds = getAmount(total).GetCost() / costPerSecond
	if limit := float64(s.Settings.Throttle.BytesPerSecond); limit > 0 && float64(total.GetStoredBytes())/limit > seconds {
		seconds, basis = float64(total.GetStoredBytes())/limit, "the throttle of "+s.Settings.Throttle.String()
	}
	return math.Ceil(seconds), basis
}

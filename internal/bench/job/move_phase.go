package job

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/wait"
)

// maxIdleBaseline is enough to measure the CPU time of a cluster that has no clients.
const maxIdleBaseline = 5 * time.Second

// errMoveLimit is the cause of the context of a move that has reached Move.Limit.
var errMoveLimit = errors.New("the move has reached its time limit")

// measureBaseline measures what the cluster uses with no move.
func (m *Move) measureBaseline(ctx context.Context) (err error) {
	duration := min(m.Baseline, maxIdleBaseline)
	if m.Rate > 0 {
		duration, err = m.Baseline, wait.Sleep(ctx, report.WarmUp)
	}
	if err != nil || duration == 0 {
		return err
	}
	readBytes := countShardReadBytes(m.Cluster, m.Cluster.GetNodes())
	m.baseline, err = m.Disks.measureUsage(m.Cluster, func() error { return wait.Sleep(ctx, duration) })
	m.baseline.SourceReadBytes = countShardReadBytes(m.Cluster, m.Cluster.GetNodes()) - readBytes
	return err
}

// runPhase adds one move, and the work that follows it, to the document.
func (m *Move) runPhase(ctx context.Context, move target.Move) error {
	spaceBefore, err := measureDiskSpace(m.Cluster)
	if err == nil && m.ColdCache {
		err = evictPageCache(m.Cluster)
	}
	if err != nil {
		return err
	}
	phase, err := m.measureMove(ctx, move)
	if len(phase.Samples) == 0 {
		return err
	}
	m.Log.Printf("moved %d versions in %.1f s", phase.GetMoved().Versions, phase.GetSeconds())
	if err == nil && !phase.IsUnfinished && move.Pool != "" {
		// A retired node closes each connection after one request, which would dominate the follow-up's latency.
		err = m.Session.SetEndpoints(target.ListEndpoints(m.Cluster, move.Pool))
	}
	if err == nil && !phase.IsUnfinished {
		err = m.measureFollowUp(ctx, phase.Cost)
	}
	spaceAfter, spaceErr := measureDiskSpace(m.Cluster)
	for pool, before := range spaceBefore {
		phase.Cost.FreedBytes += max(before-spaceAfter[pool], 0)
	}
	m.document.Phases = append(m.document.Phases, phase)
	if poolstore, ok := m.Cluster.(*target.Poolstore); ok && err == nil {
		var pools []byte
		pools, err = poolstore.Run(ctx, "pool", "list")
		m.Log.Printf("pools:\n%s", pools)
	}
	return errors.Join(err, spaceErr)
}

func (m *Move) measureMove(ctx context.Context, move target.Move) (phase report.Phase, err error) {
	predictedSeconds := m.predictSeconds(ctx, move)
	sources := slices.DeleteFunc(slices.Clone(m.Cluster.GetNodes()),
		func(node target.Node) bool { return isMoveTarget(m.Cluster, move, node.Pool) })
	readBytes := countShardReadBytes(m.Cluster, sources)
	resetPeakMemory(m.Cluster)
	m.Log.Printf("starting the %s", move.GetName())
	stopEviction := func() error { return nil }
	if m.EvictionInterval > 0 {
		stopEviction = startEviction(ctx, sources, m.EvictionInterval)
	}
	used, err := m.Disks.measureUsage(m.Cluster, func() (err error) {
		phase, err = m.runUntilLimit(ctx, move)
		return err
	})
	err = errors.Join(err, stopEviction())
	used.SourceReadBytes = countShardReadBytes(m.Cluster, sources) - readBytes
	phase.PredictedSeconds, phase.Cost = predictedSeconds, &used.Cost
	for index, disk := range used.Disks {
		used.Disks[index].IsTarget = isMoveTarget(m.Cluster, move, disk.Pool)
	}
	shape := getMoveShape(m.Cluster, move)
	if m.Disks != nil {
		used.RooflineBytesPerSecond = m.Disks.getMoveLimit(shape, clientDemand{})
	}
	if m.baseline.seconds == 0 {
		return phase, err
	}
	used.BaselineCores = m.baseline.CPUSeconds / m.baseline.seconds
	clientReadBytes := m.baseline.SourceReadBytes / m.baseline.seconds * used.seconds * shape.getSourceReadShare()
	used.SourceReadBytes -= clientReadBytes
	if m.Rate > 0 {
		used.TrafficCores = used.BaselineCores
		if m.Disks != nil {
			used.RemainingBytesPerSecond = m.Disks.getMoveLimit(shape, getClientDemand(m.baseline))
		}
	}
	return phase, err
}

// predictSeconds returns the estimate of a dry run, or zero if the store gives none.
func (m *Move) predictSeconds(ctx context.Context, move target.Move) float64 {
	poolstore, ok := m.Cluster.(*target.Poolstore)
	if !ok {
		return 0
	}
	plan, err := poolstore.PlanMove(ctx, move)
	if err != nil {
		m.Log.Printf("no prediction: %v", err)
	}
	return plan.EstimatedSeconds
}

// runUntilLimit leaves a move running, and marks its phase as unfinished, if it takes longer than m.Limit.
func (m *Move) runUntilLimit(ctx context.Context, move target.Move) (report.Phase, error) {
	if m.Limit > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, m.Limit, errMoveLimit)
		defer cancel()
	}
	phase, err := target.RunMove(ctx, m.Cluster, move)
	if err != nil && errors.Is(context.Cause(ctx), errMoveLimit) && len(phase.Samples) > 0 {
		phase.Name, phase.HasFailed, phase.IsUnfinished = move.GetName(), false, true
		return phase, nil
	}
	return phase, err
}

// measureFollowUp adds the flushes and compactions that follow a move to its cost. Under
// traffic it waits for m.Baseline, and otherwise until the servers have stopped writing.
func (m *Move) measureFollowUp(ctx context.Context, cost *report.Cost) error {
	if m.Baseline == 0 {
		return nil
	}
	used, err := measureUsage(m.Cluster, func() error {
		err := wait.Sleep(ctx, m.Baseline)
		if err == nil && m.Rate == 0 {
			_, err = waitUntilIdle(ctx, m.Cluster)
		}
		return err
	})
	cost.FollowUpSeconds, cost.FollowUpCPUSeconds = used.seconds, used.CPUSeconds
	return err
}

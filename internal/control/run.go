package control

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// RunState is the state of a rebalance or decommission.
type RunState string

// The run states. A stalled run is active and continues by itself when its cause ends.
const (
	RunRunning   RunState = "running"
	RunStalled   RunState = "stalled"
	RunStopped   RunState = "stopped"
	RunCompleted RunState = "completed"
	RunFailed    RunState = "failed"
)

// IsActive reports whether the run has not ended.
func (s RunState) IsActive() bool { return s == RunRunning || s == RunStalled }

// RunRecord is the durable account of a run. Only logged counters are ever shown,
// so they do not go backwards when the leader changes or a set is unreachable.
type RunRecord struct {
	clustermap.Run
	PoolName           string
	State              RunState
	Message            string
	StartedBy, EndedBy string
	EndTime            time.Time
	Total              clustermap.WalkReport
	Progress           float64 // see RunStatus
	// Reports holds the last report of each set, until the next run starts.
	Reports map[clustermap.SetID]clustermap.WalkReport
}

// runEnd is the outcome that a map change gives to the active run.
type runEnd struct {
	State   RunState
	Message string
}

func (r *RunRecord) mergeReports(reports map[clustermap.SetID]clustermap.WalkReport) {
	r.Reports = maps.Collect(maps.All(r.Reports))
	for set, report := range reports {
		if report.Run == r.ID {
			r.Reports[set] = report
		}
	}
	r.Total = clustermap.WalkReport{Run: r.ID}
	for _, report := range r.Reports {
		r.Total.Sealed.Add(report.Sealed)
		r.Total.Moved.Add(report.Moved)
		r.Total.Deleted.Add(report.Deleted)
		r.Total.Remaining.Add(report.Remaining)
		r.Total.FailedVersions += report.FailedVersions
		r.Total.SourceDigest += report.SourceDigest
		r.Total.TargetDigest += report.TargetDigest
	}
}

// advanceProgress waits until all of setCount sets have reported, because the total is too
// small before. It leaves the last percent to the end of the run, which may extend itself.
func (r *RunRecord) advanceProgress(setCount int) {
	const maxActiveProgress = 0.99
	if total := r.Total; len(r.Reports) >= setCount && total.Sealed.Versions > 0 {
		fraction := float64(total.Moved.Versions+total.Deleted.Versions) / float64(total.Sealed.Versions)
		r.Progress = max(r.Progress, min(fraction, maxActiveProgress))
	}
}

// isBalanced reports whether every sealed version is accounted for and both sides agree on what moved.
func (r *RunRecord) isBalanced() bool {
	accounted := r.Total.Moved
	accounted.Add(r.Total.Deleted)
	accounted.Add(r.Total.Remaining)
	return accounted == r.Total.Sealed && r.Total.SourceDigest == r.Total.TargetDigest
}

// runProgressLoop logs the sets' reports and ends the run when they are finished.
func (c *coordinator) runProgressLoop() {
	for {
		m := c.getState().Map
		c.machine.changed.waitUntil(c.ctx, getSetPollInterval(m), func() bool { return c.getState().Map != m })
		if c.ctx.Err() != nil {
			return
		}
		c.logBackgroundError("record progress", c.recordProgress())
		c.logBackgroundError("end the run", c.endRunIfFinished())
	}
}

// recordProgress logs the reports on the last run that have changed.
func (c *coordinator) recordProgress() error {
	c.progressLock.lock()
	defer c.progressLock.unlock()
	s := c.getState()
	run := s.getLastRun()
	if run == nil {
		return nil
	}
	changed := map[clustermap.SetID]clustermap.WalkReport{}
	for _, set := range s.Map.ListLiveSets() {
		report := c.getSetObservation(set).summary.Walk
		if report.StallReason = ""; report.Run == run.ID && report != run.Reports[set] {
			changed[set] = report
		}
	}
	if len(changed) > 0 {
		if err := c.commitCommand(command{Progress: changed}); err != nil {
			return err
		}
	}
	s = c.getState()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.progress.addSample(s.getLastRun(), s.Settings.Throttle, time.Now())
	return nil
}

// isWalkFinished reports whether every set has logged a finished walk under the current map.
func (c *coordinator) isWalkFinished(s *state) bool {
	run := s.getLastRun()
	return s.isOwnershipSettled() && !slices.ContainsFunc(s.Map.ListLiveSets(), func(set clustermap.SetID) bool {
		summary := c.getSetObservation(set).summary
		summary.Walk.StallReason = ""
		return summary.Epoch < s.Map.Epoch || !summary.Walk.Finished || summary.Walk != run.Reports[set]
	})
}

func (c *coordinator) endRunIfFinished() error {
	if run := c.getState().Map.Run; run != nil && run.Kind == clustermap.RunDecommission {
		if err := c.updateControlVoters(); err != nil {
			return err
		}
	}
	s := c.getState()
	if s.Map.Run == nil || !c.isWalkFinished(s) {
		return nil
	}
	run := s.getLastRun()
	end := judgeRun(run)
	if end.State == RunCompleted && run.Kind == clustermap.RunRebalance {
		if err := c.correctRebalance(s.Map); err != nil {
			return err
		}
	}
	if end.State == RunCompleted && run.Kind == clustermap.RunDecommission {
		blocker := c.findRetirementBlocker(s.Map, run.Pool)
		c.mutex.Lock()
		c.progress.setBlocker(blocker, time.Now())
		c.mutex.Unlock()
		if blocker != "" {
			return nil
		}
	}
	return c.changeMapAutomatically(kindRunEnd, func(change *mapChange) bool {
		change.Map.EndRun(end.State == RunCompleted)
		change.RunEnd = &end
		change.Operation.Subject, change.Operation.RunID, change.Operation.Message = run.PoolName, run.ID, cmp.Or(end.Message, string(end.State))
		return c.getState().Map == s.Map // otherwise the evidence is out of date
	})
}

// correctRebalance replaces m, and so keeps its run active, if the pools are out of balance again.
func (c *coordinator) correctRebalance(m *clustermap.Map) error {
	measured, err := c.measureCluster(c.ctx, m)
	if err != nil {
		return err
	}
	return c.changeMapAutomatically(kindRebalanceCorrection, func(change *mapChange) bool {
		change.Operation.RunID = m.Run.ID
		return c.getState().Map == m && change.Map.CorrectRebalance(measured)
	})
}

// judgeRun returns the outcome of a run whose walk is finished.
func judgeRun(run *RunRecord) runEnd {
	switch total := run.Total; {
	case total.FailedVersions > 0 || total.Remaining != (clustermap.Tally{}):
		return runEnd{RunFailed, fmt.Sprintf("%d versions could not be verified on their target and stay on their source; `poolstore migration failures` names them, and starting again retries them",
			max(total.FailedVersions, total.Remaining.Versions))}
	case !run.isBalanced():
		return runEnd{RunFailed, "the accounts of the sources and the targets do not balance; see `poolstore migration report`"}
	}
	return runEnd{State: RunCompleted}
}

// findRetirementBlocker returns why a drained pool cannot be retired yet, or "".
func (c *coordinator) findRetirementBlocker(m *clustermap.Map, pool clustermap.PoolID) string {
	isInPool := func(voter clustermap.Member) bool { return m.GetNode(voter.Node).Pool == pool }
	if slices.ContainsFunc(m.ControlVoters, isInPool) || !c.areVotersSettled(m) {
		return "the control group's voters are moving off the pool"
	}
	ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
	defer cancel()
	sets := m.ListPoolSets(pool)
	reasons, errs := mapConcurrently(sets, func(set clustermap.SetID) (string, error) { return c.sets.CheckEmpty(ctx, set) })
	for index, set := range sets {
		if errs[index] != nil {
			return fmt.Sprintf("the final scan of set %d failed: %v", set, errs[index])
		}
		if reasons[index] != "" {
			return fmt.Sprintf("set %d is not empty yet: %s", set, reasons[index])
		}
	}
	return ""
}

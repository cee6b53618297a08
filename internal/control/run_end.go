package control

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// isWalkFinished reports whether every set has logged a finished walk under the current map.
func (c *coordinator) isWalkFinished(s *state) bool {
	run := s.getLastRun()
	return s.isOwnershipSettled() && !slices.ContainsFunc(s.Map.ListLiveSets(), func(set clustermap.SetID) bool {
		summary := c.getSetObservation(set).summary
		return summary.Epoch < s.Map.Epoch || !summary.Walk.Finished || summary.Walk != run.Reports[set]
	})
}

func (c *coordinator) endRunIfFinished() error {
	if run := c.getState().Map.Run; run != nil && run.Kind == clustermap.RunDecommission {
		if err := c.applyDecision(membershipDecision{kindVoterChange, (*clusterSnapshot).moveControlVotes}); err != nil {
			return err
		}
	}
	s := c.getState()
	if s.Map.Run == nil || !c.isWalkFinished(s) {
		return nil
	}
	run := s.getLastRun()
	end := computeRunOutcome(run)
	if end.State == RunCompleted && run.Kind == clustermap.RunRebalance {
		if c.isAwaitingFreedSpace(s) {
			return c.updateDiversions(0)
		}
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
		return c.getState().Map == s.Map // otherwise the reports are out of date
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

// computeRunOutcome returns the outcome of a run whose walk is finished.
func computeRunOutcome(run *RunRecord) runEnd {
	switch total := run.Total; {
	case total.FailedVersions > 0 || total.Remaining != (clustermap.Tally{}):
		total.FailedVersions = max(total.FailedVersions, total.Remaining.Versions)
		return runEnd{RunFailed, describeFailures(total) +
			"; they stay on their source, `poolstore migration failures` names them, and starting again retries them"}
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

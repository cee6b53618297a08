package control

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// successorTimeout is how long a drained pool waits for a node that could take its last control vote, and so outlasts the restart of a process.
const successorTimeout = 10 * time.Second

// runSupervisor logs the progress of a run, describes it, and performs the steps that ChooseRunStep names.
type runSupervisor struct {
	*leaderTerm
	monitor      *healthMonitor
	maps         *mapChanger
	diverter     *slotDiverter
	progressLock channelLock // keeps logged reports in the order in which they were observed

	mutex    sync.Mutex
	progress progressTracker
}

// runProgressLoop logs the sets' reports and ends the run when they are finished.
func (r *runSupervisor) runProgressLoop() {
	for dueTime := time.Now(); ; {
		m := r.getState().Map
		wasWalking := r.isAnySetWalking(m)
		r.monitor.observed.waitUntil(r.ctx, getSetPollInterval(m), func() bool {
			return r.getState().Map != m || wasWalking && !r.isAnySetWalking(m)
		})
		if r.ctx.Err() != nil {
			return
		}
		isDue := !time.Now().Before(dueTime)
		if isDue {
			dueTime = time.Now().Add(progressLogInterval)
		}
		r.logBackgroundError("record progress", r.recordProgress(isDue))
		r.logBackgroundError("end the run", r.endRunIfFinished())
	}
}

func (r *runSupervisor) isAnySetWalking(m *clustermap.Map) bool {
	return m.Run != nil && slices.ContainsFunc(m.ListLiveSets(), func(set clustermap.SetID) bool {
		report := r.monitor.getSetObservation(set).Summary.Walk
		return report.Run != m.Run.ID || !report.Finished
	})
}

// recordProgress logs the reports on the last run that SelectChangedReports returns, and its measurement.
func (r *runSupervisor) recordProgress(isDue bool) error {
	r.progressLock.lock()
	defer r.progressLock.unlock()
	entry := controlstate.Command{Progress: policy.SelectChangedReports(r.monitor.takeSnapshot(0), isDue)}
	if s := r.getState(); s.Map.Run != nil {
		r.observeRun(s, s.GetLastRun())
		if isDue || len(entry.Progress) > 0 {
			entry.Measurement = r.measureRun(s, s.GetLastRun())
		}
	}
	if len(entry.Progress) == 0 && entry.Measurement == nil {
		return nil
	}
	return r.commitCommand(entry)
}

// moveVotesOffDrainingPool takes mapLock only for a change. A command can hold it for seconds, in which no progress would be logged.
func (r *runSupervisor) moveVotesOffDrainingPool() error {
	s := r.monitor.takeSnapshot(0)
	if s.Map.Run == nil || s.Map.Run.Kind != clustermap.RunDecommission || len(policy.MoveControlVotes(s, new(*s.Map))) == 0 {
		return nil
	}
	return r.maps.applyDecision(policy.MembershipDecision{Kind: controlstate.KindVoterChange, Decide: policy.MoveControlVotes})
}

func (r *runSupervisor) endRunIfFinished() error {
	if err := r.moveVotesOffDrainingPool(); err != nil {
		return err
	}
	s := r.monitor.takeSnapshot(0)
	step, end := policy.ChooseRunStep(s)
	switch step {
	case policy.RunStepWait:
		return nil
	case policy.RunStepCheckBalance:
		if r.isAwaitingFreedSpace(s) {
			return r.diverter.updateDiversions()
		}
		if err := r.correctRebalance(s.Map); err != nil {
			return err
		}
	case policy.RunStepProveEmpty:
		blocker := r.findRetirementBlocker(s)
		r.mutex.Lock()
		r.progress.setBlocker(blocker, time.Now())
		r.mutex.Unlock()
		if blocker != "" {
			return nil
		}
	}
	run := s.GetLastRun()
	startTime := run.StartTime
	if drain := s.DescribeDrain(run, run.State); drain != nil {
		startTime = drain.Runs[0].StartTime
	}
	if len(s.ListOverriddenSets(startTime, time.Time{})) > 0 {
		if err := r.recordFinalReports(); err != nil {
			return err
		}
	}
	return r.maps.changeMapAutomatically(controlstate.KindRunEnd, func(change *controlstate.MapChange) bool {
		change.Map.EndRun(end.State == controlstate.RunCompleted)
		change.RunEnd = &end
		change.Operation.Subject, change.Operation.RunID = run.FormatPoolNames(), run.ID
		change.Operation.Message = cmp.Or(end.Message, string(end.State))
		return r.getState().Map == s.Map // otherwise the reports are out of date
	})
}

// recordFinalReports logs a new report of every set. A target's last one may predate its last imports, which would count as missing.
func (r *runSupervisor) recordFinalReports() error {
	startTime := time.Now()
	silent, err := r.monitor.waitForSets(func(_ clustermap.SetID, observation clusterhealth.SetObservation) bool {
		return observation.Err == nil && observation.StartTime.After(startTime)
	})
	if err != nil {
		return err
	}
	if len(silent) > 0 {
		return fmt.Errorf("%w: no answer from %s", ErrUnavailable, r.monitor.describeSets(r.getState().Map, silent))
	}
	return r.recordProgress(true)
}

// closeLastRun precedes a start, after which the sets no longer report on the last run. If that was stopped, it logs
// the report with which each source has ended it. The caller holds mapLock.
func (r *runSupervisor) closeLastRun() error {
	s := r.getState()
	run := s.GetLastRun()
	if run == nil || run.State != controlstate.RunStopped {
		return nil
	}
	lagging, err := r.monitor.waitForSets(func(set clustermap.SetID, observation clusterhealth.SetObservation) bool {
		report, exists := run.Reports[set]
		return observation.Summary.Epoch >= s.Map.Epoch || s.Map.FindAbandonment(set) != nil || exists && report.Remaining == (clustermap.VersionCounts{})
	})
	if err == nil && len(lagging) > 0 {
		err = fmt.Errorf("the account of run %d is still waiting for %s; restore its quorum and try again", run.ID, r.monitor.describeSets(s.Map, lagging))
	}
	if err != nil {
		return err
	}
	return r.recordProgress(true)
}

// correctRebalance replaces m, and so keeps its run active, if the pools are out of balance again.
func (r *runSupervisor) correctRebalance(m *clustermap.Map) error {
	measured, err := r.monitor.measureCluster(r.ctx, m)
	if err != nil {
		return err
	}
	return r.maps.changeMapAutomatically(controlstate.KindRebalanceCorrection, func(change *controlstate.MapChange) bool {
		change.Operation.RunID = m.Run.ID
		return r.getState().Map == m && change.Map.CorrectRebalance(measured)
	})
}

// findRetirementBlocker returns why the drained pools cannot be retired yet, or "".
func (r *runSupervisor) findRetirementBlocker(s *clusterhealth.Snapshot) string {
	m, pools := s.Map, s.Map.Run.ListPools()
	isInPool := func(voter clustermap.Member) bool { return slices.Contains(pools, m.GetNode(voter.Node).Pool) }
	// A vote that stays has no successor. That is unknown until every node has been called, and while one may only be restarting.
	mayMoveVote := len(policy.MoveControlVotes(s, new(*m))) > 0 || slices.ContainsFunc(m.ListMemberNodes(), func(node clustermap.Node) bool {
		observation := s.Nodes[node.ID]
		return errors.Is(observation.Err, clusterhealth.ErrNotContacted) || observation.IsDown() && s.Now.Sub(observation.DownSince) < successorTimeout
	})
	if slices.ContainsFunc(m.ControlVoters, isInPool) && mayMoveVote || !r.areVotersSettled(m) {
		return "the control group's voters are moving off the pool"
	}
	ctx, cancel := context.WithTimeout(r.ctx, finalScanTimeout)
	defer cancel()
	sets := m.ListPoolSets(pools...)
	reasons, errs := mapConcurrently(sets, func(set clustermap.SetID) (string, error) {
		if reason, err := r.catalogs.CheckEmpty(ctx, set); reason != "" || err != nil {
			return reason, err
		}
		return r.agent.services.FindScrubBlocker(ctx, set)
	})
	for index, set := range sets {
		if errs[index] != nil {
			return fmt.Sprintf("the final scan of set %d failed: %v", set, errs[index])
		}
		if reasons[index] != "" {
			return fmt.Sprintf("set %d is not empty yet: %s", set, reasons[index])
		}
	}
	return r.findUnresolvedRead(m, sets)
}

// findUnresolvedRead names a node that may read from the empty sets without having followed its version to
// the new pool or reported its deletion, or returns "". A read does one of these within about a second.
func (r *runSupervisor) findUnresolvedRead(m *clustermap.Map, sets []clustermap.SetID) string {
	nodes, pollNumber := m.ListGatewayNodes(), r.monitor.requestNodePoll(0)
	r.monitor.waitForNodes(nodes, statusTimeout, func(observation clusterhealth.NodeObservation) bool {
		return !observation.IsAwaited(pollNumber)
	})
	for _, node := range nodes {
		observation := r.monitor.getNodeObservation(node.ID)
		if observation.IsAwaited(pollNumber) || !observation.IsDown() &&
			slices.ContainsFunc(observation.Report.ReadSets, func(set clustermap.SetID) bool { return slices.Contains(sets, set) }) {
			return fmt.Sprintf("node %s has not confirmed that its reads have left the pool", node.Name)
		}
		if owner := r.findSilentLeaseHolder(m, observation, sets); owner != nil {
			return fmt.Sprintf("node %s does not answer, and its GET may still read the pool; its lease ends within %v",
				owner.Name, catalog.ReadLeaseDuration)
		}
	}
	return ""
}

// findSilentLeaseHolder returns a node that is down and has a lease at one of voter's replicas of sets, or nil.
func (r *runSupervisor) findSilentLeaseHolder(
	m *clustermap.Map, voter clusterhealth.NodeObservation, sets []clustermap.SetID,
) *clustermap.Node {
	for _, described := range voter.Report.Replicas {
		for _, owner := range described.LeaseHolders {
			if node := m.GetNode(owner); node != nil && !node.Evicted && !voter.IsDown() &&
				slices.Contains(sets, described.Set) && r.monitor.getNodeObservation(owner).IsDown() {
				return node
			}
		}
	}
	return nil
}

// isAwaitingFreedSpace keeps a finished rebalance active for a moment, because only it returns diverted slots.
func (r *runSupervisor) isAwaitingFreedSpace(s *clusterhealth.Snapshot) bool {
	movedBytes := map[clustermap.SetID]int64{}
	for set, report := range s.GetLastRun().Reports {
		movedBytes[set] = report.Moved.Bytes + report.Deleted.Bytes
	}
	if !s.Map.MayReturnSlots(s.MeasureSpace(), movedBytes) {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.progress.finishTime.IsZero() {
		r.progress.finishTime = time.Now()
	}
	return time.Since(r.progress.finishTime) < freedSpaceTimeout
}

package control

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// runStep is what must happen before the active run can end.
type runStep string

const (
	runStepWait         runStep = "wait for the walks"
	runStepCheckBalance runStep = "check the balance" // which may extend the run
	runStepProveEmpty   runStep = "prove the pool empty"
	runStepEnd          runStep = "end"
)

// chooseRunStep returns the next step, and the run's outcome if that step succeeds.
func (s *clusterSnapshot) chooseRunStep() (runStep, runEnd) {
	if s.Map.Run == nil || !s.isWalkFinished() {
		return runStepWait, runEnd{}
	}
	switch end := computeRunOutcome(s.getLastRun()); {
	case end.State != RunCompleted:
		return runStepEnd, end
	case s.Map.Run.Kind == clustermap.RunRebalance:
		return runStepCheckBalance, end
	default:
		return runStepProveEmpty, end
	}
}

// isWalkFinished reports whether every set has logged a finished walk under the current map.
func (s *clusterSnapshot) isWalkFinished() bool {
	run := s.getLastRun()
	return s.isOwnershipSettled() && !slices.ContainsFunc(s.Map.ListLiveSets(), func(set clustermap.SetID) bool {
		summary := s.sets[set].summary
		return summary.Epoch < s.Map.Epoch || !summary.Walk.Finished || summary.Walk != run.Reports[set]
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
		return runEnd{RunFailed, "the accounts of the sources and the targets do not balance; " +
			"see `poolstore migration report`"}
	}
	return runEnd{State: RunCompleted}
}

// selectChangedReports returns the reports on the last run that differ from the
// logged ones: all if isDue, otherwise each set's first and last.
func (s *clusterSnapshot) selectChangedReports(isDue bool) map[clustermap.SetID]clustermap.WalkReport {
	run, changed := s.getLastRun(), map[clustermap.SetID]clustermap.WalkReport{}
	if run == nil {
		return nil
	}
	for _, set := range s.Map.ListLiveSets() {
		// Between a diversion's seal and its epoch, a set counts the slots that it keeps as part of the run.
		summary := s.sets[set].summary
		isDiverting := summary.Epoch < s.Map.Epoch && len(s.Map.ListKeptSlots(set)) > 0
		report, logged := summary.Walk, run.Reports[set]
		if report.Run == run.ID && report != logged && !isDiverting && (isDue || report.Finished || logged.Run == 0) {
			changed[set] = report
		}
	}
	return changed
}

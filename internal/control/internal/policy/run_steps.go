package policy

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// RunStep is what must happen before the active run can end.
type RunStep string

// The steps. The two checks come after the walks, and before the end.
const (
	RunStepWait         RunStep = "wait for the walks"
	RunStepCheckBalance RunStep = "check the balance" // which may extend the run
	RunStepProveEmpty   RunStep = "prove the pool empty"
	runStepEnd          RunStep = "end"
)

// ChooseRunStep returns the next step, and the run's outcome if that step succeeds.
func ChooseRunStep(s *clusterhealth.Snapshot) (RunStep, controlstate.RunEnd) {
	if s.Map.Run == nil || !isWalkFinished(s) {
		return RunStepWait, controlstate.RunEnd{}
	}
	switch end := computeRunOutcome(s.GetLastRun()); {
	case end.State != controlstate.RunCompleted:
		return runStepEnd, end
	case s.Map.Run.Kind == clustermap.RunRebalance:
		return RunStepCheckBalance, end
	default:
		return RunStepProveEmpty, end
	}
}

// isWalkFinished reports whether every set has logged a finished walk under the current map.
func isWalkFinished(s *clusterhealth.Snapshot) bool {
	run := s.GetLastRun()
	return s.IsOwnershipSettled() && !slices.ContainsFunc(s.Map.ListLiveSets(), func(set clustermap.SetID) bool {
		summary := s.Sets[set].Summary
		return summary.Epoch < s.Map.Epoch || !summary.Walk.Finished || !summary.Walk.HasSameSourceAccount(run.Reports[set])
	})
}

// computeRunOutcome returns the outcome of a run whose walk is finished.
func computeRunOutcome(run *controlstate.RunRecord) controlstate.RunEnd {
	switch total := run.Total; {
	case total.FailedVersions > 0 || total.Remaining != (clustermap.VersionCounts{}):
		total.FailedVersions = max(total.FailedVersions, total.Remaining.Versions)
		return controlstate.RunEnd{State: controlstate.RunFailed, Message: controlstate.DescribeFailures(total) +
			"; they stay on their source, `poolstore migration failures` names them, and starting again retries them"}
	case !run.IsBalanced():
		return controlstate.RunEnd{State: controlstate.RunFailed, Message: "the accounts of the sources and the targets do not balance; " +
			"see `poolstore migration report`"}
	}
	return controlstate.RunEnd{State: controlstate.RunCompleted}
}

// SelectChangedReports returns the reports on the last run that differ from the
// logged ones: all if isDue, otherwise each set's first and last.
func SelectChangedReports(s *clusterhealth.Snapshot, isDue bool) map[clustermap.SetID]clustermap.WalkReport {
	run, changed := s.GetLastRun(), map[clustermap.SetID]clustermap.WalkReport{}
	if run == nil {
		return nil
	}
	for _, set := range s.Map.ListLiveSets() {
		// Between a diversion's seal and its epoch, a set counts the slots that it keeps as part of the run.
		summary := s.Sets[set].Summary
		isDiverting := summary.Epoch < s.Map.Epoch && len(s.Map.ListDivertedSlots(set)) > 0
		report, logged := summary.Walk, run.Reports[set]
		isLast := report.Finished && !report.HasSameSourceAccount(logged)
		if report.Run == run.ID && report != logged && !isDiverting && (isDue || isLast || logged.Run == 0) {
			changed[set] = report
		}
	}
	return changed
}

package controlstate

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// An override takes a set's clustermap.MoveCounts back together with its records. The counts
// with which the set begins its later runs therefore show how much of an earlier run it has kept.

// maxRunsWithIntervals bounds the state, in which each of these runs takes up to 400 bytes for each set.
const maxRunsWithIntervals = 32

// MoveInterval has a set's counts at the start of a run, and in its last report on that run.
type MoveInterval struct {
	Start clustermap.MoveCounts `json:"Start,omitzero"`
	End   clustermap.MoveCounts `json:"End,omitzero"`
}

func getMoveIntervals(reports map[clustermap.SetID]clustermap.WalkReport) (intervals map[clustermap.SetID]MoveInterval) {
	for set, report := range reports {
		if !report.IsReceivedCounted {
			continue
		}
		if intervals == nil {
			intervals = map[clustermap.SetID]MoveInterval{}
		}
		intervals[set] = MoveInterval{Start: report.Earlier, End: report.SumMoveCounts()}
	}
	return intervals
}

func (s *State) dropOldestIntervals() {
	if index := len(s.Runs) - maxRunsWithIntervals - 1; index >= 0 {
		s.Runs = slices.Clone(s.Runs)
		run := &s.Runs[index]
		if run.Intervals != nil && s.GetLoggedFormatVersion() >= clustermap.FormatVersion6 {
			run.SurvivingMoves = new(run.countSurvivingMoves(s.Runs[index+1:]))
		}
		run.Intervals = nil
	}
}

func getMinimumCounts(a, b clustermap.VersionCounts) clustermap.VersionCounts {
	a.Subtract(a.GetExcess(b))
	return a
}

// countSurvivingMoves returns the removals and imports of the run that the sets still had at the start of each of laterRuns.
func (r *RunRecord) countSurvivingMoves(laterRuns []RunRecord) clustermap.MoveCounts {
	if r.SurvivingMoves != nil {
		return *r.SurvivingMoves
	}
	kept := clustermap.MoveCounts{Moved: r.Total.Moved, Received: r.Total.Received}
	for set, interval := range r.Intervals {
		// A target's last report may predate its last imports. Its start of the next run includes them.
		if len(laterRuns) > 0 {
			unreported := laterRuns[0].Intervals[set].Start.Received.GetExcess(interval.End.Received)
			kept.Received.Add(unreported)
			interval.End.Received.Add(unreported)
		}
		lowest := interval.End
		for index := range laterRuns {
			if later, exists := laterRuns[index].Intervals[set]; exists {
				lowest.Moved = getMinimumCounts(lowest.Moved, later.Start.Moved)
				lowest.Received = getMinimumCounts(lowest.Received, later.Start.Received)
			}
		}
		start, end := interval.Start, interval.End
		kept.Moved.Subtract(getMinimumCounts(end.Moved.GetExcess(lowest.Moved), end.Moved.GetExcess(start.Moved)))
		kept.Received.Subtract(getMinimumCounts(end.Received.GetExcess(lowest.Received), end.Received.GetExcess(start.Received)))
	}
	for _, set := range r.Abandoned.Sets { // Their versions are counted as abandoned, and not again as missing.
		kept.Received.Subtract(r.Intervals[set].End.Received.GetExcess(r.Intervals[set].Start.Received))
	}
	return kept
}

// runLoss bounds what overrides have lost of a run's moved versions: at least missing, and at most unchecked more.
type runLoss struct{ missing, unchecked clustermap.VersionCounts }

// computeLoss takes the run's kept moves, and an upper bound of the versions that earlier runs had imported and not removed.
func (r *RunRecord) computeLoss(kept clustermap.MoveCounts, duplicates clustermap.VersionCounts) runLoss {
	// A target does not count a duplicate again, but a client may have deleted it before this run.
	uncounted := kept.Moved.GetExcess(kept.Received)
	missing, unchecked := uncounted.GetExcess(duplicates), getMinimumCounts(uncounted, duplicates)
	if missing.Versions == 0 { // A target does not count the parts that a completion has copied before the walk.
		missing = clustermap.VersionCounts{}
	}
	// A target may have counted a version that its source has not removed as moved, which hides a lost one.
	unchecked.Add(r.Total.Deleted)
	unchecked.Add(r.Total.Remaining)
	return runLoss{missing, getMinimumCounts(unchecked, r.Total.Moved.GetExcess(missing))}
}

// countLosses returns the losses of the ended runs, as far as the sets' reports on them and on later runs show them.
func (s *State) countLosses() map[clustermap.RunID]runLoss {
	runs, losses := s.Runs, map[clustermap.RunID]runLoss{}
	var duplicates clustermap.VersionCounts // at most these are on both a source and a target
	for index, run := range runs {
		switch {
		case run.State.IsActive(): // Its reports are from different instants.
		case run.Total.IsReceivedCounted:
			kept := run.countSurvivingMoves(runs[index+1:])
			kept.Received.Add(run.Abandoned.Moved)
			losses[run.ID] = run.computeLoss(kept, duplicates)
			duplicates.Add(kept.Received)
			duplicates = duplicates.GetExcess(kept.Moved)
		default:
			duplicates.Add(run.Total.Remaining)
		}
		// The owner imports nothing of a version whose body is lost.
		duplicates.Add(clustermap.VersionCounts{Versions: run.LostBodies.VersionCount, Bytes: run.LostBodies.Bytes})
		if run.State == RunCompleted {
			duplicates = clustermap.VersionCounts{}
		}
	}
	return losses
}

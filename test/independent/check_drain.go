package main

import "slices"

// checkDrain requires that the final report sums every decommission run of pool-1.
func checkDrain(commands []*command) (found violations) {
	var report commandOutput
	movedCounts := map[int64]int64{} // by run ID, the most that any command showed
	for _, c := range commands {
		output := c.parseOutput()
		if c.Line == finalReport {
			report = output
		}
		for _, run := range []runStatus{output.runStatus, output.Run} {
			if run.Pool == "pool-1" && run.RunID != 0 {
				movedCounts[run.RunID] = max(movedCounts[run.RunID], run.MovedVersions)
			}
		}
	}
	if len(movedCounts) < 2 || report.RunID == 0 { // checkReports requires the report.
		return nil
	}
	drain := report.Drain
	for runID, movedCount := range movedCounts {
		if !slices.ContainsFunc(drain.Runs, func(r runStatus) bool {
			return r.RunID == runID && r.Account.Moved.add(r.Account.Lost).Versions >= movedCount
		}) {
			found.addf("incomplete-report", "", "`%s` lacks run %d or some of its %d moved versions", finalReport, runID, movedCount)
		}
	}
	var moved, deleted versionCounts
	for _, run := range drain.Runs {
		moved, deleted = moved.add(run.Account.Moved), deleted.add(run.Account.Deleted)
	}
	if drain.Moved != moved || drain.Deleted != deleted || drain.Sealed.add(drain.Changed) != moved.add(deleted).add(drain.Lost) || drain.SourceDigest != drain.TargetDigest {
		found.addf("unbalanced-account", "", "the sum of the runs in `%s`: %+v", finalReport, drain)
	}
	return found
}

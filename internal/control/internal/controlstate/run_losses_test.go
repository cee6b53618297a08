package controlstate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestLossOfARunLiesBetweenItsBounds(t *testing.T) {
	type runCounts struct{ moved, received, deleted, remaining int64 }
	for name, test := range map[string]struct {
		runs               []runCounts
		missing, unchecked int64
	}{
		"only lost versions":          {[]runCounts{{moved: 30, received: 20}}, 10, 0},
		"duplicates of a stopped run": {[]runCounts{{moved: 10, received: 13, remaining: 30}, {moved: 30, received: 27}}, 0, 3},
		"duplicates and a loss":       {[]runCounts{{moved: 10, received: 13, remaining: 30}, {moved: 30, received: 20}}, 7, 3},
		"after a completed run":       {[]runCounts{{moved: 10, received: 13, deleted: 3}, {moved: 30, received: 27}}, 3, 0},
		"deleted after its import":    {[]runCounts{{moved: 30, received: 30, deleted: 1}}, 0, 1},
		"imported before a stop":      {[]runCounts{{moved: 30, received: 30, remaining: 2}}, 0, 2},
	} {
		t.Run(name, func(t *testing.T) {
			var s State
			for index, counts := range test.runs {
				run := RunRecord{State: RunCompleted, Total: clustermap.WalkReport{IsReceivedCounted: true}}
				run.ID = clustermap.RunID(index + 1)
				run.Total.Moved.Versions, run.Total.Received.Versions = counts.moved, counts.received
				run.Total.Deleted.Versions, run.Total.Remaining.Versions = counts.deleted, counts.remaining
				if counts.remaining > 0 {
					run.State = RunStopped
				}
				s.Runs = append(s.Runs, run)
			}
			last := s.GetLastRun().ID
			loss := s.countLosses()[last]
			require.Equal(t, []int64{test.missing, test.unchecked}, []int64{loss.missing.Versions, loss.unchecked.Versions})
		})
	}
}

// A completion copies the parts of its upload to the owner, which then does not count them as received.
func TestBytesWithoutAVersionAreNoLoss(t *testing.T) {
	var run RunRecord
	run.Total.Moved = clustermap.VersionCounts{Versions: 30, Bytes: 900}
	kept := clustermap.MoveCounts{Moved: run.Total.Moved, Received: clustermap.VersionCounts{Versions: 30, Bytes: 800}}
	require.Zero(t, run.computeLoss(kept, clustermap.VersionCounts{}))
}

package controlstate

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

var historyStartTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func newStateAtFormat(format clustermap.FormatVersion) *State {
	return &State{Map: &clustermap.Map{FormatVersion: format}}
}

// fillHistory adds maxOperations commands, one a second from startTime on. For speed, only the last one drops older records.
func fillHistory(s *State, startTime time.Time) {
	for index := range maxOperations {
		s.Operations = append(s.Operations, Operation{ID: NewOperationID(), Kind: KindKeyCreate, Time: startTime.Add(time.Duration(index) * time.Second)})
	}
	s.recordOperation(s.Operations[len(s.Operations)-1])
}

// startRun appends a stopped run as activatePending does.
func startRun(s *State, run RunRecord) {
	run.State, run.ID = RunStopped, 1
	if last := s.GetLastRun(); last != nil {
		run.ID = last.ID + 1
	}
	run.StartTime = historyStartTime.Add(time.Duration(run.ID) * time.Hour)
	run.EndTime = run.StartTime.Add(time.Minute)
	s.appendRun(run)
	s.dropOldestIntervals()
}

func recordOverride(s *State, overrideTime time.Time) {
	s.recordOperation(Operation{ID: NewOperationID(), Kind: KindForcedRecovery, Subject: "set 2", Actor: ClusterActor, Time: overrideTime})
}

func TestLaterCommandsDisplaceNoOverrideAndNoPendingChange(t *testing.T) {
	for format, expectedCount := range map[clustermap.FormatVersion]int{clustermap.FormatVersion5: 0, clustermap.FormatVersion6: maxOperations + 1} {
		s := newStateAtFormat(format)
		recordOverride(s, historyStartTime) // before every run
		startRun(s, RunRecord{})
		recordOverride(s, s.Runs[0].StartTime.Add(time.Second))
		for index := range maxOperations + 1 {
			revocation := Operation{ID: fmt.Sprint(index), Kind: KindKeyRevoke}
			revocation.MarkUnconfirmed()
			s.Operations = append(s.Operations, revocation)
		}
		fillHistory(s, historyStartTime)
		require.Len(t, s.ListPendingChanges(), expectedCount)
		require.Equal(t, expectedCount == 0, s.DescribeRunAccount(&s.Runs[0]).Balanced)
		require.Len(t, s.Operations, maxOperations+expectedCount+min(expectedCount, 1))
	}
}

func TestLaterRunsHideNoLossAndNoRunOfAPool(t *testing.T) {
	s, moved := newStateAtFormat(clustermap.FormatVersion6), clustermap.VersionCounts{Versions: 10}
	first := RunRecord{Total: clustermap.WalkReport{Sealed: moved, Moved: moved, Received: moved, IsReceivedCounted: true},
		Intervals: map[clustermap.SetID]MoveInterval{2: {End: clustermap.MoveCounts{Received: moved}}}}
	first.Kind, first.Pool = clustermap.RunDecommission, 1
	startRun(s, first)
	recordOverride(s, s.Runs[0].EndTime.Add(time.Second))
	later := RunRecord{Run: first.Run, Intervals: map[clustermap.SetID]MoveInterval{2: {}}} // The target has lost its imports.
	for range maxRuns {
		startRun(s, later)
	}
	drain := s.DescribeDrain(s.GetLastRun(), RunStopped)
	require.Equal(t, []Counts{Counts(moved), Counts(moved)}, []Counts{drain.Sealed, drain.Missing})
	for range maxRuns {
		startRun(s, RunRecord{})
	}
	require.Len(t, s.Runs, maxRuns)
}

func TestHistoryKnowsWhichOperationsItMayHaveForgotten(t *testing.T) {
	s, now := newStateAtFormat(clustermap.FormatVersion6), historyStartTime.Add(24*time.Hour)
	oldID, recentID := NewDatedOperationID(historyStartTime), NewDatedOperationID(now)
	check := func(expected ...bool) {
		t.Helper()
		require.Equal(t, expected, []bool{s.MayHaveForgotten("undated", now), s.MayHaveForgotten(oldID, now), s.MayHaveForgotten(recentID, now)})
	}
	check(false, false, false)
	fillHistory(s, historyStartTime.Add(time.Minute))
	check(true, true, false)
	s.recordOperation(Operation{ID: "override", Kind: KindForcedRecovery, Subject: "slot ownership", Time: now})
	check(true, true, true)
}

func FuzzDatedOperationID(f *testing.F) {
	f.Add(NewDatedOperationID(historyStartTime))
	f.Fuzz(func(t *testing.T, id string) {
		require.False(t, getEarliestExecutionTime(id, historyStartTime).After(historyStartTime))
	})
}

package recovery

import (
	"flag"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/models/explorer"
)

var fullFlag = flag.Bool("full", false, "also search two candidacies with two restarts: 19 million states, over 4 GiB")

func TestProtocolIsSafe(t *testing.T) {
	models := []*Model{
		{VoterCount: 5, MaxCandidacies: 2, MaxRestarts: 1},
		{VoterCount: 5, MaxCandidacies: 1, MaxRestarts: 2},
		{VoterCount: 4, MaxCandidacies: 1, MaxRestarts: 2},
		{VoterCount: 3, MaxCandidacies: 2, MaxRestarts: 2},
	}
	if *fullFlag {
		models = append(models, &Model{VoterCount: 4, MaxCandidacies: 2, MaxRestarts: 2}, &Model{VoterCount: 5, MaxCandidacies: 2, MaxRestarts: 2})
	}
	for _, model := range models {
		result := explorer.Explore(model, model.NewState())
		require.Empty(t, result.Violation, "after: %s", strings.Join(result.Trace, ", "))
		t.Logf("%d voters, %d candidacies, %d restarts: %d states", model.VoterCount, model.MaxCandidacies, model.MaxRestarts, result.StateCount)
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		PollAfterRestart, RaiseTerm, RequireLogFloor, PollQuorum, PollLeader,
		PollRecoveredOnly, ConfirmVotes, FenceBeforeColdPoll, PollQuorumCold, CountStoppedLogs,
	} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			model := &Model{VoterCount: 3, MaxCandidacies: 1, MaxRestarts: 2, Disabled: rule}
			result := explorer.Explore(model, model.NewState())
			if result.Violation == "" {
				model = &Model{VoterCount: 5, MaxCandidacies: 1, MaxRestarts: 2, Disabled: rule}
				result = explorer.Explore(model, model.NewState())
			}
			requireViolation(t, result)
		})
	}
}

func requireViolation(t *testing.T, result explorer.Result) {
	require.NotEmpty(t, result.Violation)
	t.Logf("%s after: %s", result.Violation, strings.Join(result.Trace, ", "))
}

func TestMarksDetectEveryWitnessedRollback(t *testing.T) {
	result := explorer.Explore(MarkModel{MaxLogLength: 3, MaxExchanges: 2}, MarkState{})
	require.Empty(t, result.Violation, "after: %s", strings.Join(result.Trace, ", "))
	t.Logf("%d states", result.StateCount)
}

func TestEachRuleOfTheMarksIsNecessary(t *testing.T) {
	for _, rule := range []Rule{CompareDriveMarks, AwaitControlGroup, AwaitOtherPools, IgnoreLostMarks, CompareHistories, ReportMissingMark} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			requireViolation(t, explorer.Explore(MarkModel{MaxLogLength: 3, MaxExchanges: 2, Disabled: rule}, MarkState{}))
		})
	}
}

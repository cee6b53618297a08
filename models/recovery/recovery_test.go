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
	models := []Model{{MaxCandidacies: 2, MaxRestarts: 1}, {MaxCandidacies: 1, MaxRestarts: 2}}
	if *fullFlag {
		models = append(models, Model{MaxCandidacies: 2, MaxRestarts: 2})
	}
	for _, model := range models {
		result := explorer.Explore(model, NewState())
		require.Empty(t, result.Violation, "after: %s", strings.Join(result.Trace, ", "))
		t.Logf("%+v: %d states", model, result.StateCount)
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		PollAfterRestart, RaiseTerm, RequireLogFloor, PollQuorum, PollLeader,
		PollRecoveredOnly, ConfirmVotes, FenceBeforeColdPoll,
	} {
		t.Run(string(rule), func(t *testing.T) {
			t.Parallel()
			result := explorer.Explore(Model{MaxCandidacies: 1, MaxRestarts: 2, Disabled: rule}, NewState())
			require.NotEmpty(t, result.Violation)
			t.Logf("%s after: %s", result.Violation, strings.Join(result.Trace, ", "))
		})
	}
}

package unreaddelete

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/models/explorer"
)

// explore returns the first violation from any initial state.
func explore(model Model) (total explorer.Result) {
	for _, initial := range ListInitialStates() {
		result := explorer.Explore(model, initial)
		if result.Violation != "" {
			return result
		}
		total.StateCount += result.StateCount
	}
	return total
}

func TestProtocolIsSafe(t *testing.T) {
	result := explore(Model{})
	require.Empty(t, result.Violation, "after: %s", strings.Join(result.Trace, ", "))
	t.Logf("%d states", result.StateCount)
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		QueueForImportedRecord, QueueForImportedTombstone, ImportBeforeRemove, CompareReceipt, RequireSameEpoch,
	} {
		t.Run(string(rule), func(t *testing.T) {
			result := explore(Model{Disabled: rule})
			require.NotEmpty(t, result.Violation)
			t.Logf("%s after: %s", result.Violation, strings.Join(result.Trace, ", "))
		})
	}
}

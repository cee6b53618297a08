package latewrite

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/models/explorer"
)

func TestProtocolIsSafe(t *testing.T) {
	result := explorer.Explore(Model{}, NewInitialState())
	require.Empty(t, result.Violation, "after: %s", strings.Join(result.Trace, ", "))
	t.Logf("%d states", result.StateCount)
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		ReadPositionFirst, CompareLastPosition, CountProposedWrites, CountQueuedWrites, ProposeInQueueOrder,
		RaiseFloorInNewTerm, DropQueueInNewTerm, RaiseFloorForAcquire, DropQueueForAcquire,
	} {
		t.Run(string(rule), func(t *testing.T) {
			result := explorer.Explore(Model{Disabled: rule}, NewInitialState())
			require.NotEmpty(t, result.Violation)
			t.Logf("%s after: %s", result.Violation, strings.Join(result.Trace, ", "))
		})
	}
}

package sourceread

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/models/explorer"
)

func TestProtocolIsSafe(t *testing.T) {
	for _, isUpgrading := range []bool{false, true} {
		result := explorer.Explore(Model{}, NewState(isUpgrading))
		require.Empty(t, result.Violation, "after: %s", strings.Join(result.Trace, ", "))
		t.Logf("%d states", result.StateCount)
	}
}

func TestEachRuleIsNecessary(t *testing.T) {
	for _, rule := range []Rule{
		ComparePosition, CompareEpoch, SampleBeforeView, RequireSeal, RequireStillSealed, RequireListedSources,
		IgnoreUnlistedSources, RequireUpgrade, InheritUpgrade, CompareFollowerPosition,
	} {
		t.Run(string(rule), func(t *testing.T) {
			result := explorer.Explore(Model{Disabled: rule}, NewState(rule == RequireUpgrade || rule == InheritUpgrade))
			require.NotEmpty(t, result.Violation)
			t.Logf("%s after: %s", result.Violation, strings.Join(result.Trace, ", "))
		})
	}
}

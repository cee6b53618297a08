// Package explorertest has the two assertions that the test of every model makes.
package explorertest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/models/explorer"
)

// RequireSafe fails the test, with a trace, if a reachable state violates the model's property.
func RequireSafe[State comparable](t *testing.T, model explorer.Model[State], initial State) {
	t.Helper()
	result := explorer.Explore(model, initial)
	require.Empty(t, result.Violation, "after: %s", strings.Join(result.Trace, ", "))
	t.Logf("%d states", result.StateCount)
}

// RequireViolation fails the test unless a reachable state violates the model's property. It logs the trace.
func RequireViolation[State comparable](t *testing.T, model explorer.Model[State], initial State) {
	t.Helper()
	result := explorer.Explore(model, initial)
	require.NotEmpty(t, result.Violation, "all %d states are safe", result.StateCount)
	t.Logf("%s after: %s", result.Violation, strings.Join(result.Trace, ", "))
}

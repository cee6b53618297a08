package e2e_test

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/demo"
	"github.com/poolstore/poolstore/test/harness"
)

func TestDemoPassesAndRemovesItsData(t *testing.T) {
	directory := t.TempDir()
	output := harness.RunCLI(t, []string{"TMPDIR=" + directory}, "demo", "--versions", "2000", "--json")
	require.Zero(t, output.ExitCode, output.Stderr)
	var result demo.Result
	require.NoError(t, json.Unmarshal([]byte(output.Stdout), &result))
	require.Positive(t, result.RequestCount)
	require.Positive(t, result.Audit.TieredCount)
	require.Empty(t, result.Audit.Discrepancies)
	remaining, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, remaining)
}

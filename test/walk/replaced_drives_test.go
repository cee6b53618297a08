package walk_test

import (
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

// waitUntilStoppable returns as soon as `node check` approves stopping node.
func (f *fixture) waitUntilStoppable(node *devcluster.Node) {
	harness.WaitUntil(f.t, waitTimeout, "node check approves "+node.Name, func() error {
		if result := f.RunCLI("node", "check", node.Name); result.ExitCode != 0 {
			return errors.New(result.Stdout + result.Stderr)
		}
		return nil
	})
}

// The batches are verified, and no record references their extents yet. Meanwhile an operator replaces more
// of the target's drives than its parity covers, each with the approval of `node check`.
func TestDecommissionLosesNoVerifiedBatchWhileTargetDrivesAreReplacedInTurn(t *testing.T) {
	f := startFixture(t, harness.SmallShape)
	session := f.LoadVersions(bench.Mixed(), 400)
	f.setBreakpoint("verify_data")
	f.MustRunCLI("decommission", "start", "pool-1")
	f.waitForBreakpoint("verify_data")
	targets := f.GetPoolNodes("pool-2")
	for _, node := range targets[:harness.SmallShape.Parity+1] {
		f.waitUntilStoppable(node)
		require.NoError(t, node.Kill())
		require.NoError(t, os.RemoveAll(node.Drives[0]))
		require.NoError(t, os.Mkdir(node.Drives[0], 0o700))
		require.NoError(t, f.StartNodes(t.Context(), node))
	}
	f.waitUntilStoppable(targets[len(targets)-1])
	f.clearBreakpoint("verify_data")
	f.finishAndKillSource()
	f.RequireCleanAudit(session)
}

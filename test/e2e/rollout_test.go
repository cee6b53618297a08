package e2e_test

import (
	"bufio"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/test/harness"
)

// With one parity shard, stopping a second node loses the bodies that the first has not rebuilt.
func TestRecoveredProbeAndWaitingCheckGuardARollout(t *testing.T) {
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Mixed(), 1000)
	first, second := cluster.Nodes[0], cluster.Nodes[1]
	require.NoError(t, first.Kill())
	require.NoError(t, os.RemoveAll(first.Drives[0]))

	check := harness.NewCommand(t, cluster.GetCLIEnvironment(), "node", "check", second.Name, "--wait")
	stderr, err := check.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, check.Start())
	line, err := bufio.NewReader(stderr).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, line, "Waiting: set 1")

	require.NoError(t, cluster.StartNodes(t.Context(), first))
	require.Eventually(t, func() bool {
		status, _ := fetchURL(t, first.GetURL()+node.RecoveredPath, "", "")
		return status == http.StatusOK
	}, serverWaitTimeout, serverPollInterval)
	require.NoError(t, second.Kill())
	cluster.RequireCleanAudit(session)

	require.NoError(t, cluster.StartNodes(t.Context(), second))
	require.NoError(t, check.Wait())
}

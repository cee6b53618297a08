package main

import (
	"context"
	"io"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/test/harness"
)

func TestAlternatingMoveIsReportedWithNodesQueuesAndAVerdict(t *testing.T) {
	cluster := harness.StartCluster(t, 2, harness.SmallShape)
	t.Setenv("POOLSTORE_ENDPOINT", strings.Join(cluster.GetURLs(), ","))
	t.Setenv("POOLSTORE_ACCESS_KEY", cluster.AccessKey)
	t.Setenv("POOLSTORE_SECRET_KEY", cluster.SecretKey)
	executable, err := os.Executable()
	require.NoError(t, err)
	cli, err := target.NewCLI(executable)
	require.NoError(t, err)
	t.Chdir(t.TempDir())
	requireExit(t, 0, "load --record record --versions 300")
	// The move stays paused until the first resume, so it cannot end before one whole cycle.
	_, err = cli.Run(t.Context(), "migration", "pause")
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var commands sync.WaitGroup
	defer commands.Wait()
	defer cancel()
	for _, line := range []string{
		"watch --interval 500ms --output watch.json " + strings.Join(cluster.GetURLs(), " "),
		"run --record record --rate 100 --duration 1h --output traffic.json",
	} {
		commands.Go(func() { assert.Zero(t, runCommand(ctx, strings.Fields(line), io.Discard, os.Stderr), line) })
	}
	requireExit(t, 0, "phase decommission pool-1 --alternate 3s --output phase.json --binary %s", executable)
	cancel()
	commands.Wait()

	document, err := report.Load("phase.json")
	require.NoError(t, err)
	require.NotEmpty(t, document.Phases[0].Pauses)
	output := requireExit(t, 0, "report watch.json traffic.json phase.json")
	require.Regexp(t, `(?s)\nRPC messages/s .*[1-9].*\nraft_commit .*http://.*\nverdict: (inconclusive|not valid): `, output)
}

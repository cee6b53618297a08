// Package walk_test tests the walk on real processes, which it holds at chosen steps.
package walk_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/migration"
	"github.com/poolstore/poolstore/test/harness"
)

const (
	// breakpointVariable names a directory. While it holds a file with a step's name,
	// each worker stops after that step and creates the file STEP.PID.
	breakpointVariable = "WALK_BREAKPOINT_DIRECTORY"
	pollInterval       = 20 * time.Millisecond
	waitTimeout        = 3 * time.Minute
)

func TestMain(m *testing.M) {
	if directory := os.Getenv(breakpointVariable); directory != "" {
		migration.TestHookAfterStep = func(step string) { holdAtBreakpoint(filepath.Join(directory, step)) }
	}
	harness.RunMain(m)
}

func holdAtBreakpoint(path string) {
	for ; isPresent(path); time.Sleep(pollInterval) {
		if err := os.WriteFile(fmt.Sprintf("%s.%d", path, os.Getpid()), nil, 0o600); err != nil {
			return
		}
	}
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// fixture is a cluster in which pool-1 owns every slot and pool-2 is empty.
type fixture struct {
	*harness.Cluster
	t           *testing.T
	breakpoints string
}

func startFixture(t *testing.T, shape devcluster.PoolShape) *fixture {
	directory := t.TempDir()
	f := &fixture{harness.StartCluster(t, 1, shape, breakpointVariable+"="+directory), t, directory}
	_, err := f.AddPool(t.Context(), shape)
	require.NoError(t, err)
	return f
}

func (f *fixture) setBreakpoint(step string) {
	require.NoError(f.t, os.WriteFile(filepath.Join(f.breakpoints, step), nil, 0o600))
}

func (f *fixture) clearBreakpoint(step string) {
	require.NoError(f.t, os.Remove(filepath.Join(f.breakpoints, step)))
}

// waitForBreakpoint returns a node on which a worker has stopped after step.
func (f *fixture) waitForBreakpoint(step string) (worker *devcluster.Node) {
	require.Eventually(f.t, func() bool {
		for _, worker = range f.Nodes {
			if isPresent(filepath.Join(f.breakpoints, fmt.Sprintf("%s.%d", step, worker.PID))) {
				return true
			}
		}
		return false
	}, waitTimeout, pollInterval)
	return worker
}

func (f *fixture) getStatus() (status control.ClusterStatus) {
	f.DecodeCLI(&status, "status")
	return status
}

// findNode returns the node whose name getName finds in the cluster's status.
func (f *fixture) findNode(getName func(control.ClusterStatus) string) (node *devcluster.Node) {
	require.Eventually(f.t, func() bool {
		status, err := f.ConnectAdmin().GetStatus(f.t.Context())
		if err == nil {
			node, err = f.GetNode(getName(status))
		}
		return err == nil
	}, waitTimeout, pollInterval)
	return node
}

func getSourceLeader(status control.ClusterStatus) string  { return status.Sets[0].Leader }
func getTargetLeader(status control.ClusterStatus) string  { return status.Sets[1].Leader }
func getControlLeader(status control.ClusterStatus) string { return status.ControlLeader }

// finishAndAudit waits for the decommission, kills pool-1 and audits every version.
func (f *fixture) finishAndAudit(session *bench.Session) (run admin.RunStatus, report *bench.Report) {
	run = f.finishAndKillSource()
	require.NoError(f.t, session.SetEndpoints(f.GetURLs()))
	report, err := session.Audit(f.t.Context(), bench.AuditOptions{})
	require.NoError(f.t, err)
	require.NoError(f.t, report.Err())
	return run, report
}

func (f *fixture) finishAndKillSource() (run admin.RunStatus) {
	f.DecodeCLI(&run, "decommission", "status", "pool-1", "--wait")
	require.True(f.t, run.SafeToPowerOff)
	require.NoError(f.t, devcluster.KillNodes(f.GetPoolNodes("pool-1")...))
	return run
}

func (f *fixture) listShardFiles(pool string) (paths []string) {
	for _, node := range f.GetPoolNodes(pool) {
		matches, err := filepath.Glob(filepath.Join(node.Drives[0], "extents", "v1", "shards", "*", "*"))
		require.NoError(f.t, err)
		paths = append(paths, matches...)
	}
	return paths
}

func (f *fixture) sumShardBytes(pool string) (total int64) {
	for _, path := range f.listShardFiles(pool) {
		if info, err := os.Stat(path); err == nil {
			total += info.Size()
		}
	}
	return total
}

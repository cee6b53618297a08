package e2e_test

import (
	"bytes"
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/test/harness"
)

func TestCorruptCatalogIsCopiedFromTheLeader(t *testing.T) {
	for _, fileType := range []string{"MANIFEST-", "OPTIONS-"} {
		t.Run(fileType, func(t *testing.T) {
			cluster := harness.StartCluster(t, 1, harness.SmallShape)
			session := cluster.LoadVersions(bench.Small(), 500)
			damaged := cluster.Nodes[0]
			require.NoError(t, devcluster.StopNodes(damaged))
			require.NoError(t, filepath.WalkDir(filepath.Join(damaged.Drives[0], "catalog"), func(path string, entry fs.DirEntry, err error) error {
				if err == nil && strings.HasPrefix(entry.Name(), fileType) {
					return os.WriteFile(path, bytes.Repeat([]byte("corrupt"), 100), 0o600)
				}
				return err
			}))
			require.NoError(t, cluster.StartNodes(t.Context(), damaged))
			waitForLogText(t, damaged, "deleted a catalog replica whose vote the set has removed")
			require.Eventually(t, func() bool { return cluster.RunCLI("node", "check", cluster.Nodes[1].Name).ExitCode == 0 }, serverWaitTimeout, serverPollInterval)
			require.NoError(t, cluster.Nodes[1].Kill())
			cluster.RequireCleanAudit(session)
		})
	}
}

func TestWrongCatalogDirectoryOnEveryNodeDoesNotCreateAnEmptySet(t *testing.T) {
	catalogDirectory := t.TempDir()
	t.Setenv("POOLSTORE_CATALOG_DIR", catalogDirectory)
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	session := cluster.LoadVersions(bench.Mixed(), 500)
	require.NoDirExists(t, filepath.Join(cluster.Nodes[0].Drives[0], "catalog"))
	require.NoError(t, devcluster.KillNodes(cluster.Nodes...))

	t.Setenv("POOLSTORE_CATALOG_DIR", "")
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	require.ErrorContains(t, cluster.StartNodes(ctx, cluster.Nodes...), "not ready")
	require.NoError(t, devcluster.KillNodes(cluster.Nodes...))

	t.Setenv("POOLSTORE_CATALOG_DIR", catalogDirectory)
	require.NoError(t, cluster.StartNodes(t.Context(), cluster.Nodes...))
	cluster.RequireCleanAudit(session)
}

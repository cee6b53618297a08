//go:build released

package upgrade_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/fault"
)

// advancePosition makes the catalog of a stopped node give other IDs to the versions that it applies from now on.
func advancePosition(t *testing.T, node *devcluster.Node) {
	store, err := statemachine.Open(1, vfs.Default, filepath.Join(node.Drives[0], "catalog", "db"), statemachine.Resources{}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, store.GetTestHooks().FlushAsEarlierRelease(store.GetFormatVersion(), 7))
	require.NoError(t, store.Close())
}

func TestMajorityThatDivergedUnderAnEarlierReleaseServesNothing(t *testing.T) {
	t.Parallel()
	for _, releasedFormat := range []clustermap.FormatVersion{3, 4} {
		t.Run(fmt.Sprint("format ", releasedFormat), func(t *testing.T) {
			t.Parallel()
			newBinary, err := os.Executable()
			require.NoError(t, err)
			c := startMixedCluster(t, buildRelease(t, releasedFormat))
			c.session = c.LoadVersions(bench.Mixed(), 200)
			require.NoError(t, devcluster.KillNodes(c.Nodes...))
			advancePosition(t, c.Nodes[0])
			advancePosition(t, c.Nodes[1])

			c.selectBinary(newBinary)
			require.NoError(t, c.LaunchNodes(t.Context(), c.Nodes))
			require.Eventually(t, func() bool { return c.hasProblem(fault.KindCatalogDiverged) }, time.Minute, 100*time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err = c.ConnectS3(c.Nodes[0]).ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: new("poolbench")})
			require.ErrorContains(t, err, "StatusCode: 503")
			require.Contains(t, c.RunCLI("status").Stdout, "cluster recover 1 --keep NODE")

			c.MustRunCLI("cluster", "recover", "1", "--keep", c.Nodes[2].Name, "--yes")
			c.WaitUntilHealthy(2 * time.Minute)
			require.Eventually(t, func() bool { return c.hasProblem(fault.ReplicaRetained) }, time.Minute, 100*time.Millisecond)
			c.RequireCleanAudit(c.session)
		})
	}
}

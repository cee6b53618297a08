package features_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node"
)

// moveDrivesToSmallFilesystems restarts servers with each drive on its own tmpfs.
func (a *archive) moveDrivesToSmallFilesystems(size string, servers ...*devcluster.Node) {
	require.NoError(a.t, devcluster.KillNodes(servers...))
	for _, server := range servers {
		path := server.Drives[0]
		require.NoError(a.t, errors.Join(os.Rename(path, path+".original"), os.Mkdir(path, 0o700)))
		if err := syscall.Mount("tmpfs", path, "tmpfs", 0, "size="+size); err != nil {
			a.t.Skipf("mounting a tmpfs needs root: %v", err)
		}
		a.t.Cleanup(func() { require.NoError(a.t, syscall.Unmount(path, syscall.MNT_DETACH)) })
		require.NoError(a.t, os.CopyFS(path, os.DirFS(path+".original")))
	}
	require.NoError(a.t, a.StartNodes(a.t.Context(), servers...))
}

func (a *archive) waitForProbe(path string, expectedStatus int) {
	a.t.Helper()
	waitUntil(a.t, fmt.Sprintf("%s answers %d", path, expectedStatus), func() bool {
		response, err := http.Get(a.Nodes[0].GetURL() + path)
		require.NoError(a.t, err)
		require.NoError(a.t, response.Body.Close())
		return response.StatusCode == expectedStatus
	})
}

func TestFullClusterRefusesWritesUntilVersionsAreDeleted(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.addPool()
	a.moveDrivesToSmallFilesystems("200m", a.Nodes...)

	stored := map[string]string{}
	for _, size := range []int{9 << 20, 1 << 20, 50 << 10} { // one for each write path
		body := generateBody(size, size)
		for retryCount := 0; ; {
			key := fmt.Sprint("clip", len(stored))
			reply := a.sendRequest("PUT", key, body, "Expect: 100-continue")
			if reply.status == http.StatusOK {
				stored[key] = body
			} else if retryCount++; reply.status != http.StatusServiceUnavailable || retryCount > 3 { // a stream cannot follow a handoff
				require.Equal(t, http.StatusInsufficientStorage, reply.status, reply.body)
				break
			}
		}
	}
	a.waitForProbe(node.ReadinessPath, http.StatusServiceUnavailable)
	a.waitForProbe(node.ServingPath, http.StatusOK)
	var status control.ClusterStatus
	waitUntil(t, "the sets' leaders have checked the restarted drives", func() bool {
		var err error
		status, err = a.ConnectAdmin().GetStatus(t.Context())
		require.NoError(t, err)
		require.NotEmpty(t, status.Problems)
		return !slices.ContainsFunc(status.ProblemDetails, func(problem control.Problem) bool {
			return problem.Kind != control.ProblemSetNearlyFull && problem.Kind != fault.DriveFull
		})
	})
	require.Contains(t, strings.Join(status.Problems, "\n"), "nearly full sets of pool-2")
	for _, pool := range status.Pools {
		t.Logf("%s holds %d of %d bytes", pool.Name, pool.UsedBytes, pool.CapacityBytes)
		require.EqualValues(t, 400<<20, pool.CapacityBytes)
		require.Greater(t, pool.UsedBytes, pool.CapacityBytes/2, "the first pool hands its slots to the second")
	}

	for key, body := range stored {
		a.requireBody(key, body)
		a.requireSuccess("DELETE", key, "")
	}
	a.waitForProbe(node.ReadinessPath, http.StatusOK)
	waitUntil(t, "the space is free", func() bool { return strings.Contains(a.MustRunCLI("status"), "is healthy") })
	for index := range 3 {
		a.putVersion(fmt.Sprint("later", index), generateBody(index, 9<<20))
	}
}

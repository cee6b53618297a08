package features_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
)

func TestNewWritesFollowTheCapacityOfUnequalPools(t *testing.T) {
	t.Parallel()
	const versionCount = 3000
	a := startArchive(t)
	_, err := a.AddPool(t.Context(), devcluster.PoolShape{NodeCount: 3, DriveCount: 3, SetSize: 3, Parity: 1})
	require.NoError(t, err)
	a.MustRunCLI("rebalance", "start", "--wait")
	workload := bench.Small()
	workload.VersionsPerKey = 1
	a.LoadVersions(workload, versionCount)
	var pools []struct {
		VersionCount float64 `json:"version_count"`
	}
	waitUntil(t, "the pools count every version", func() bool {
		a.DecodeCLI(&pools, "pool", "list")
		return pools[0].VersionCount+pools[1].VersionCount >= versionCount
	})
	require.InDelta(t, 0.25, pools[0].VersionCount/versionCount, 0.05)
}

func TestBucketsStayReadableWhileAPoolIsAdded(t *testing.T) {
	t.Parallel()
	a := startVersionedArchive(t)
	a.putVersion("existing", "body")
	var clients sync.WaitGroup
	var isAdded atomic.Bool
	for nodeIndex := range a.Nodes {
		client, key := a.connectNode(nodeIndex), fmt.Sprint("node", nodeIndex)
		clients.Go(func() {
			for count := 1; !isAdded.Load() && !t.Failed(); count++ {
				assert.Equal(t, 200, client.sendRequest("PUT", key, "new").status)
				assert.Equal(t, "body", client.sendRequest("GET", "existing", "").body)
				assert.Equal(t, min(count, 1000), strings.Count(client.sendRequest("GET", "?versions&prefix="+key, "").body, "<Version>"))
			}
		})
	}
	t.Cleanup(clients.Wait)
	a.addPool()
	isAdded.Store(true)
	clients.Wait()
	require.Equal(t, a.connectNode(0).listTargets("", 1000), a.listTargets("", 1000))
	a.requireBody("existing", "body")
}

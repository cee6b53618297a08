package usage_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestOldCounterOfASilentSetYieldsToThatOfAReplica(t *testing.T) {
	testOldCounterOfASilentSet(t, 2, http.StatusForbidden)
}

func TestOldCounterOfASetWithoutAnyReplicaAdmitsNoWrite(t *testing.T) {
	testOldCounterOfASilentSet(t, 3, http.StatusServiceUnavailable)
}

// testOldCounterOfASilentSet fills a bucket behind a gateway's counter of set 2, and crashes crashCount of that set's 3 nodes.
func testOldCounterOfASilentSet(t *testing.T, crashCount, expectedStatus int) {
	nodetest.RunWithCluster(t, []int{7, 3}, func(t *testing.T, c *nodetest.Cluster) {
		const objectCount = 400
		createLimitedBucket(c, objectCount)
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.RequireRunCompletes()
		bucketID, keysBySet := c.GetAgent().GetSettings().GetBucket("limited").ID, map[clustermap.SetID][]string{}
		for index := range 10000 {
			_, owner := c.GetGateway().GetServices().Objects.GetOwner(bucketID, fmt.Sprint(index))
			keysBySet[owner] = append(keysBySet[owner], fmt.Sprint(index))
		}
		require.True(t, putObject(t, c.Servers[1], keysBySet[1][0]))
		time.Sleep(10 * time.Second)
		for _, key := range keysBySet[2][:objectCount-1] {
			require.True(t, putObject(t, c.Servers[0], key))
		}
		require.False(t, putObject(t, c.Servers[0], keysBySet[1][1]))

		c.CrashServers(c.Servers[10-crashCount:]...)
		response := c.Servers[1].SendS3Request(http.MethodPut, "/limited/"+keysBySet[1][1], []byte("body"))
		require.Equal(t, expectedStatus, response.Code, response.Body.String())
		time.Sleep(3 * time.Minute) // The calls to set 2 end.
	})
}

package control_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestAlignedSetDivertsWhileAnUnrelatedSetIsDown(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindRebalanceStart})
		c.WaitUntil("the rebalance completes", func() bool { return c.GetStatus().Run.State == control.RunCompleted })
		c.CrashServers(c.Servers[5:7]...)
		time.Sleep(5 * time.Second)
		require.NoError(t, c.GetAgent().ForceRecovery(t.Context(), 2, nodetest.AccessKey, "node-6", "node-7"))
		c.StartServers(c.Servers[5:7]...)
		c.WaitUntilHealthy()
		time.Sleep(20 * time.Second)

		gateway, key := c.Servers[0], "key"
		isOwnedBySet2 := func() bool {
			_, owner := gateway.GetServices().Objects.GetOwner(c.GetAgent().GetSettings().Buckets[nodetest.BucketName].ID, key)
			return owner == 2
		}
		for index := 0; !isOwnedBySet2(); index++ {
			require.Less(t, index, 1000)
			key = fmt.Sprint("key-", index)
		}
		leader, crashCount := c.GetLeader(), 0
		for _, s := range c.Servers[8:] {
			if s != leader && crashCount < 2 {
				c.CrashServers(s)
				crashCount++
			}
		}
		for _, s := range c.Servers[5:8] {
			s.Drives[0].SetCapacity(16 << 20)
		}
		time.Sleep(20 * time.Second) // The drives cache their usage.
		response := gateway.SendS3Request(http.MethodPut, "/archive/"+key, make([]byte, 70<<20))
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		require.False(t, isOwnedBySet2())
	})
}

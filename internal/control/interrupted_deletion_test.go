package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestFreezeOfABucketEndsWhenTheControlQuorumReturns(t *testing.T) {
	for _, isOverridden := range []bool{false, true} {
		nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
			agent := c.GetAgent()
			require.NoError(t, agent.CreateBucket(t.Context(), clustermap.Bucket{Name: "empty"}))
			c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
			deletion := make(chan error, 1)
			go func() { deletion <- deleteBucket(t, agent, "empty") }()
			for changed := agent.Changed(); !agent.GetSettings().GetBucket("empty").Frozen; changed = agent.Changed() {
				<-changed
			}
			c.CrashServers(c.Servers[:2]...)
			require.Error(t, <-deletion)
			require.True(t, agent.GetSettings().GetBucket("empty").Frozen)
			if isOverridden {
				c.RecoverWithoutMajority(c.Servers[2], 0, "node-1", "node-2")
			}
			c.StartServers(c.Servers[:2]...)
			c.WaitUntil("the bucket takes writes", func() bool {
				return c.GetGateway().SendS3Request(http.MethodPut, "/empty/key", nil).Code == http.StatusOK
			})
		})
	}
}

package node_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestCreateBucketWaitsForASlowControlLeader(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		gateway := c.Servers[7]
		cutLink(c, gateway, c.GetLeader())
		time.AfterFunc(2500*time.Millisecond, c.Heal)
		requireS3Success(t, gateway, http.MethodPut, "/another", "")
	})
}

func TestCreateBucketFailsWithinTenSecondsWithoutAControlQuorum(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		for _, s := range c.Servers[:5] {
			c.Pause(s.Address)
		}
		startTime := time.Now()
		require.Equal(t, http.StatusServiceUnavailable, c.Servers[7].SendS3Request(http.MethodPut, "/another", nil).Code)
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

package node_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestSlowRelayDoesNotDeclineCallsAroundAFailedLink(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		gateway, relay := c.Servers[5], c.Servers[4]
		c.Partition([]string{gateway.Address}, nodetest.ListAddresses(c.Servers[:4]))
		for _, peer := range listServersExcept(c, relay) {
			c.SetLinkConditions(relay.Address, peer.Address, rpctest.Conditions{Jitter: 20 * time.Millisecond})
		}
		for cutTime := time.Now(); time.Since(cutTime) < time.Minute; time.Sleep(100 * time.Millisecond) {
			for _, s := range c.Servers { // A node measures its delay while it has clients.
				startTime := time.Now()
				statusCode := s.SendS3Request(http.MethodGet, "/archive/key-0", nil).Code
				if startTime.Sub(cutTime) > 30*time.Second {
					require.Equal(t, http.StatusOK, statusCode)
					require.Less(t, time.Since(startTime), time.Second)
				}
			}
		}
	})
}

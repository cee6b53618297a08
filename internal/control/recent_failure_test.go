package control_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestNodeCheckOfALargeClusterSeesAFailureSinceTheLastPoll(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 96, 3}, func(t *testing.T, c *nodetest.Cluster) {
		stopped, checked := c.Servers[99], c.Servers[100]
		isSafeToStop := func() bool {
			response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"check-nodes", fmt.Appendf(nil, `{"nodes":[%q]}`, checked.Name))
			require.Equal(t, http.StatusOK, response.Code, response.Body)
			var check admin.NodeCheck
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &check))
			return check.Safe
		}
		c.WaitUntil("the node can be stopped", func() bool {
			time.Sleep(time.Second) // The previous poll expires, so that the crash directly follows a new one.
			return isSafeToStop()
		})
		c.Crash(stopped.Address)
		require.False(t, isSafeToStop(), "one of the set's three nodes would remain")
	})
}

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

func checkNode(c *nodetest.Cluster, server *nodetest.Server) (check admin.NodeCheck) {
	response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"check-nodes", fmt.Appendf(nil, `{"nodes":[%q]}`, server.Name))
	require.Equal(c.T, http.StatusOK, response.Code, response.Body)
	require.NoError(c.T, json.Unmarshal(response.Body.Bytes(), &check))
	return check
}

// Each stop follows the check's first approval at once, so an early approval would make objects unreadable.
func TestNodeCheckApprovesASecondStopSoonAfterAMemberFails(t *testing.T) {
	for secondIndex := 1; secondIndex <= 3; secondIndex++ {
		nodetest.RunWithSSDs(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
			c.WaitUntilHealthy()
			c.PutObjects(100, 200_000)
			c.CrashServers(c.Servers[0])
			c.PutObjects(100, 200_000)
			time.Sleep(10 * time.Second) // an election
			second, startTime := c.Servers[secondIndex], time.Now()
			c.WaitUntil("the check approves", func() bool { return checkNode(c, second).Safe })
			require.Less(t, time.Since(startTime), 40*time.Second)
			c.CrashServers(second)
			time.Sleep(10 * time.Second)
			c.RequireObjectsReadable()
			require.False(t, checkNode(c, c.Servers[4]).Safe)
		})
	}
}

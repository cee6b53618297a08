package control_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestAdminRequestsFailQuicklyWithoutAControlQuorum(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.ListControlVoters()[:3]...)
		for route, expectedStatus := range map[string]int{"status": http.StatusServiceUnavailable,
			"execute": http.StatusServiceUnavailable, "keys": http.StatusOK} {
			startTime := time.Now() // simulated
			response := c.GetGateway().SendS3Request(http.MethodPost, admin.PathPrefix+"v1/"+route, nil)
			require.Less(t, time.Since(startTime), time.Second, route)
			require.Equal(t, expectedStatus, response.Code, response.Body.String())
			if expectedStatus != http.StatusOK {
				require.Regexp(t, `"code":"Unavailable".*3 of its 6 voters do not answer`, response.Body.String())
			}
		}
	})
}

func TestAdminRequestsFailQuicklyWhileARestartedControlVoterWaits(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[:3]...)
		c.StartServers(c.Servers[2])
		time.Sleep(8 * time.Second)
		startTime := time.Now() // simulated
		response := c.GetGateway().SendS3Request(http.MethodPost, admin.PathPrefix+"v1/status", nil)
		require.Less(t, time.Since(startTime), 5*time.Second)
		require.Contains(t, response.Body.String(), "2 of its 5 voters do not answer")
	})
}

package node_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// A load balancer stops only new connections to a node that is not ready.
func TestNodeThatHasLeftTheClusterClosesItsClientsConnections(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 5}, func(t *testing.T, c *nodetest.Cluster) {
		requireResponse := func(server *nodetest.Server, expectedStatus int, expectedHeader string) {
			t.Helper()
			response := server.SendS3Request(http.MethodGet, "/"+nodetest.BucketName+"/key-0", nil)
			require.Equal(t, expectedStatus, response.Code)
			require.Equal(t, expectedHeader, response.Header().Get("Connection"))
		}
		retired, evicted := c.Servers[0], c.Servers[7]
		requireResponse(retired, http.StatusOK, "")
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		requireResponse(retired, http.StatusOK, "close")
		requireResponse(evicted, http.StatusOK, "")

		c.CrashServers(evicted)
		time.Sleep(time.Minute)
		c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{evicted.Name}})
		c.StartServers(evicted)
		time.Sleep(time.Minute)
		requireResponse(evicted, http.StatusServiceUnavailable, "close")
	})
}

package node_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// requireProbes requires the status of the ready and serving probes. The node is live in any case.
func requireProbes(t *testing.T, s *nodetest.Server, expectedStatus int, expectedText string) {
	t.Helper()
	sendProbe := func(path string) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		s.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		return recorder
	}
	require.Equal(t, http.StatusOK, sendProbe(node.LivenessPath).Code)
	for _, path := range []string{node.ReadinessPath, node.ServingPath, "/minio/health/ready"} {
		response := sendProbe(path)
		require.Equal(t, expectedStatus, response.Code, path)
		require.Contains(t, response.Body.String(), expectedText, path)
	}
}

func TestProbesNameWhyANodeIsNotReady(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		requireProbes(t, c.Servers[0], http.StatusOK, "ready")
		requireProbes(t, c.AddServers(1)[0], http.StatusServiceUnavailable, "not in a cluster")

		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		time.Sleep(5 * time.Second) // The retired nodes learn the map.
		requireProbes(t, c.Servers[0], http.StatusGone, "retired")

		c.Servers[3].Resign(t.Context())
		requireProbes(t, c.Servers[3], http.StatusServiceUnavailable, "stopping")
		requireProbes(t, c.Servers[5], http.StatusOK, "ready")

		c.CrashServers(c.Servers[3], c.Servers[4])
		requireProbes(t, c.Servers[5], http.StatusServiceUnavailable, "set 2 has no reachable quorum")
	})
}

func TestMinIOClusterProbeNeedsEverySet(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		getStatus := func(path string, authorization ...string) int {
			recorder, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/minio/health/"+path, nil)
			request.Header["Authorization"] = authorization
			c.Servers[0].ServeHTTP(recorder, request)
			return recorder.Code
		}
		for _, path := range []string{"live", "cluster", "cluster/read"} {
			require.Equal(t, http.StatusOK, getStatus(path), path)
			require.Equal(t, http.StatusForbidden, getStatus(path, "AWS key:signature"), "a signed request names an object")
		}
		require.Equal(t, http.StatusNotImplemented, getStatus("cluster?maintenance=true"))

		c.CrashServers(c.Servers[4], c.Servers[5])
		requireProbes(t, c.Servers[0], http.StatusOK, "ready")
		require.Equal(t, http.StatusServiceUnavailable, getStatus("cluster"))
		require.Equal(t, http.StatusServiceUnavailable, getStatus("cluster/read"))
	})
}

// The other nodes refuse an evicted one, so it never receives the map that evicts it.
func TestProbesOfAnEvictedNodeAnswerGone(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		evicted := c.Servers[5]
		c.CrashServers(evicted)
		time.Sleep(time.Minute)
		c.RequireApplied(control.Request{Kind: control.KindNodeEvict, Nodes: []string{evicted.Name}})
		c.StartServers(evicted)
		time.Sleep(5 * time.Second)
		requireProbes(t, evicted, http.StatusGone, "evicted")
		requireProbes(t, c.Servers[0], http.StatusOK, "ready")
	})
}

func TestRemovedNodeRefusesS3RequestsAtOnce(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-1"})
		c.RequireRunCompletes()
		c.RequireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"})
		time.Sleep(time.Second)
		for index, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			for range 2 { // The first request reveals the removal to the node.
				startTime := time.Now()
				response := c.Servers[index].SendS3Request(method, "/"+nodetest.BucketName+"/key", make([]byte, index%2<<20))
				require.Equal(t, http.StatusServiceUnavailable, response.Code, method)
				require.Less(t, time.Since(startTime), time.Second, method)
			}
			require.Contains(t, c.Servers[index].SendS3Request(method, "/"+nodetest.BucketName+"/key", nil).Body.String(), "removed from the cluster")
		}
	})
}

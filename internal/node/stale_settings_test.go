package node_test

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func requireS3Success(t *testing.T, s *nodetest.Server, method, path, body string) http.Header {
	t.Helper()
	response := s.SendS3Request(method, path, []byte(body))
	require.Less(t, response.Code, http.StatusMultipleChoices, response.Body.String())
	return response.Header()
}

func TestStaleGatewayStoresALegalHoldThatIsOff(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second)
		gateway, leader := c.Servers[5], c.GetLeader()
		requireS3Success(t, leader, http.MethodPut, "/archive?versioning",
			"<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
		cutLink(c, gateway, leader)
		requireS3Success(t, leader, http.MethodPut, "/archive?object-lock",
			"<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>")
		require.False(t, gateway.GetAgent().GetSettings().GetBucket(nodetest.BucketName).ObjectLock.Enabled)

		request, response := httptest.NewRequest(http.MethodPut, "/archive/key", nil), httptest.NewRecorder()
		request.Header.Set("Content-Length", "0")
		request.Header.Set("X-Amz-Object-Lock-Legal-Hold", "OFF")
		auth.NewSigner(nodetest.AccessKey, nodetest.SecretKey, "us-east-1").Sign(request, auth.HashPayload(nil), time.Now())
		gateway.ServeHTTP(response, request)
		require.Equal(t, http.StatusOK, response.Code, response.Body.String())
		require.Equal(t, "OFF", requireS3Success(t, leader, http.MethodHead, "/archive/key", "").Get("X-Amz-Object-Lock-Legal-Hold"))
	})
}

func TestStaleGatewayPredictsExpirationFromCurrentRules(t *testing.T) {
	// Each method has its own cluster, because a relay keeps the gateway current from about 5 s after the cut.
	for _, method := range []string{http.MethodHead, http.MethodGet, http.MethodPut} {
		nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
			time.Sleep(10 * time.Second)
			gateway, leader := c.Servers[5], c.GetLeader()
			requireS3Success(t, gateway, http.MethodPut, "/archive/key", "")
			cutLink(c, gateway, leader)
			requireS3Success(t, leader, http.MethodPut, "/archive?lifecycle", "<LifecycleConfiguration><Rule><ID>"+method+"</ID><Filter/>"+
				"<Status>Enabled</Status><Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>")
			require.Empty(t, gateway.GetAgent().GetSettings().GetBucket(nodetest.BucketName).Lifecycle)
			require.Contains(t, requireS3Success(t, gateway, method, "/archive/key", "").Get("X-Amz-Expiration"), `rule-id="`+method)
			requireS3Success(t, leader, http.MethodDelete, "/archive?lifecycle", "")
			require.Empty(t, requireS3Success(t, gateway, method, "/archive/key", "").Get("X-Amz-Expiration"), method)
		})
	}
}

func TestStaleGatewayAppliesCurrentCORSRules(t *testing.T) {
	const removedOrigin, addedOrigin = "https://removed.example.com", "https://added.example.com"
	for path, status := range map[string]int{"/archive/key": http.StatusOK, "/archive/absent": http.StatusNotFound, "/archive": http.StatusOK} {
		for origin, expected := range map[string]string{removedOrigin: "", addedOrigin: addedOrigin} {
			nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				time.Sleep(10 * time.Second)
				gateway, leader := c.Servers[5], c.GetLeader()
				allowOrigin := func(s *nodetest.Server, origin string) {
					requireS3Success(t, s, http.MethodPut, "/archive?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>"+origin+
						"</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>")
				}
				requireS3Success(t, gateway, http.MethodPut, "/archive/key", "")
				allowOrigin(gateway, removedOrigin)
				cutLink(c, gateway, leader)
				allowOrigin(leader, addedOrigin)
				require.Equal(t, []string{removedOrigin}, gateway.GetAgent().GetSettings().GetBucket(nodetest.BucketName).CORS[0].AllowedOrigins)

				request, response := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
				request.Header.Set("Origin", origin)
				auth.NewSigner(nodetest.AccessKey, nodetest.SecretKey, "us-east-1").Sign(request, auth.HashPayload(nil), time.Now())
				gateway.ServeHTTP(response, request)
				require.Equal(t, status, response.Code, response.Body.String())
				require.Equal(t, expected, response.Header().Get("Access-Control-Allow-Origin"), path)
			})
		}
	}
}

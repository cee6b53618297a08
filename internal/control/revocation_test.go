package control_test

import (
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/console"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

const (
	adminRoutePrefix  = admin.PathPrefix + "v1/"
	suspendVersioning = "<VersioningConfiguration><Status>Suspended</Status></VersioningConfiguration>"
)

// delayedBody calls onRead before it returns its first byte.
type delayedBody struct {
	io.Reader
	onRead func()
}

func (b *delayedBody) Read(buffer []byte) (int, error) {
	if onRead := b.onRead; onRead != nil {
		b.onRead = nil
		onRead()
	}
	return b.Reader.Read(buffer)
}

// sendAsKey signs a request with a key of newKeyRequest. onRead, unless nil, runs between its headers and its body.
func sendAsKey(s *nodetest.Server, keyID, method, target, body string, onRead func()) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Length", strconv.Itoa(len(body)))
	request.Body = io.NopCloser(&delayedBody{strings.NewReader(body), onRead})
	auth.NewSigner(keyID, "new-secret", "us-east-1").Sign(request, auth.HashPayload([]byte(body)), time.Now())
	s.ServeHTTP(recorder, request)
	return recorder
}

func revokeKey(t *testing.T, s *nodetest.Server, keyID string) {
	operation, err := s.GetAgent().Execute(t.Context(),
		control.Request{ID: control.NewOperationID(), Kind: control.KindKeyRevoke, Name: keyID})
	require.NoError(t, err)
	require.Equal(t, control.OperationApplied, operation.State)
}

// readWithKey returns the status of each kind of read that a node answers from its own state.
func readWithKey(s *nodetest.Server, keyID string) map[string]int {
	statuses := map[string]int{}
	for _, line := range []string{"GET /", "HEAD /archive", "GET /archive?location", "POST " + adminRoutePrefix + "keys",
		"POST " + adminRoutePrefix + "tiers", "POST " + adminRoutePrefix + "scrub"} {
		method, target, _ := strings.Cut(line, " ")
		statuses[line] = sendAsKey(s, keyID, method, target, "", nil).Code
	}
	for _, request := range []*http.Request{
		httptest.NewRequest(http.MethodGet, node.MetricsPath, nil), httptest.NewRequest(http.MethodGet, node.ProfilePath, nil),
		httptest.NewRequest(http.MethodPost, console.PathPrefix+"api/session",
			strings.NewReader(`{"access_key": "`+keyID+`", "secret_key": "new-secret"}`)),
	} {
		recorder := httptest.NewRecorder()
		request.SetBasicAuth(keyID, "new-secret")
		s.ServeHTTP(recorder, request)
		statuses[request.URL.Path] = recorder.Code
	}
	return statuses
}

func isolateServer(c *nodetest.Cluster, s *nodetest.Server) {
	c.Partition([]string{s.Address}, slices.DeleteFunc(nodetest.ListAddresses(c.Servers),
		func(address string) bool { return address == s.Address }))
}

func TestRequestWhoseBodyFollowsTheRevocationChangesNothing(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "imported",
			Import: &clustermap.Import{State: clustermap.ImportStopped}}))
		buckets := maps.Collect(c.GetAgent().GetSettings().ListBuckets())
		for index, request := range [][3]string{
			{"PUT", "/archive?versioning", suspendVersioning},
			{"PUT", "/created", "<CreateBucketConfiguration/>"},
			{"POST", adminRoutePrefix + "import-end", `{"operation_id":"a","command":"import abort","bucket":"imported"}`},
			{"POST", adminRoutePrefix + "execute", `{"operation_id":"b","command":"cluster release-extents","name":"1"}`},
			{"POST", adminRoutePrefix + "recover", `{"set":1}`},
			{"POST", adminRoutePrefix + "keys", `{}`},
		} {
			keyID := "key-" + strconv.Itoa(index)
			c.RequireApplied(newKeyRequest(keyID))
			response := sendAsKey(c.GetGateway(), keyID, request[0], request[1], request[2], func() { revokeKey(t, c.GetLeader(), keyID) })
			assert.Equal(t, http.StatusForbidden, response.Code, "%s: %s", request[1], response.Body)
		}
		require.Equal(t, buckets, maps.Collect(c.GetAgent().GetSettings().ListBuckets()))
	})
}

func TestBucketChangeDoesNotReachARecreatedBucket(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		gateway := c.GetGateway()
		require.Equal(t, http.StatusOK, gateway.SendS3Request("PUT", "/reused", nil).Code)
		response := sendAsKey(gateway, "second", "PUT", "/reused?versioning", suspendVersioning, func() {
			require.Equal(t, http.StatusNoContent, gateway.SendS3Request("DELETE", "/reused", nil).Code)
			require.Equal(t, http.StatusOK, gateway.SendS3Request("PUT", "/reused", nil).Code)
		})
		require.Equal(t, http.StatusNotFound, response.Code)
		require.Zero(t, gateway.GetAgent().GetSettings().GetBucket("reused").Versioning)

		id := gateway.GetAgent().GetSettings().GetBucket("reused").ID
		require.ErrorIs(t, gateway.GetAgent().DeleteBucket(t.Context(), "reused", id-1), control.ErrNoSuchBucket)
		revokeKey(t, c.GetLeader(), "second")
		require.ErrorIs(t, gateway.GetAgent().DeleteBucket(control.WithActor(t.Context(), "second"), "reused", id),
			control.ErrKeyRevoked)
	})
}

func TestRevocationReturnsAfterTheKeysPendingMapChange(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		leader, slow := c.GetLeader(), c.Servers[7]
		c.Pause(slow.Address)
		outcome := make(chan control.Operation, 1)
		go func() {
			operation, _ := leader.GetAgent().Execute(t.Context(),
				control.Request{ID: "start", Kind: control.KindRebalanceStart, Actor: "second"})
			outcome <- operation
		}()
		findStart := func() []control.Operation {
			operations, err := leader.GetAgent().ListOperations(t.Context(), "start")
			require.NoError(t, err)
			return operations
		}
		c.WaitUntil("the start is logged", func() bool { return len(findStart()) > 0 })
		revokeKey(t, leader, "second")
		assert.NotEqual(t, control.OperationPending, findStart()[0].State)
		c.Resume(slow.Address)
		<-outcome
	})
}

func TestIsolatedNodeRefusesARevokedKey(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		leader, stale := c.GetLeader(), c.Servers[7]
		isolateServer(c, stale)
		revokeKey(t, leader, "second")
		for request, status := range readWithKey(stale, "second") {
			assert.Equal(t, http.StatusServiceUnavailable, status, request)
		}
		for _, line := range []string{"GET /archive?max-keys=0", "GET /archive?versions&max-keys=0", "GET /archive?list-type=2&max-keys=0",
			"GET /archive?uploads&max-uploads=0", "GET /archive/key-0?acl", "GET /archive/key-0?tagging", "HEAD /archive/key-0"} {
			method, target, _ := strings.Cut(line, " ")
			assert.Equal(t, http.StatusServiceUnavailable, sendAsKey(stale, "second", method, target, "", nil).Code, line)
		}
	})
}

func TestSetsConfirmKeysWithoutAControlQuorum(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("revoked"))
		c.RequireApplied(newKeyRequest("valid"))
		leader, stale := c.GetLeader(), c.Servers[7]
		isolateServer(c, stale)
		revokeKey(t, leader, "revoked")
		c.CrashServers(c.Servers[:5]...)
		c.Heal()
		time.Sleep(10 * time.Second)
		require.NotNil(t, stale.GetAgent().GetSettings().GetKey("revoked"))
		require.Equal(t, http.StatusForbidden, sendAsKey(stale, "revoked", "GET", "/", "", nil).Code)
		for request, status := range readWithKey(stale, "revoked") {
			// S3 asks the control group about a key that the node does not hold, which might be new.
			assert.Contains(t, []int{http.StatusUnauthorized, http.StatusForbidden, http.StatusServiceUnavailable}, status, request)
		}
		for request, status := range readWithKey(stale, "valid") {
			assert.Equal(t, http.StatusOK, status, request)
		}
	})
}

func TestSetRefusesTheReleaseOfARevokedKey(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		service := c.GetGateway().GetServices().Repair
		require.NoError(t, service.ReleaseRetainedExtentsForKey(t.Context(), 1, "second"))
		revokeKey(t, c.GetLeader(), "second")
		require.ErrorIs(t, service.ReleaseRetainedExtentsForKey(t.Context(), 1, "second"), control.ErrKeyRevoked)
	})
}

func TestStaleNodeStartsNothingForARevokedKey(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		leader, stale := c.GetLeader(), c.Servers[7]
		c.Partition([]string{stale.Address}, []string{leader.Address})
		revokeKey(t, leader, "second")
		require.NotNil(t, stale.GetAgent().GetSettings().GetKey("second"))
		for _, kind := range []control.OperationKind{control.KindScrubStart, control.KindStagingDrain} {
			response := sendAsKey(stale, "second", "POST", adminRoutePrefix+"execute",
				`{"operation_id":"a","command":"`+string(kind)+`"}`, nil)
			require.Equal(t, http.StatusForbidden, response.Code, response.Body)
		}
		status, err := leader.GetServices().Repair.GetStatus(t.Context(), 2)
		require.NoError(t, err)
		require.Zero(t, status.Scrub.StartTime)
	})
}

func TestReleaseThatFollowsARevocationInTheLogIsRefused(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		c.CrashServers(c.Servers[:2]...)
		c.RecoverWithoutMajority(c.GetGateway(), 1, "node-1", "node-2")
		c.StartServers(c.Servers[:2]...)
		c.ReleaseDeletionHolds()
		c.WaitUntilHealthy()
		time.Sleep(time.Minute)
		c.PutObjects(1, 100) // the gateway finds the set's leader
		services, revoked := c.GetGateway().GetServices(), settingstest.Update(c.GetAgent().GetSettings(), clustermap.FormatVersion4,
			settingstest.ApplyCommand(settings.RevokeKey{ID: "second"}))
		c.SetConditions(rpctest.Conditions{Delay: 20 * time.Millisecond})
		revocation := make(chan error, 1)
		go func() { revocation <- services.Catalog.ApplySettings(t.Context(), 1, revoked) }()
		time.Sleep(20 * time.Millisecond) // the release arrives while the leader replicates the revocation
		assert.ErrorIs(t, services.Repair.ReleaseRetainedExtentsForKey(t.Context(), 1, "second"), control.ErrKeyRevoked)
		require.NoError(t, <-revocation)
		hasRetainedExtents := func() bool {
			status, err := services.Repair.GetStatus(t.Context(), 1)
			require.NoError(t, err)
			return status.HasRetainedExtents
		}
		require.True(t, hasRetainedExtents())
		require.NoError(t, services.Repair.ReleaseRetainedExtentsForKey(t.Context(), 1, nodetest.AccessKey))
		require.False(t, hasRetainedExtents())
	})
}

func TestRetiredSetConfirmsNoKeyForANodeThatMissedItsDecommission(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(newKeyRequest("second"))
		c.RequireApplied(startDecommission)
		c.RequireRunCompletes()
		stale := c.Servers[0]
		c.CrashServers(stale)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		c.RequireRunCompletes()
		c.Partition(nodetest.ListAddresses(c.Servers[:6]), nodetest.ListAddresses(c.Servers[6:]))
		revokeKey(t, c.Servers[6], "second")
		c.StartServers(stale)
		for request, status := range readWithKey(stale, "second") {
			assert.Equal(t, http.StatusServiceUnavailable, status, request)
		}
	})
}

package s3api

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestPreflightIgnoresRulesThatOnlyAStaleNodeHas(t *testing.T) {
	gateway := newTestGateway(Config{})
	gateway.sendAsAdmin(http.MethodPut, "/videos?cors", corsExample)
	stale := gateway.committed.Load()
	gateway.sendAsAdmin(http.MethodDelete, "/videos?cors", "")
	gateway.cached.Store(stale)
	response := gateway.sendRequest(newTestRequest(http.MethodOptions, "/videos/key", "",
		"Origin", "https://app.example.com", "Access-Control-Request-Method", "GET"))
	require.Equal(t, http.StatusForbidden, response.Code)
}

// clusterWithoutControlGroup obtains the committed settings only from a set, which fails with syncErr.
type clusterWithoutControlGroup struct{ *testGateway }

func (clusterWithoutControlGroup) Sync(context.Context) error { return context.DeadlineExceeded }

func (c clusterWithoutControlGroup) ConfirmKey(ctx context.Context, _ string, _ time.Duration) error {
	return c.testGateway.Sync(ctx)
}

func TestPreflightWithoutTheControlGroupNeedsASet(t *testing.T) {
	gateway := newTestGateway(Config{})
	sendPreflight := func() int {
		return gateway.sendRequest(newTestRequest(http.MethodOptions, "/videos/key", "",
			"Origin", "https://app.example.com", "Access-Control-Request-Method", "GET")).Code
	}
	withoutRules := gateway.committed.Load()
	gateway.sendAsAdmin(http.MethodPut, "/videos?cors", corsExample)
	gateway.handler.cluster = clusterWithoutControlGroup{gateway}
	require.Equal(t, http.StatusOK, sendPreflight())

	gateway.committed.Store(withoutRules)
	gateway.syncErr = context.DeadlineExceeded
	require.Equal(t, http.StatusServiceUnavailable, sendPreflight())
	gateway.syncErr = nil
	require.Equal(t, http.StatusForbidden, sendPreflight())
}

func TestCrossOriginRequestNeedsConfirmedRules(t *testing.T) {
	gateway := newTestGateway(Config{})
	gateway.sendAsAdmin(http.MethodPut, "/videos?cors", corsExample)
	gateway.handler.cluster, gateway.syncErr = clusterWithoutControlGroup{gateway}, context.DeadlineExceeded
	response := gateway.sendRequest(newTestRequest(http.MethodGet, "/videos/key", "", "Origin", "https://app.example.com"))
	require.Equal(t, http.StatusServiceUnavailable, response.Code)
	require.Empty(t, response.Header().Get("Access-Control-Allow-Origin"))
}

// slowQuorum counts its confirmations, each of which takes a second.
type slowQuorum struct {
	clusterWithoutControlGroup
	confirmationCount atomic.Int64
}

func (c *slowQuorum) ConfirmKey(context.Context, string, time.Duration) error {
	c.confirmationCount.Add(1)
	time.Sleep(time.Second)
	return nil
}

func TestAnonymousCrossOriginRequestsShareTheirQuorumReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newTestGateway(Config{})
		gateway.sendAsAdmin(http.MethodPut, "/videos?cors", corsExample)
		cluster := &slowQuorum{clusterWithoutControlGroup: clusterWithoutControlGroup{gateway}}
		gateway.handler.cluster = cluster
		var requests sync.WaitGroup
		for _, method := range slices.Repeat([]string{http.MethodGet, http.MethodOptions}, 500) {
			requests.Go(func() {
				response := gateway.sendRequest(newTestRequest(method, "/videos/key", "",
					"Origin", "https://app.example.com", "Access-Control-Request-Method", "GET"))
				assert.NotEmpty(t, response.Header().Get("Access-Control-Allow-Origin"), method)
			})
		}
		requests.Wait()
		require.LessOrEqual(t, cluster.confirmationCount.Load(), int64(2))
	})
}

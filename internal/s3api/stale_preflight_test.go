package s3api

import (
	"context"
	"net/http"
	"testing"
	"time"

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

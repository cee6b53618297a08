package s3api

import (
	"net/http"
	"testing"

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

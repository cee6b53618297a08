package s3api

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

const routeObjectKey = "studio/key"

// newRouteRequest returns a request for routeObjectKey, or for a listing of it.
func newRouteRequest(target targetKind, selected *route) *http.Request {
	path, body := [...]string{"/", "/videos", "/videos/" + routeObjectKey}[target], ""
	switch selected.operation {
	case operationCreateBucket:
		path = "/new-bucket"
	case "DeleteObjects":
		body = "<Delete><Object><Key>" + routeObjectKey + "</Key></Object></Delete>"
	}
	path += "?" + selected.selector
	if selected.method == http.MethodGet {
		path += "&prefix=" + routeObjectKey
	}
	if selected.method == methodCopy {
		return newTestRequest(http.MethodPut, path, "", "X-Amz-Copy-Source", "videos/studio/source")
	}
	return newTestRequest(selected.method, path, body)
}

func TestEveryRouteRefusesInvalidCredentials(t *testing.T) {
	gateway := newTestGateway(Config{})
	admin, hourAgo := auth.NewSigner("admin", testSecret, defaultRegion), time.Now().Add(-time.Hour)
	credentials := []struct {
		expectedCode string
		sign         func(*http.Request)
	}{
		{"AccessDenied", func(*http.Request) {}},
		{"SignatureDoesNotMatch", func(r *http.Request) {
			auth.NewSigner("admin", "wrong", defaultRegion).Sign(r, auth.UnsignedPayload, time.Now())
		}},
		{"InvalidAccessKeyId", func(r *http.Request) {
			auth.NewSigner("revoked", testSecret, defaultRegion).Presign(r, time.Hour, time.Now())
		}},
		{"RequestTimeTooSkewed", func(r *http.Request) { admin.Sign(r, auth.UnsignedPayload, hourAgo) }},
		{"AccessDenied", func(r *http.Request) { admin.Presign(r, time.Minute, hourAgo) }},
	}
	var unsignedOperations []string
	for target, routes := range gateway.handler.routes.byTarget {
		for _, selected := range routes {
			if selected.action.isPublic || selected.operation == operationPostObject {
				unsignedOperations = append(unsignedOperations, selected.operation)
				continue
			}
			parsed := &request{Request: newRouteRequest(targetKind(target), &selected)}
			require.NoError(t, gateway.handler.parseTarget(parsed))
			require.Equal(t, selected.operation, gateway.handler.routes.findRoute(parsed).operation)
			for _, credential := range credentials {
				httpRequest := newRouteRequest(targetKind(target), &selected)
				credential.sign(httpRequest)
				require.Equal(t, credential.expectedCode, getErrorCode(t, gateway.sendRequest(httpRequest)), selected.operation)
			}
		}
	}
	require.Equal(t, []string{"PostObject", "Preflight", "Preflight"}, unsignedOperations)
}

func TestScopedKeySeesOnlyItsBuckets(t *testing.T) {
	gateway := newTestGateway(Config{})
	listing := gateway.sendAs("other-admin", newTestRequest(http.MethodGet, "/", "")).Body.String()
	require.Contains(t, listing, "<Name>other</Name>")
	require.NotContains(t, listing, "videos")
	for _, httpRequest := range []*http.Request{
		newTestRequest(http.MethodPut, "/other/key", "", "X-Amz-Copy-Source", "videos/key"),
		newTestRequest(http.MethodGet, "/absent-bucket", ""),
	} {
		require.Equal(t, "AccessDenied", getErrorCode(t, gateway.sendAs("other-admin", httpRequest)))
	}
	require.Equal(t, "BucketAlreadyOwnedByYou", getErrorCode(t, gateway.sendAs("writer", newTestRequest(http.MethodPut, "/videos", ""))))
}

func TestStaleGatewayUsesCommittedSettings(t *testing.T) {
	gateway := newTestGateway(Config{})
	gateway.commitChange(func(change *settings.Change) {
		change.PutKey(clustermap.AccessKey{ID: "new", Secret: testSecret, Permission: clustermap.PermissionAdmin})
	})
	require.Equal(t, http.StatusOK, gateway.sendAs("new", newTestRequest(http.MethodHead, "/videos", "")).Code)
	gateway.commitChange(func(change *settings.Change) { settings.Keys.Delete(change, "new") })
	require.Equal(t, "InvalidAccessKeyId", getErrorCode(t, gateway.sendAs("new", newTestRequest(http.MethodDelete, "/videos", ""))))

	gateway.syncErr = errors.New("no quorum")
	require.Equal(t, http.StatusOK, gateway.sendAsAdmin(http.MethodGet, "/videos?location", "").Code)
	require.Equal(t, "ServiceUnavailable", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, "/videos?versioning", "")))
	require.Equal(t, "ServiceUnavailable", getErrorCode(t, gateway.sendAsAdmin(http.MethodGet, "/unknown/key", "")))
}

package admin_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/test/harness"
)

func TestMain(m *testing.M) { harness.RunMain(m) }

func TestEveryRouteRefusesInvalidCredentials(t *testing.T) {
	// An authorized request fails on this body with status 400, and changes nothing.
	const invalidBody = "{"
	cluster := harness.StartCluster(t, 1, harness.SmallShape)
	signAt := func(now time.Time, accessKey, secretKey string) func(*http.Request) {
		return func(request *http.Request) {
			auth.NewSigner(accessKey, secretKey, "us-east-1").Sign(request, auth.HashPayload([]byte(invalidBody)), now)
		}
	}
	createKey := func(name string, flags ...string) func(*http.Request) {
		return signAt(time.Now(), name, cluster.CreateKey(name, flags...))
	}
	invalidCredentials := map[string]func(*http.Request){
		"missing": func(*http.Request) {},
		"wrong":   signAt(time.Now(), cluster.AccessKey, "wrong"),
		"expired": signAt(time.Now().Add(-time.Hour), cluster.AccessKey, cluster.SecretKey),
		"revoked": createKey("revoked-key", "--permission", "admin"),
		"read":    createKey("read-key", "--permission", "read"),
		"write":   createKey("write-key", "--permission", "write"),
		"scoped":  createKey("scoped-key", "--permission", "admin", "--bucket", "videos"),
		"basic":   func(request *http.Request) { request.SetBasicAuth(cluster.AccessKey, cluster.SecretKey) },
		"presigned": func(request *http.Request) {
			auth.NewSigner(cluster.AccessKey, cluster.SecretKey, "us-east-1").Presign(request, time.Hour, time.Now())
		},
	}
	cluster.MustRunCLI("key", "revoke", "revoked-key")
	getStatus := func(path string, sign func(*http.Request)) int {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, cluster.Nodes[1].GetURL()+path,
			strings.NewReader(invalidBody))
		require.NoError(t, err)
		sign(request)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	require.NotEmpty(t, admin.ListRoutes())
	for _, path := range admin.ListRoutes() {
		for name, sign := range invalidCredentials {
			require.Equal(t, http.StatusForbidden, getStatus(path, sign), "%s with a %s credential", path, name)
		}
		expected := http.StatusBadRequest
		if slices.Contains([]string{"init", "create-key", "recover", "restore-set", "restore-status", "resume", "abandon", "plan-abandon", "abandon-root-key"}, path[strings.LastIndex(path, "/")+1:]) {
			expected = http.StatusForbidden // it accepts only the cluster secret
		}
		require.Equal(t, expected, getStatus(path, signAt(time.Now(), cluster.AccessKey, cluster.SecretKey)), path)
	}
}

package node_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/console"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestNodeThatHasMissedANewKeyDoesNotDenyIt(t *testing.T) {
	key := clustermap.AccessKey{ID: "operator", Secret: "long-enough", Permission: clustermap.PermissionAdmin}
	signRequest := func(method, path, body string) *http.Request {
		request := httptest.NewRequest(method, path, strings.NewReader(body))
		auth.NewSigner(key.ID, key.Secret, "us-east-1").Sign(request, auth.HashPayload([]byte(body)), time.Now())
		return request
	}
	for name, newRequest := range map[string]func() *http.Request{
		"S3":    func() *http.Request { return signRequest(http.MethodGet, archivePath+"?list-type=2", "") },
		"admin": func() *http.Request { return signRequest(http.MethodPost, "/_poolstore/admin/v1/keys", "{}") },
		"metrics": func() *http.Request {
			request := httptest.NewRequest(http.MethodGet, node.MetricsPath, nil)
			request.SetBasicAuth(key.ID, key.Secret)
			return request
		},
		"console": func() *http.Request {
			return httptest.NewRequest(http.MethodPost, console.PathPrefix+"api/session", strings.NewReader(`{"access_key":"operator","secret_key":"long-enough"}`))
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				leader, stale := c.GetLeader(), c.Servers[5]
				if stale == leader {
					stale = c.Servers[4]
				}
				send := func() int {
					recorder := httptest.NewRecorder()
					stale.ServeHTTP(recorder, newRequest())
					return recorder.Code
				}
				c.RefuseTunnels()
				for _, other := range c.Servers {
					if other != stale {
						cutLink(c, stale, other)
					}
				}
				_, err := leader.GetAgent().Execute(t.Context(), control.Request{ID: control.NewOperationID(), Kind: control.KindKeyCreate, Key: key})
				require.NoError(t, err)
				require.Equal(t, http.StatusServiceUnavailable, send())

				c.Heal()
				c.RefuseTunnels()
				cutLink(c, stale, leader)
				require.Equal(t, http.StatusOK, send(), "a set's members have the key")
			})
		})
	}
}

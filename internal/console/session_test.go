package console

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
)

// testConsole is a console whose cluster is given by its fields.
type testConsole struct {
	http.Handler
	t        *testing.T
	now      time.Time
	settings *settings.Settings
	run      control.RunStatus
	onSync   func()
	format   clustermap.FormatVersion
	problem  control.Problem
	backlog  admin.QueueBacklog
}

const failedKey = "masters/unreleased.mov"

// newTestConsole has the keys admin, viewer and scoped, each with the secret "secret".
func newTestConsole(t *testing.T) *testConsole {
	c := &testConsole{t: t, now: time.Unix(1_800_000_000, 0), onSync: func() {}, settings: settingstest.BuildWithKeys(
		clustermap.AccessKey{ID: "admin", Secret: "secret", Permission: clustermap.PermissionAdmin},
		clustermap.AccessKey{ID: "viewer", Secret: "secret", Permission: clustermap.PermissionMetrics},
		clustermap.AccessKey{ID: "scoped", Secret: "secret", Permission: clustermap.PermissionAdmin, Buckets: []string{"videos"}},
	)}
	c.Handler = NewHandler(Config{
		GetSettings:     func() *settings.Settings { return c.settings },
		GetMap:          func() *clustermap.Map { return &clustermap.Map{FormatVersion: c.format} },
		Sync:            func(context.Context) error { c.onSync(); return nil },
		FetchUnknownKey: func(context.Context, string) error { return nil },
		ConfirmChanges:  func(context.Context, control.OperationKind, string) error { return nil },
		ConfirmKey:      func(context.Context, string, time.Duration) error { c.onSync(); return nil },
		GetUsage:        func(context.Context, admin.UsageQuery) (admin.Usage, error) { return admin.Usage{}, nil },
		EndSession: func(_ context.Context, _, id string) error {
			c.updateSettings(settingstest.ApplyCommand(settings.EndSession{ID: id}))
			return nil
		},
		GetStatus: func(context.Context) (control.ClusterStatus, error) {
			return control.ClusterStatus{Run: &c.run, ProblemDetails: []control.Problem{c.problem}}, nil
		},
		ListRuns: func(context.Context, control.RunQuery) ([]control.RunStatus, error) {
			return []control.RunStatus{c.run}, nil
		},
		ListFailures: func(context.Context, admin.FailureCursor) (admin.FailurePage, error) {
			return admin.FailurePage{Failures: []admin.Failure{{Key: failedKey}}}, nil
		},
		GetScrubStatuses: func(context.Context, []clustermap.SetID) []admin.ScrubStatus { return nil },
		ListBacklogs: func(context.Context) ([]admin.QueueBacklog, []clustermap.SetID) {
			return []admin.QueueBacklog{c.backlog}, nil
		},
		SampleLatency: func(context.Context) (int64, time.Duration) { return 0, 0 },
		Now:           func() time.Time { return c.now },
	})
	return c
}

func (c *testConsole) updateSettings(update func(*settings.Change)) {
	c.settings = settingstest.Update(c.settings, clustermap.NewestFormatVersion, func(change *settings.Change) {
		change.Time = c.now
		update(change)
	})
}

func (c *testConsole) sendRequest(method, path, token, body string) *httptest.ResponseRecorder {
	response, request := httptest.NewRecorder(), httptest.NewRequest(method, PathPrefix+"api/"+path, strings.NewReader(body))
	request.Header.Set("Authorization", "Bearer "+token)
	c.ServeHTTP(response, request)
	return response
}

func (c *testConsole) sendLogin(accessKey, secretKey string) *httptest.ResponseRecorder {
	return c.sendRequest(http.MethodPost, "session", "", fmt.Sprintf(`{"access_key": %q, "secret_key": %q}`, accessKey, secretKey))
}

func (c *testConsole) createToken(accessKey string) string {
	var login struct{ Token string }
	require.NoError(c.t, json.Unmarshal(c.sendLogin(accessKey, "secret").Body.Bytes(), &login))
	return login.Token
}

func TestEveryRouteNeedsAValidSession(t *testing.T) {
	for _, path := range []string{"state", "presign?operation=ListBuckets"} {
		c := newTestConsole(t)
		getStatus := func(token string) int { return c.sendRequest(http.MethodGet, path, token, "").Code }
		require.Equal(t, http.StatusUnauthorized, c.sendLogin("admin", "wrong").Code)
		require.Equal(t, http.StatusUnauthorized, c.sendLogin("", "").Code)
		token, signedOut := c.createToken("admin"), c.createToken("admin")
		require.Equal(t, http.StatusOK, getStatus(signedOut))

		require.Equal(t, http.StatusUnauthorized, getStatus(""), "missing")
		require.Equal(t, http.StatusUnauthorized, getStatus(strings.Replace(token, ".18", ".19", 1)), "extended")
		require.Equal(t, http.StatusUnauthorized, getStatus(fmt.Sprintf("%x", "admin")+strings.TrimPrefix(c.createToken("viewer"), fmt.Sprintf("%x", "viewer"))), "of another key")
		require.Equal(t, http.StatusOK, c.sendRequest(http.MethodDelete, "session", signedOut, "").Code)
		require.Equal(t, http.StatusUnauthorized, getStatus(signedOut), "signed out")
		require.Equal(t, http.StatusOK, getStatus(token), "another session of the key")

		joined := c.settings
		c.settings = nil
		require.Equal(t, http.StatusServiceUnavailable, getStatus(token), "on a node without settings")
		c.settings, c.now = joined, c.now.Add(settings.SessionLifetime)
		require.Equal(t, http.StatusUnauthorized, getStatus(token), "expired")
		token = c.createToken("admin")
		c.onSync = func() { c.updateSettings(func(change *settings.Change) { settings.Keys.Delete(change, "admin") }) }
		require.Equal(t, http.StatusUnauthorized, getStatus(token), "revoked, while the node's keys were stale")
		require.Equal(t, http.StatusUnauthorized, getStatus(token), "revoked")
	}
}

func TestViewerSeesTheClusterWithoutItsObjects(t *testing.T) {
	c := newTestConsole(t)
	require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"failed_versions": 1, "lost_bodies": {"version_count": 1, "versions": [{"key": %q}]}}`, failedKey), &c.run))
	c.backlog.LastError = fmt.Sprintf("key %q: HTTP status 503", `a"b\`+failedKey)
	c.problem.Cause = "the last request failed: " + fmt.Sprintf("key %q", failedKey+"/cut here")[:len(failedKey)+8]
	for key, expectedCount := range map[string]int{"admin": 4, "viewer": 0} {
		response := c.sendRequest(http.MethodGet, "state", c.createToken(key), "")
		require.Equal(t, http.StatusOK, response.Code)
		require.Equal(t, expectedCount, strings.Count(response.Body.String(), failedKey), key)
		require.Contains(t, response.Body.String(), "HTTP status 503")
	}
	require.Equal(t, http.StatusForbidden, c.sendRequest(http.MethodGet, "state", c.createToken("scoped"), "").Code)
}

func TestOneKeyCannotFillTheSettingsWithSignOuts(t *testing.T) {
	c := newTestConsole(t)
	sendLogout := func(key string) int { return c.sendRequest(http.MethodDelete, "session", c.createToken(key), "").Code }
	for range maxLogoutsPerKey {
		require.Equal(t, http.StatusOK, sendLogout("scoped"))
	}
	require.Equal(t, http.StatusTooManyRequests, sendLogout("scoped"))
	require.Equal(t, http.StatusOK, sendLogout("admin"))
	c.now = c.now.Add(settings.SessionLifetime)
	require.Equal(t, http.StatusOK, sendLogout("scoped"))
}

func TestSignOutBeyondTheLimitEndsAllSessionsOfItsKey(t *testing.T) {
	c := newTestConsole(t)
	c.format = clustermap.FormatVersion6
	getStatus := func(token string) int { return c.sendRequest(http.MethodGet, "session", token, "").Code }
	older, ofOtherKey := c.createToken("scoped"), c.createToken("admin")
	for index := range 2 * maxLogoutsPerKey {
		token := c.createToken("scoped")
		require.Equal(t, http.StatusOK, getStatus(token))
		require.Equal(t, http.StatusOK, c.sendRequest(http.MethodDelete, "session", token, "").Code)
		require.Equal(t, http.StatusUnauthorized, getStatus(token))
		require.Equal(t, index < maxLogoutsPerKey, getStatus(older) == http.StatusOK)
	}
	require.Equal(t, http.StatusOK, getStatus(ofOtherKey))
	require.Equal(t, maxLogoutsPerKey+1, c.settings.CountEndedSessions("", time.Time{}))
}

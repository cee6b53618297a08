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

func TestStateNeedsTheSessionOfAnAdministrator(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	current := settingstest.BuildWithKeys(
		clustermap.AccessKey{ID: "admin", Secret: "secret", Permission: clustermap.PermissionAdmin},
		clustermap.AccessKey{ID: "writer", Secret: "secret", Permission: clustermap.PermissionWrite},
		clustermap.AccessKey{ID: "scoped", Secret: "secret", Permission: clustermap.PermissionAdmin, Buckets: []string{"videos"}},
	)
	updateSettings := func(update func(*settings.Change)) {
		current = settingstest.Update(current, clustermap.NewestFormatVersion, update)
	}
	onSync := func() {}
	handler := NewHandler(Config{
		GetSettings: func() *settings.Settings { return current },
		Sync:        func(context.Context) error { onSync(); return nil },
		ConfirmKey:  func(context.Context, string, time.Duration) error { return nil },
		GetUsage:    func(context.Context, admin.UsageQuery) (admin.Usage, error) { return admin.Usage{}, nil },
		EndSession: func(_ context.Context, _, id string) error {
			updateSettings(settingstest.ApplyCommand(settings.EndSession{ID: id}))
			return nil
		},
		GetStatus:     func(context.Context) (control.ClusterStatus, error) { return control.ClusterStatus{}, nil },
		ListRuns:      func(context.Context, control.RunQuery) ([]control.RunStatus, error) { return nil, nil },
		SampleLatency: func(context.Context) (int64, time.Duration) { return 0, 0 },
		Now:           func() time.Time { return now },
	})
	var login struct{ Token string }
	sendLogin := func(accessKey, secretKey string) int {
		response, body := httptest.NewRecorder(), fmt.Sprintf(`{"access_key": %q, "secret_key": %q}`, accessKey, secretKey)
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, PathPrefix+"api/session", strings.NewReader(body)))
		if response.Code == http.StatusOK {
			require.NoError(t, json.Unmarshal(response.Body.Bytes(), &login))
		}
		return response.Code
	}
	fetchState := func(token string) int {
		response, request := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, PathPrefix+"api/state", nil)
		request.Header.Set("Authorization", "Bearer "+token)
		handler.ServeHTTP(response, request)
		return response.Code
	}

	require.Equal(t, http.StatusUnauthorized, sendLogin("admin", "wrong"))
	require.Equal(t, http.StatusUnauthorized, sendLogin("", ""))
	require.Equal(t, http.StatusForbidden, sendLogin("writer", "secret"))
	require.Equal(t, http.StatusForbidden, sendLogin("scoped", "secret"))
	require.Equal(t, http.StatusOK, sendLogin("admin", "secret"))
	require.Equal(t, http.StatusOK, fetchState(login.Token))

	require.Equal(t, http.StatusUnauthorized, fetchState(""), "missing")
	require.Equal(t, http.StatusUnauthorized, fetchState(strings.Replace(login.Token, ".18", ".19", 1)), "extended")
	require.Equal(t, http.StatusUnauthorized, fetchState(signToken(current.GetKey("writer"), session{"writer", "id", now.Unix() + 60})), "under-privileged")
	signedOut := login.Token
	require.Equal(t, http.StatusOK, sendLogin("admin", "secret"))
	logout := httptest.NewRequest(http.MethodDelete, PathPrefix+"api/session", nil)
	logout.Header.Set("Authorization", "Bearer "+signedOut)
	handler.ServeHTTP(httptest.NewRecorder(), logout)
	require.Equal(t, http.StatusUnauthorized, fetchState(signedOut), "signed out")
	require.Equal(t, http.StatusOK, fetchState(login.Token), "another session of the key")
	now = now.Add(settings.SessionLifetime)
	require.Equal(t, http.StatusUnauthorized, fetchState(login.Token), "expired")
	require.Equal(t, http.StatusOK, sendLogin("admin", "secret"))
	onSync = func() { updateSettings(func(change *settings.Change) { settings.Keys.Delete(change, "admin") }) }
	require.Equal(t, http.StatusUnauthorized, fetchState(login.Token), "revoked, while the node's keys were stale")
	require.Equal(t, http.StatusUnauthorized, fetchState(login.Token), "revoked")
}

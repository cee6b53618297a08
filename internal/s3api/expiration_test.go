package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/settings"
)

func TestGatewayOmitsExpirationUntilItHasTheSettingsOfItsSets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		sendPut := func(target, body string) (expiration string) {
			response := gateway.sendAsAdmin(http.MethodPut, target, body)
			require.Equal(t, http.StatusOK, response.Code, response.Body.String())
			return response.Header().Get("X-Amz-Expiration")
		}
		sendPut("/videos?lifecycle", "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status>"+
			"<Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>")
		require.NotEmpty(t, sendPut("/videos/key", ""))
		gateway.staysStale = true
		gateway.commitChange(func(*settings.Change) {})
		require.Empty(t, sendPut("/videos/key", ""))
		require.NoError(t, gateway.Sync(t.Context()))
		require.NotEmpty(t, sendPut("/videos/key", ""))
	})
}

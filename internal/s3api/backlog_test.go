package s3api

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/socket"
)

type backlogConn struct{ isCounted bool }

func (*backlogConn) IsDisconnected() bool { return false }

func (c *backlogConn) SetCountsAsBacklog(isCounted bool) { c.isCounted = isCounted }

func TestOnlyPlainRequestsForObjectsCountAsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		isCounted := func(keyID, method, target string, headers ...string) bool {
			conn := &backlogConn{}
			gateway.sendAs(keyID, newTestRequest(method, target, "", headers...).WithContext(socket.WithClientConn(t.Context(), conn)))
			return conn.isCounted
		}
		for _, method := range []string{http.MethodPut, http.MethodGet, http.MethodHead, http.MethodDelete} {
			require.True(t, isCounted("admin", method, "/videos/key"), method)
		}
		require.False(t, isCounted("unknown", http.MethodGet, "/videos/key"))
		require.False(t, isCounted("admin", http.MethodPut, "/videos/copy", "X-Amz-Copy-Source", "videos/key"))
		require.False(t, isCounted("admin", http.MethodPost, "/videos/key?uploads"))
		require.False(t, isCounted("admin", http.MethodGet, "/videos"))
	})
}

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

func TestRequestThatWaitsForAStalledSetIsNoBacklog(t *testing.T) {
	for name, waitForSet := range map[string]func(*reservations){
		"before an attempt": func(held *reservations) { held.AdmitToSet(1) },
		"during an attempt": func(held *reservations) { held.ChargeSet(1) },
	} {
		conn, limits := &backlogConn{isCounted: true}, newAdmission(Limits{})
		r := &request{Request: newTestRequest(http.MethodGet, "/videos/key", "").WithContext(socket.WithClientConn(t.Context(), conn))}
		require.NoError(t, limits.enterShare(r, shareKey{}))
		limits.attachWaiter(r)
		waitForSet(&r.held)
		require.False(t, conn.isCounted, name)

		limits.releaseRequest(r)
		conn.isCounted = true // by the connection's next request
		waitForSet(&r.held)
		require.True(t, conn.isCounted, name)
	}
}

package s3api

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
)

// In these tests, a first attempt arrives last, on a connection that seems open.

func listAttemptHeaders(number int) []string {
	return []string{"Amz-Sdk-Invocation-Id", "3f1c1f6e-6a0f-4c0e-9d57-0b1f5a1e2c11", "Amz-Sdk-Request", fmt.Sprintf("attempt=%d; max=3", number)}
}

func (g *testGateway) requireWrite(t *testing.T, method, target, body string, headers ...string) {
	response := g.sendAsAdmin(method, target, body, headers...)
	require.Less(t, response.Code, http.StatusMultipleChoices, response.Body.String())
}

func TestFirstAttemptDoesNotReplaceTheWriteAfterItsRetry(t *testing.T) {
	for name, write := range map[string]struct {
		method, target, body string
		headers              []string
	}{
		"put":          {http.MethodPut, "/videos/key", "earlier", nil},
		"copy":         {http.MethodPut, "/videos/key", "", []string{"X-Amz-Copy-Source", "videos/source"}},
		"delete":       {http.MethodDelete, "/videos/key", "", nil},
		"batch delete": {http.MethodPost, "/videos?delete", "<Delete><Object><Key>key</Key></Object></Delete>", nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				gateway, _ := newStorageGateway(t, Config{})
				gateway.requireWrite(t, http.MethodPut, "/videos/source", "source")
				gateway.requireWrite(t, write.method, write.target, write.body, append(listAttemptHeaders(2), write.headers...)...)
				gateway.requireWrite(t, http.MethodPut, "/videos/key", "later")
				refusal := gateway.sendAsAdmin(write.method, write.target, write.body, append(listAttemptHeaders(1), write.headers...)...)
				require.Contains(t, refusal.Body.String(), "<Code>ServiceUnavailable</Code>")
				require.Contains(t, refusal.Body.String(), "amz-sdk-invocation-id")
				require.Equal(t, "later", gateway.sendAsAdmin(http.MethodGet, "/videos/key", "").Body.String())
			})
		})
	}
}

func TestFirstAttemptWithoutASignatureOfItsOwnIsRefusedAfterItsRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		request := newTestRequest(http.MethodPut, "/videos/key", "earlier")
		auth.NewSigner("admin", testSecret, defaultRegion).Presign(request, 7*24*time.Hour, time.Now().Add(-48*time.Hour))
		sendAttempt := func(number int) int {
			return gateway.sendRequest(newTestRequest(http.MethodPut, request.URL.String(), "earlier", listAttemptHeaders(number)...)).Code
		}
		require.Equal(t, http.StatusOK, sendAttempt(2))
		gateway.requireWrite(t, http.MethodPut, "/videos/key", "later")
		require.Equal(t, http.StatusServiceUnavailable, sendAttempt(1))
		require.Equal(t, "later", gateway.readObject(t, "/videos/key"))
	})
}

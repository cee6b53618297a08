package s3api

import (
	"encoding/xml"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog"
)

// sendSlowCopy serves a copy that ends with err after duration. panicValue is the handler's.
func sendSlowCopy(duration time.Duration, err error) (response *httptest.ResponseRecorder, panicValue any) {
	gateway := newTestGateway(Config{})
	gateway.handler.routes.unknown.serve = func(_ *Handler, r *request) error {
		result, err := runWithKeepAlive(r, func() (catalog.PutResult, error) {
			time.Sleep(duration)
			return catalog.PutResult{}, err
		})
		if err != nil {
			return err
		}
		r.setHeader("X-Amz-Version-Id", "assigned-at-commit")
		return r.writeCopyResult("CopyObjectResult", &result, "")
	}
	httpRequest, response := newTestRequest(http.MethodGet, "/videos/key?slow", ""), httptest.NewRecorder()
	auth.NewSigner("admin", testSecret, defaultRegion).Sign(httpRequest, auth.UnsignedPayload, time.Now())
	defer func() { panicValue = recover() }()
	gateway.handler.ServeHTTP(response, httpRequest)
	return response, nil
}

const slowCopyDuration = keepAliveDelay + 2*keepAliveInterval + time.Second

func TestSlowOperationSendsWhitespaceAndNoInterimResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quick, _ := sendSlowCopy(keepAliveDelay-time.Second, nil)
		require.Equal(t, "assigned-at-commit", quick.Result().Header.Get("X-Amz-Version-Id"))
		require.NotContains(t, quick.Body.String(), "VersionId")

		slow, panicValue := sendSlowCopy(slowCopyDuration, nil)
		require.Nil(t, panicValue)
		require.Equal(t, http.StatusOK, slow.Code)
		require.True(t, slow.Flushed)
		require.True(t, strings.HasPrefix(slow.Body.String(), xml.Header+"  <CopyObjectResult"), slow.Body)
		var document struct {
			VersionID string `xml:"VersionId"`
		}
		require.NoError(t, xml.Unmarshal(slow.Body.Bytes(), &document))
		require.Equal(t, "assigned-at-commit", document.VersionID)
	})
}

// mc takes any complete document in a 200 response for a success, and then deletes the source of a move.
func TestFailureAfterAKeepAliveAbortsTheResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quick, panicValue := sendSlowCopy(keepAliveDelay-time.Second, catalog.ErrUnavailable)
		require.Nil(t, panicValue)
		require.Equal(t, "ServiceUnavailable", getErrorCode(t, quick))

		slow, panicValue := sendSlowCopy(slowCopyDuration, catalog.ErrUnavailable)
		require.Equal(t, xml.Header+"  ", slow.Body.String())
		require.Equal(t, http.ErrAbortHandler, panicValue)
	})
}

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

	"github.com/poolstore/poolstore/internal/catalog"
)

// sendSlowCopy serves a copy that ends with err after duration.
func sendSlowCopy(duration time.Duration, err error) *httptest.ResponseRecorder {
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
	return gateway.sendAsAdmin(http.MethodGet, "/videos/key?slow", "")
}

func TestSlowOperationSendsWhitespaceAndNoInterimResponse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		quick := sendSlowCopy(keepAliveDelay-time.Second, nil)
		require.Equal(t, "assigned-at-commit", quick.Result().Header.Get("X-Amz-Version-Id"))
		require.NotContains(t, quick.Body.String(), "VersionId")

		for rootName, err := range map[string]error{"CopyObjectResult": nil, "Error": catalog.ErrUnavailable} {
			slow := sendSlowCopy(keepAliveDelay+2*keepAliveInterval+time.Second, err)
			require.Equal(t, http.StatusOK, slow.Code)
			require.True(t, slow.Flushed)
			require.True(t, strings.HasPrefix(slow.Body.String(), xml.Header+"  <"+rootName), slow.Body)
			var document struct {
				Code      string
				VersionID string `xml:"VersionId"`
			}
			require.NoError(t, xml.Unmarshal(slow.Body.Bytes(), &document))
			require.Equal(t, err == nil, document.VersionID == "assigned-at-commit")
			require.Equal(t, err != nil, document.Code == "ServiceUnavailable")
		}
	})
}

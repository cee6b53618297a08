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

func TestSlowOperationSendsWhitespaceThenItsError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler, response := newTestGateway(Config{}).handler, httptest.NewRecorder()
		r := &request{Request: newTestRequest(http.MethodPost, "/", ""), writer: response, route: handler.routes.unknown}
		_, err := runWithKeepAlive(r, func() (any, error) {
			time.Sleep(2*keepAliveInterval + time.Second)
			return nil, catalog.ErrInvalidPart
		})
		handler.reportError(r, err)
		require.Equal(t, http.StatusOK, response.Code)
		require.True(t, strings.HasPrefix(response.Body.String(), xml.Header+" <Error><Code>InvalidPart</Code>"), response.Body)
	})
}

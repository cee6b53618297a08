package s3api

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// interimRecorder also records the interim responses, which httptest takes for final ones.
type interimRecorder struct {
	*httptest.ResponseRecorder
	interimCount int
}

func (r *interimRecorder) WriteHeader(status int) {
	if status == http.StatusContinue {
		r.interimCount++
	} else {
		r.ResponseRecorder.WriteHeader(status)
	}
}

func TestSlowOperationKeepsItsStatusAndHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for minorVersion, expectedCount := range []int{0, 2} {
			response := &interimRecorder{ResponseRecorder: httptest.NewRecorder()}
			r := &request{Request: newTestRequest(http.MethodPost, "/", ""), writer: response}
			r.ProtoMinor = minorVersion
			versionID, err := runWithKeepAlive(r, func() (string, error) {
				time.Sleep(2*keepAliveInterval + time.Second)
				return "assigned-at-commit", nil
			})
			require.NoError(t, err)
			r.setHeader("X-Amz-Version-Id", versionID)
			require.NoError(t, r.writeStatus(http.StatusCreated))
			require.Equal(t, expectedCount, response.interimCount)
			require.Equal(t, http.StatusCreated, response.Code)
			require.Equal(t, versionID, response.Result().Header.Get("X-Amz-Version-Id"))
		}
	})
}

package nodetest

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/tier/tiertest"
	"github.com/poolstore/poolstore/internal/wait"
)

// lateTier is a remote tier that executes each upload after UploadDelay, even if its sender has given up.
type lateTier struct {
	*tiertest.Store
	UploadDelay atomic.Int64
	// NextReadDelay delays the reply to one GET.
	NextReadDelay atomic.Int64
	// ReadDelay precedes each GET, unless that is cancelled.
	ReadDelay atomic.Int64
}

// RoundTrip implements http.RoundTripper.
func (l *lateTier) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.Method == http.MethodGet {
		if delay := time.Duration(l.ReadDelay.Load()); delay > 0 && wait.Sleep(request.Context(), delay) != nil {
			return nil, request.Context().Err()
		}
		defer time.Sleep(time.Duration(l.NextReadDelay.Swap(0)))
	}
	delay := time.Duration(l.UploadDelay.Load())
	if request.Method != http.MethodPut || delay == 0 {
		return l.Store.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	time.AfterFunc(delay, func() {
		_, _ = l.Store.RoundTrip(httptest.NewRequest(http.MethodPut, request.URL.Path, bytes.NewReader(body)))
	})
	<-request.Context().Done()
	return nil, cmp.Or(err, request.Context().Err())
}

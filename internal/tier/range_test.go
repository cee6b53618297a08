package tier

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// rangelessTransport answers a ranged GET with the whole object.
type rangelessTransport struct {
	store     *tiertest.Store
	isChunked bool
}

func (r rangelessTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Del("Range")
	response, err := r.store.RoundTrip(request)
	if err == nil && r.isChunked {
		response.Header.Del("Content-Length")
		response.ContentLength = -1
	}
	return response, err
}

func TestTierThatIgnoresRangesIsRefused(t *testing.T) {
	for name, isChunked := range map[string]bool{"chunked": true, "with a length": false} {
		client := newClient(*tiertest.NewConfig("COLD"), rangelessTransport{tiertest.NewStore(), isChunked})
		t.Run(name+"/read", func(t *testing.T) {
			require.NoError(t, client.Upload(t.Context(), "object", newBytesSource(generateBytes(100))))
			_, err := client.Open(t.Context(), "object", 10, 20)
			require.ErrorContains(t, err, "expected the range from offset 10")
			require.NotErrorIs(t, err, ErrObjectLost)
		})
		t.Run(name+"/check", func(t *testing.T) {
			require.ErrorContains(t, client.checkAccess(t.Context(), nil), "expected the range from offset")
		})
	}
}

func TestWholeObjectInsteadOfItsFirstBytesIsNotLost(t *testing.T) {
	client := newClient(*tiertest.NewConfig("COLD"), rangelessTransport{store: tiertest.NewStore()})
	require.NoError(t, client.Upload(t.Context(), "object", newBytesSource(generateBytes(100))))
	_, err := client.Open(t.Context(), "object", 0, 20)
	require.ErrorContains(t, err, "expected the range from offset 0")
	_, err = client.Open(t.Context(), "object", 0, 101)
	require.ErrorIs(t, err, ErrObjectLost)
}

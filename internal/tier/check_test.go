package tier

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// denyingTransport denies the requests of one kind.
type denyingTransport struct {
	*tiertest.Store
	method, parameter string
}

func (d denyingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	d.DeniesAccess.Store(request.Method == d.method && request.URL.Query().Has(d.parameter))
	return d.Store.RoundTrip(request)
}

func TestCheckTriesEveryRequestOfALargeObject(t *testing.T) {
	client, store := newTestClient()
	require.NoError(t, client.checkAccess(t.Context(), nil))
	require.Empty(t, store.ListKeys())
	for _, denied := range [][2]string{
		{http.MethodPost, "uploads"}, {http.MethodPut, "partNumber"}, {http.MethodPost, "uploadId"},
		{http.MethodGet, "uploads"}, {http.MethodDelete, "uploadId"},
	} {
		client := newClient(*tiertest.NewConfig("COLD"), denyingTransport{tiertest.NewStore(), denied[0], denied[1]})
		require.ErrorContains(t, client.checkAccess(t.Context(), nil), "AccessDenied", denied)
	}
}

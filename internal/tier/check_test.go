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

// singlePartStore does not implement multipart uploads.
type singlePartStore struct{ *tiertest.Store }

func (s singlePartStore) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Query().Has("uploads") {
		return &http.Response{StatusCode: http.StatusNotImplemented, Header: http.Header{}, Body: http.NoBody}, nil
	}
	return s.Store.RoundTrip(request)
}

func TestStoreWithoutMultipartUploadsGetsEachObjectInOneRequest(t *testing.T) {
	store := singlePartStore{tiertest.NewStore()}
	client := newClient(*tiertest.NewConfig("COLD"), store)
	client.partBytes = testPartBytes
	require.NoError(t, client.checkAccess(t.Context(), nil))
	object := client.NewObjectName("cluster", 2*testPartBytes)
	require.NoError(t, client.Upload(t.Context(), object, newBytesSource(generateBytes(2*testPartBytes))))
	require.NoError(t, client.Delete(t.Context(), object))
	require.Empty(t, store.ListKeys())
}

package source

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Like nginx's add_header, the proxy adds its header only to successful responses.
func TestListingShowsTheHeaderOfAProxyIfTaggingIsDenied(t *testing.T) {
	for expectedName, hasProxy := range map[string]bool{"cache-control": true, "": false} {
		client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Query().Has("tagging") {
				http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			} else if hasProxy || !request.URL.Query().Has("versions") {
				writer.Header().Set("Cache-Control", "public")
			}
		})
		changedName, proxyName, err := client.CompareHeaders(t.Context(), "key", &Version{ID: "1"}, []clustermap.Pair{{Name: "cache-control", Value: "public"}})
		require.NoError(t, err)
		require.Empty(t, changedName)
		require.Equal(t, expectedName, proxyName)
	}
}

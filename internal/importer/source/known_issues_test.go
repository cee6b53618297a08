package source

import (
	"errors"
	"net/http"
	"testing"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/knownissue"
)

// Like nginx's add_header, the proxy adds its header only to successful responses.
func TestKnownIssueDeniedTaggingHidesTheHeaderOfAProxy(t *testing.T) {
	client := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("tagging") {
			http.Error(writer, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
			return
		}
		writer.Header().Set("Cache-Control", "public")
	})
	changedName, proxyName, err := client.CompareHeaders(t.Context(), "key", &Version{ID: "1"}, []clustermap.Pair{{Name: "cache-control", Value: "public"}})
	var violation error
	if changedName == "" && proxyName == "" && err == nil {
		violation = errors.New("a proxy's Cache-Control counts as the version's own")
	}
	knownissue.ExpectFailure(t, "bug-damage-that-goes-unnoticed.md", violation)
}

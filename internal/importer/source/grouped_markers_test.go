package source

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

// Such a store's pages are no sections of one list, so a range of keys would be read without its markers.
func TestMarkersThatArePagedApartFromVersionsAreRefused(t *testing.T) {
	const entries = "<Version><Key>m</Key></Version><Version><Key>z</Key></Version><DeleteMarker><Key>b</Key></DeleteMarker>"
	for name, test := range map[string]struct {
		cursor Cursor
		ending string
	}{
		"ends among the markers":  {ending: "<IsTruncated>true</IsTruncated><NextKeyMarker>b</NextKeyMarker>"},
		"returns to earlier keys": {cursor: Cursor{KeyMarker: "k"}},
	} {
		client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = fmt.Fprint(writer, "<ListVersionsResult>"+test.ending+entries+"</ListVersionsResult>")
		})
		client.config.MaxAttempts = 1
		_, err := client.ListKeys(t.Context(), Range{Cursor: &test.cursor})
		require.ErrorContains(t, err, "pages its markers apart from its versions", name)
	}
}

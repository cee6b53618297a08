package source

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestHeadersThatAProxyDerivesFromItsClockAreNoChange(t *testing.T) {
	formatTime := func(secondsFromNow int) string {
		return time.Unix(1_800_000_000+int64(secondsFromNow), 0).UTC().Format(http.TimeFormat)
	}
	for name, test := range map[string]struct {
		storedControl, currentControl string
		storedExpiry, currentExpiry   int
		expectedName                  string
	}{
		"expires 1h":         {"max-age=3600", "max-age=3600", 3500, 3600, ""},
		"expires modified":   {"max-age=600", "max-age=500", 500, 500, ""},
		"expires -1":         {"no-cache", "no-cache", -101, -1, ""},
		"added directive":    {"max-age=600,public", "max-age=500,public", 500, 500, ""},
		"changed directive":  {"max-age=600,public", "max-age=600,private", 500, 600, "cache-control"},
		"changed expiry":     {"max-age=3600", "max-age=3600", 3500, 9000, "expires"},
		"changed age":        {"max-age=600", "max-age=60", 500, 500, "cache-control"},
		"later expiry":       {"no-cache", "no-cache", -101, 9000, "expires"},
		"removal of caching": {"max-age=600", "no-cache", -101, -1, "cache-control"},
	} {
		client := newTestClient(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Date", formatTime(0))
			writer.Header().Set("Cache-Control", test.currentControl)
			writer.Header().Set("Expires", formatTime(test.currentExpiry))
		})
		stored := []clustermap.Pair{{Name: "cache-control", Value: test.storedControl}, {Name: "expires", Value: formatTime(test.storedExpiry)}}
		changedName, err := client.FindChangedHeader(t.Context(), "key", &Version{ID: "1"}, stored)
		require.NoError(t, err)
		assert.Equal(t, test.expectedName, changedName, name)
	}
}

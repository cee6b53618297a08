package s3api

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Clients cannot parse a year of five digits, and then cannot download the version.
func TestRetainUntilDateStaysWithinTheYear9999(t *testing.T) {
	h := &Handler{now: time.Now}
	_, err := h.parseRetention("COMPLIANCE", "9999-12-31T23:59:59Z", errMalformedXML)
	require.NoError(t, err)
	_, err = h.parseRetention("COMPLIANCE", "9999-12-31T23:59:59-05:00", errMalformedXML)
	require.ErrorContains(t, err, "9999")
	stored := time.Date(10000, time.January, 1, 5, 0, 0, 0, time.UTC)
	require.Equal(t, "9999-12-31T23:59:59.999Z", formatRetainUntil(stored.UnixMilli()))
}

package replica

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEntryOfACachedPayloadHasAPrefixOfAnyLength(t *testing.T) {
	const header, payload = "header", "payload"
	for prefixBytes := range 2 * len(header) {
		request, prefix := append(make([]byte, 0, 64), header+payload...), strings.Repeat("p", prefixBytes)
		entry := cachedPayload{request: request, headerBytes: len(header)}.buildEntry([]byte(prefix))
		require.Equal(t, prefix+payload, string(entry))
		require.Equal(t, prefixBytes <= len(header), &entry[len(entry)-1] == &request[len(request)-1], "the entry shares the request's memory")
	}
}

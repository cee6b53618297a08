package s3api

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoKeyIsMistakenForAResumeMarker(t *testing.T) {
	for _, key := range []string{"key", "a2V5", "key\x00", "\xff", strings.Repeat(".", maxKeyBytes), strings.Repeat(".", maxKeyBytes-4) + "a2V5"} {
		require.Empty(t, decodeResumeMarker(key))
		require.Equal(t, key, decodeResumeMarker(encodeResumeMarker(key)))
	}
}

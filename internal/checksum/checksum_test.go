package checksum

import (
	"encoding/hex"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/poolstore/poolstore/internal/record"
)

func TestKnownValues(t *testing.T) {
	for _, test := range []struct{ name, input, expectedPrefix string }{
		{"CRC32", "123456789", "cbf43926"},
		{"CRC32C", "123456789", "e3069283"},
		{"CRC64NVME", "123456789", "ae8b14860a799888"},
		{"SHA1", "abc", "a9993e364706816a"},
		{"SHA256", "abc", "ba7816bf8f01cfea"},
		{"SHA512", "abc", "ddaf35a193617aba"},
		{"MD5", "abc", "900150983cd24fb0"},
		{"XXHASH64", "", "ef46db3751d8e999"},
		{"XXHASH3", "", "2d06800538d394c2"},
		{"XXHASH128", "", "99aa06d3014798d86001c324468d497f"},
	} {
		algorithm, found := ParseName(strings.ToLower(test.name))
		require.True(t, found, test.name)
		value := Compute(algorithm, []byte(test.input))
		require.Len(t, value, GetSize(algorithm))
		require.Equal(t, test.expectedPrefix, hex.EncodeToString(value)[:len(test.expectedPrefix)], test.name)
		require.Equal(t, http.CanonicalHeaderKey("x-amz-checksum-"+test.name), GetHeader(algorithm))
	}
}

func TestCombinePartsEqualsDirectComputation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bodies := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 3000), 1, 5).Draw(t, "bodies")
		bodies = append(bodies, make([]byte, rapid.IntRange(0, 1<<17).Draw(t, "zero_count")))
		for algorithm := range All() {
			var parts []record.Part
			var whole, values []byte
			for _, body := range bodies {
				value := Compute(algorithm, body)
				parts = append(parts, record.Part{Size: int64(len(body)), Checksum: value})
				whole, values = append(whole, body...), append(values, value...)
			}
			require.Equal(t, Compute(algorithm, values), CombineParts(algorithm, true, parts).Value)
			if SupportsFullObject(algorithm) {
				require.Equal(t, Compute(algorithm, whole), CombineParts(algorithm, false, parts).Value)
			}
		}
	})
}

package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// FuzzDecodeDocument checks that a damaged document is refused, never read as another value.
func FuzzDecodeDocument(f *testing.F) {
	original := clustermap.Map{ClusterID: "cluster", Epoch: 7}
	encoded, err := encodeDocument(original)
	require.NoError(f, err)
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded clustermap.Map
		if decodeDocument(data, &decoded) == nil {
			require.Equal(t, original, decoded)
		}
	})
}

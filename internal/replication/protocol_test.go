package replication

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
)

func FuzzDecodeMessages(f *testing.F) {
	f.Add((&message{bucket: 1, key: "key", payload: []byte("payload"), body: []byte("body")}).appendTo(nil))
	f.Add(messageResult{err: catalog.ErrAnchorMissing}.appendTo(messageResult{count: 2}.appendTo(nil)))
	f.Fuzz(func(t *testing.T, data []byte) {
		if results, err := decodeResults(data, 2); err == nil {
			require.Len(t, results, 2)
		}
		messages, err := decodeMessages(data)
		if err != nil {
			return
		}
		var encoded []byte
		for _, m := range messages {
			encoded = m.appendTo(encoded)
		}
		decoded, err := decodeMessages(encoded)
		require.NoError(t, err)
		require.Equal(t, messages, decoded)
	})
}

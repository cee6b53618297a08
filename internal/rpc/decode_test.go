package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnknownProtocolVersionIsRefused(t *testing.T) {
	encoded := hello{from: 1}.encode()
	encoded[0]++
	_, err := decodeHello(encoded)
	require.ErrorIs(t, err, ErrProtocolVersion)
}

func FuzzDecodePayloads(f *testing.F) {
	f.Add(hello{from: 1, to: 2, clusterID: "a"}.encode())
	f.Add(encodeError(ErrEvicted))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := decodeHello(encoded); err == nil {
			require.Equal(t, encoded, decoded.encode())
		}
		decoded := decodeError(encoded)
		require.EqualError(t, decodeError(encodeError(decoded)), decoded.Error())
	})
}

package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzDecodeTunnelRequest(f *testing.F) {
	f.Add(tunnelRequest{2, 1, hello{from: 3, to: 2, clusterID: "cluster"}}.encode())
	f.Fuzz(func(t *testing.T, payload []byte) {
		if request, err := decodeTunnelRequest(payload); err == nil {
			require.Equal(t, payload, request.encode())
		}
	})
}

package rpc

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

func appendTestFrame(stream []byte, kind frame.Kind, payload []byte) []byte {
	header := frame.Header{Length: len(payload), Kind: kind, Method: uint16(MethodBaseNode), CallID: 1}.Encode()
	return append(append(stream, header[:]...), payload...)
}

// FuzzServeConnection checks that no byte stream makes a server panic or keep the connection.
func FuzzServeConnection(f *testing.F) {
	network, err := NewSecureNetwork(strings.Repeat("s", MinSecretLength))
	require.NoError(f, err)
	transport, err := NewTransport(Config{Network: network, ListenAddress: "127.0.0.1:0"})
	require.NoError(f, err)
	f.Cleanup(func() { require.NoError(f, transport.Close()) })
	transport.Handle(MethodBaseNode, func(_ context.Context, _ clustermap.NodeID, request []byte) ([]byte, error) { return request, nil })
	var seed []byte
	for _, kind := range []frame.Kind{frame.Hello, frame.Request, frame.Message, frame.Cancel, frame.Hello} {
		seed = appendTestFrame(seed, kind, hello{}.encode())
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, stream []byte) {
		client, server := net.Pipe()
		// The server may close the connection at any byte, so the client's errors mean nothing.
		go func() { _, _ = io.Copy(io.Discard, client) }()
		go func() {
			_, _ = client.Write(stream)
			_ = client.Close()
		}()
		transport.serveConn(server, func() {})
		_, err := server.Read(nil)
		require.ErrorIs(t, err, io.ErrClosedPipe)
	})
}

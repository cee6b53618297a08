package rpc_test

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

const testSecret = "secret of the test cluster"

type testDirectory struct{ atomic.Pointer[clustermap.Map] }

func (d *testDirectory) GetMap() *clustermap.Map { return d.Load() }
func (d *testDirectory) RequestRefresh()         {}

func startSecureTransport(t testing.TB, secret string) *rpc.Transport {
	network, err := rpc.NewSecureNetwork(secret)
	require.NoError(t, err)
	transport, err := rpc.NewTransport(rpc.Config{Network: network, ListenAddress: "127.0.0.1:0"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, transport.Close()) })
	transport.Handle(testMethod, echoRequest)
	return transport
}

// startSecurePair returns nodes 1 and 2 of cluster "a" on loopback sockets.
func startSecurePair(t testing.TB) (caller, server *rpc.Transport, directory *testDirectory) {
	caller, server, directory = startSecureTransport(t, testSecret), startSecureTransport(t, testSecret), &testDirectory{}
	directory.Store(&clustermap.Map{Nodes: []clustermap.Node{
		{ID: 1, Address: caller.GetAddress()}, {ID: 2, Address: server.GetAddress()}, {ID: 3, Address: server.GetAddress()},
	}})
	caller.SetIdentity("a", 1, directory)
	server.SetIdentity("a", 2, directory)
	return caller, server, directory
}

func callAddress(t *testing.T, caller, server *rpc.Transport) error {
	_, err := caller.CallAddress(t.Context(), server.GetAddress(), rpc.ClassInteractive, testMethod)
	return err
}

func TestSecureNetworkCarriesConcurrentCalls(t *testing.T) {
	caller, _, _ := startSecurePair(t)
	checkConcurrentEchoes(t, caller, 2)
}

func TestWrongSecretIsRefused(t *testing.T) {
	_, server, _ := startSecurePair(t)
	require.ErrorIs(t, callAddress(t, startSecureTransport(t, "secret of another cluster"), server), rpc.ErrWrongSecret)
	_, err := rpc.NewSecureNetwork("short")
	require.ErrorContains(t, err, "at least 16")
}

func TestServerRefusesAClientThatSkipsVerification(t *testing.T) {
	_, server, _ := startSecurePair(t)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{SerialNumber: big.NewInt(1)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	for _, certificates := range [][]tls.Certificate{nil, {{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}} {
		conn, err := tls.Dial("tcp", server.GetAddress(), &tls.Config{InsecureSkipVerify: true, Certificates: certificates})
		require.NoError(t, err)
		_, err = conn.Read(make([]byte, 1))
		require.ErrorContains(t, err, "certificate")
		_ = conn.Close()
	}
}

func TestForeignClusterAndWrongNodeAreRefused(t *testing.T) {
	caller, server, _ := startSecurePair(t)
	_, err := caller.Call(t.Context(), 3, rpc.ClassInteractive, testMethod)
	require.ErrorIs(t, err, rpc.ErrWrongNode)

	foreign := startSecureTransport(t, testSecret)
	require.NoError(t, callAddress(t, foreign, server), "a node without a cluster may announce itself")
	foreign.SetIdentity("b", 1, &testDirectory{})
	require.ErrorIs(t, callAddress(t, foreign, server), rpc.ErrForeignCluster, "existing connection")
	require.ErrorIs(t, callAddress(t, foreign, caller), rpc.ErrForeignCluster, "new connection")
}

func TestEvictionFencesOpenConnections(t *testing.T) {
	caller, server, directory := startSecurePair(t)
	require.NoError(t, callAddress(t, caller, server))
	directory.Store(&clustermap.Map{Nodes: []clustermap.Node{{ID: 1, Evicted: true}}})
	require.ErrorIs(t, callAddress(t, caller, server), rpc.ErrEvicted)
	directory.Store(&clustermap.Map{LastIDs: clustermap.LastIDs{Node: 3}})
	require.ErrorIs(t, callAddress(t, caller, server), rpc.ErrEvicted, "removed from the map")
}

func benchmarkCalls(b *testing.B, requestBytes, callersPerCPU int) {
	caller, server, _ := startSecurePair(b)
	server.HandleAsync(testMethod, func(_ clustermap.NodeID, request []byte, respond func([]byte, error)) {
		respond(request[:64], nil)
		rpc.ReleaseBuffer(request)
	})
	request := make([]byte, requestBytes)
	b.SetBytes(int64(requestBytes))
	b.SetParallelism(callersPerCPU)
	b.ReportAllocs()
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := caller.Call(context.Background(), 2, rpc.ClassInteractive, testMethod, request); err != nil {
				b.Error(err)
			}
		}
	})
}

func BenchmarkSmallCall(b *testing.B) { benchmarkCalls(b, 256, 64) }
func BenchmarkBulkCall(b *testing.B)  { benchmarkCalls(b, 1<<20, 2) }

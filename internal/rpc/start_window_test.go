package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestBothEndsOfAHandshakePassTheStartWindow(t *testing.T) {
	const roundTrip = time.Second
	for _, busyHost := range []string{"dialler:9001", "acceptor:9001"} {
		runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
			window := admission.NewStartWindow(func() { time.Sleep(roundTrip) }, func() int { return 1 })
			startTransport := func(host string) *rpc.Transport {
				config := rpc.Config{Network: cluster.NewHost(host)}
				if host == busyHost {
					config.StartWindow = window
				}
				transport, err := rpc.NewTransport(config)
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, transport.Close()) })
				transport.Handle(testMethod, echoRequest)
				return transport
			}
			dialler, acceptor := startTransport("dialler:9001"), startTransport("acceptor:9001")
			for window.TryStart(admission.StartRequest) {
			}
			startTime := time.Now()
			require.NoError(t, callAddress(t, dialler, acceptor))
			require.GreaterOrEqual(t, time.Since(startTime), roundTrip, busyHost)
		})
	}
}

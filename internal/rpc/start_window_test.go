package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestBothEndsOfAHandshakePassTheStartWindow(t *testing.T) {
	const roundTrip = time.Second
	for _, busyNode := range []clustermap.NodeID{1, 2} {
		runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
			cluster.StartWindow = admission.NewStartWindow(func() { time.Sleep(roundTrip) }, func() int { return 1 })
			cluster.RestartNode(busyNode).Handle(testMethod, echoRequest)
			for cluster.StartWindow.TryStart(admission.StartRequest) {
			}
			startTime := time.Now()
			// A call by address causes no handshake in the other direction.
			require.NoError(t, callAddress(t, cluster.GetTransport(1), cluster.GetTransport(2)))
			require.GreaterOrEqual(t, time.Since(startTime), roundTrip, "node %d", busyNode)
		})
	}
}

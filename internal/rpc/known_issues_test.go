package rpc_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// Only the transport bounds the bodies of up to 1 MiB that wait at a set's member.
func TestKnownIssueWaitingRequestsMayExceedTheMemoryTarget(t *testing.T) {
	const targetBytes = (576 + 128) << 20 // of a node with one drive, without its cache
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, _ func() error) {
		cluster.GetTransport(2).AddActiveBytes(targetBytes)
		var violation error
		if _, err := cluster.GetTransport(1).Call(t.Context(), 2, rpc.ClassInteractive, testMethod, make([]byte, 1<<20)); err == nil {
			violation = fmt.Errorf("a node that holds %d MiB of requests admits a further body", targetBytes>>20)
		} else {
			require.ErrorIs(t, err, rpc.ErrOverloaded)
		}
		knownissue.ExpectFailure(t, "bug-requests-are-not-admitted-by-cost.md", violation)
	})
}

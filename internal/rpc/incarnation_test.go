package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestOnlyTheProcessAtTheAddressOfANodeIsAdmitted(t *testing.T) {
	runWithPair(t, func(t *testing.T, cluster *rpctest.Cluster, callFromOriginal func() error) {
		clone, err := rpc.NewTransport(rpc.Config{Network: cluster.NewHost("clone:9001")})
		require.NoError(t, err)
		defer func() { require.NoError(t, clone.Close()) }()
		directory := &testDirectory{}
		directory.Store(&clustermap.Map{Pools: []clustermap.Pool{{ID: 1}}, Nodes: []clustermap.Node{{ID: 2, Pool: 1, Address: rpctest.GetAddress(2)}}})
		clone.SetIdentity(rpctest.ClusterID, 1, directory)
		callFromClone := func() error {
			_, err := clone.Call(t.Context(), 2, rpc.ClassInteractive, testMethod)
			return err
		}

		// Node 2 has never met the original, and cannot reach it.
		cluster.Partition([]string{rpctest.GetAddress(1)}, []string{rpctest.GetAddress(2)})
		err = callFromClone()
		require.ErrorIs(t, err, rpc.ErrNotSent)
		require.ErrorContains(t, err, "cannot dial the calling node back at node-1:9001")
		require.NoError(t, clone.GetDuplicateError(), "it may be a node whose link has failed")

		cluster.Heal()
		time.Sleep(time.Minute)
		require.ErrorIs(t, callFromClone(), rpc.ErrNotSent)
		require.ErrorIs(t, clone.GetDuplicateError(), rpc.ErrDuplicateNode)
		require.NoError(t, callFromOriginal())
	})
}

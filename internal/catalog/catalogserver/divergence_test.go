package catalogserver_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestFollowerListsOnlyWhileTheVotersMatchIt(t *testing.T) {
	for _, state := range []struct {
		isMatched, isDisputed bool
		expected              error
	}{{true, false, nil}, {false, false, context.DeadlineExceeded}, {true, true, context.DeadlineExceeded}} {
		runWithFixture(t, 3, func(t *testing.T, f *fixture) {
			f.splitOwnership("key")
			f.putVersion("key", "")
			time.Sleep(10 * time.Second) // The followers' next comparison is a minute after their first.
			f.measureListing(catalog.ListRequest{MaxEntries: 9}, "key")
			leader := f.WaitForLeader(2)
			for _, node := range f.Nodes {
				if node != leader && node.Set != nil && node.Set.ID() == 2 {
					node.Set.SetComparison(state.isMatched, state.isDisputed)
					_, err := f.Gateway.Transport.Call(t.Context(), node.ID, rpc.ClassInteractive, catalog.MethodSetOperation,
						codec.AppendUvarint([]byte{catalog.RequestVersion, byte(catalog.OpReadSource)}, 2))
					require.Equal(t, state.expected != nil, errors.Is(err, catalog.ErrNoReplica), "a read of sealed records: %v", err)
				}
			}
			f.Network.Pause(rpctest.GetAddress(leader.ID))
			_, err := f.listBeforeElection(f.Gateway, "k")
			require.ErrorIs(t, err, state.expected)
		})
	}
}

func TestDisputedSetSendsNoSnapshot(t *testing.T) {
	const methodOpenSnapshot = rpc.MethodBaseReplica + 2
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		time.Sleep(10 * time.Second)
		leader := f.WaitForLeader(1)
		leader.Set.SetComparison(true, true)
		_, err := f.Gateway.Transport.Call(t.Context(), leader.ID, rpc.ClassInteractive, methodOpenSnapshot, codec.AppendUint32([]byte{1}, 1), []byte("{}"))
		require.ErrorContains(t, err, "have diverged")
	})
}

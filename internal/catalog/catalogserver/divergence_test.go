package catalogserver_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestFollowerListsOnlyWithAcceptedIntegrity(t *testing.T) {
	for integrity, expected := range map[replica.Integrity]error{
		replica.IntegrityAccepted: nil,
		replica.IntegrityUnknown:  context.DeadlineExceeded,
		replica.IntegrityDiverged: context.DeadlineExceeded,
	} {
		runWithFixture(t, 3, func(t *testing.T, f *fixture) {
			f.splitOwnership("key")
			f.putVersion("key", "")
			time.Sleep(10 * time.Second) // The followers' next comparison is a minute after their first.
			f.measureListing(catalog.ListRequest{MaxEntries: 9}, "key")
			leader := f.WaitForLeader(2)
			for _, node := range f.Nodes {
				if node != leader && node.Set != nil && node.Set.ID() == 2 {
					node.Set.Group().SetIntegrity(integrity)
				}
			}
			f.Network.Pause(rpctest.GetAddress(leader.ID))
			_, err := f.listBeforeElection(f.Gateway, "k")
			require.ErrorIs(t, err, expected)
		})
	}
}

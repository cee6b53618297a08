package migration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// A source returns one row for a common prefix. Here the slot of that row is released
// after the listing has read the source and before it reads the owner.
func TestListingKeepsACommonPrefixWhoseFirstKeyIsReleasedMeanwhile(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		deleted := f.putVersion("directory/a", "")
		f.putVersion("directory/b", "")
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.deleteVersion(deleted)
		f.startRun()
		source := f.WaitForLeader(1)
		const replyDelay = 400 * time.Millisecond
		f.Network.RefuseTunnels() // A tunnel through another node has no delay.
		f.Network.SetLinkConditions(rpctest.GetAddress(source.ID), rpctest.GetAddress(f.Gateway.ID),
			rpctest.Conditions{Delay: replyDelay})

		var listing errgroup.Group
		var page *catalog.ListPage
		listing.Go(func() (err error) {
			page, err = f.client.List(t.Context(),
				&catalog.ListRequest{Mode: catalog.ListLatest, Bucket: testBucket, Delimiter: "/", MaxEntries: 10})
			return err
		})
		time.Sleep(replyDelay / 2)
		fence, entries := f.readEntries(1, deleted)
		receipts, err := source.Client.ReadReceipts(t.Context(), fence, entries)
		require.NoError(t, err)
		require.NoError(t, source.Client.Remove(t.Context(), fence, entries, receipts))
		require.NoError(t, source.Set.ReleaseSlots(t.Context(), fence))

		require.NoError(t, listing.Wait())
		require.Equal(t, []string{"directory/"}, page.CommonPrefixes)
	})
}

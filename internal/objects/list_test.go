package objects_test

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// longRunLength exceeds the records that one set examines for a small page.
const longRunLength = 3000

func (c *testCluster) requireDeletes(requests []catalog.DeleteRequest) []catalog.DeleteRequest {
	byVersion := make([]catalog.DeleteRequest, len(requests))
	for index, result := range c.DeleteVersions(c.t.Context(), requests) {
		require.NoError(c.t, result.Err)
		byVersion[index] = catalog.DeleteRequest{Target: requests[index].Target, Version: catalog.Selector{Sequence: result.Sequence}}
	}
	return byVersion
}

// addMarkers returns the requests that delete the new markers.
func (c *testCluster) addMarkers(formatKey func(index int) string) []catalog.DeleteRequest {
	requests := make([]catalog.DeleteRequest, longRunLength)
	for index := range requests {
		requests[index].Target = newTarget(formatKey(index))
	}
	return c.requireDeletes(requests)
}

func TestListingCrossesLongRunsOfHiddenRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		for _, key := range []string{"a", "deep", "markers-then-live/z", "z"} {
			c.putObject(key, nil)
		}
		c.addMarkers(func(index int) string { return fmt.Sprint("markers-only/", index) })
		c.addMarkers(func(index int) string { return fmt.Sprint("markers-then-live/", index) })
		deletes := c.addMarkers(func(index int) string { return fmt.Sprint("deleted/", index) })
		deletes = append(deletes, c.addMarkers(func(int) string { return "deep" })...)
		c.HandOff(clustermap.SlotRange{First: 10000, Last: 40000}, 2)
		c.HandOff(clustermap.SlotRange{First: 30000, Last: clustermap.SlotCount - 1}, 3)
		c.requireDeletes(deletes)

		page, err := c.List(t.Context(), &catalog.ListRequest{Mode: catalog.ListLatest, Bucket: bucketID, Prefix: "markers", MaxEntries: 1, Deadline: time.Now()})
		require.NoError(t, err)
		require.Empty(t, page.Entries)
		require.True(t, page.IsTruncated)

		for _, request := range []catalog.ListRequest{{MaxEntries: 1}, {MaxEntries: 1000}, {MaxEntries: 20, Deadline: time.Now()}} {
			listNames := func(mode catalog.ListMode, delimiter string) (names []string) {
				request.Mode, request.Bucket, request.Delimiter = mode, bucketID, delimiter
				items, prefixes := c.listAllPages(request)
				for _, item := range items {
					names = append(names, item.key)
				}
				return append(names, prefixes...)
			}
			require.Equal(t, []string{"a", "deep", "markers-then-live/z", "z"}, listNames(catalog.ListLatest, ""))
			require.Equal(t, []string{"a", "deep", "z", "markers-then-live/"}, listNames(catalog.ListLatest, "/"))
			require.Len(t, listNames(catalog.ListVersions, ""), 4+2*longRunLength)
			require.Equal(t, []string{"a", "deep", "z", "markers-only/", "markers-then-live/"}, listNames(catalog.ListVersions, "/"))
		}
	})
}

func TestLastWriteWinsDespiteClockSkew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		var newestFirst []catalog.PutResult
		for set := clustermap.SetID(1); set <= setCount; set++ {
			c.WaitForLeader(set).ClockSkew.Store(-int64(set) * int64(time.Hour))
			c.HandOff(catalogtest.GetAllSlots(), set)
			newestFirst = slices.Insert(newestFirst, 0, c.putObject("key", []byte{byte(set)}))
		}
		require.Less(t, newestFirst[0].ModTime, newestFirst[1].ModTime)
		for range 2 { // before and after the walk
			require.Equal(t, []byte{setCount}, c.getVersion("key", catalog.Selector{}).Body)
			items, _ := c.listAllPages(catalog.ListRequest{Mode: catalog.ListVersions, Bucket: bucketID, MaxEntries: 1})
			require.True(t, slices.EqualFunc(newestFirst, items, func(put catalog.PutResult, item listItem) bool { return put.Sequence == item.sequence }))
			c.SetRun(1)
			time.Sleep(settleDuration)
			require.False(t, c.WaitForLeader(setCount).Set.HasSources())
		}
	})
}

// The source's only row for the prefix is of a deleted version, whose owner drops
// the source before it is read. The prefix's other key moves to an owner that was read already.
func TestCommonPrefixIsListedWhileAnOwnerDropsItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const delay = 150 * time.Millisecond
		c := newTestCluster(t)
		deleted := c.putObject("prefix/a", nil)
		c.putObject("prefix/b", nil)
		for index, key := range []string{"prefix/a", "prefix/b"} {
			slot, _ := c.GetOwner(bucketID, key)
			c.HandOff(clustermap.SlotRange{First: slot, Last: slot}, clustermap.SetID(2+index))
		}
		c.requireDeletes([]catalog.DeleteRequest{{Target: newTarget("prefix/a"), Version: catalog.Selector{Sequence: deleted.Sequence}}})
		client := c.WaitForLeader(3)
		_, err := client.Client.GetSummary(t.Context(), 2) // opens the connection
		require.NoError(t, err)
		for _, member := range c.View.GetMap().GetSet(2).Members {
			c.Network.SetLinkConditions(client.Transport.GetAddress(), c.Nodes[member.Node].Transport.GetAddress(), rpctest.Conditions{Delay: delay})
		}
		var page *catalog.ListPage
		var listing errgroup.Group
		listing.Go(func() (err error) {
			page, err = client.Client.List(t.Context(), &catalog.ListRequest{Mode: catalog.ListLatest, Bucket: bucketID, Delimiter: "/", MaxEntries: 10})
			return err
		})
		time.Sleep(delay + time.Millisecond) // the second request to set 2 is in flight
		c.SetRun(1)
		require.NoError(t, listing.Wait())
		require.Equal(t, []string{"prefix/"}, page.CommonPrefixes)
	})
}

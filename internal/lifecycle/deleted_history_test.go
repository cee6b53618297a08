package lifecycle

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// delayRequestsToSource adds delay to each frame from the nodes of set 2 to those of set 1.
func (c *testCluster) delayRequestsToSource(delay time.Duration) {
	c.Network.RefuseTunnels() // A tunnel through another node has no delay.
	clusterMap := c.View.GetMap()
	for _, from := range clusterMap.GetSet(2).Members {
		for _, to := range clusterMap.GetSet(1).Members {
			c.Network.SetLinkConditions(clusterMap.GetNode(from.Node).Address, clusterMap.GetNode(to.Node).Address, rpctest.Conditions{Delay: delay})
		}
	}
}

func TestActionsThatCountTheVersionsOfAMovingKeyRunSerially(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		for range 50 {
			c.putObject("key")
		}
		c.HandOff(catalog.GetAllSlots(), 2)
		c.delayRequestsToSource(5 * time.Millisecond)
		var mutex sync.Mutex
		readCounts, maxReadCount := map[time.Time]int{}, 0
		c.Network.SetRequestObserver(func(_ string, _ rpc.Method, request []byte) {
			if bytes.HasPrefix(request, catalog.AppendRequestHeader(nil, catalog.OpReadSource, 1)) {
				mutex.Lock()
				defer mutex.Unlock()
				readCounts[time.Now()]++
				maxReadCount = max(maxReadCount, readCounts[time.Now()])
			}
		})
		c.putRules(clustermap.LifecycleRule{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{Days: 1, NewerNoncurrentVersions: 1}})
		c.startLifecycle()
		time.Sleep(3 * testDayLength)
		require.Len(t, c.listHistory("key"), 2)
		c.Network.SetRequestObserver(nil)
		require.Contains(t, []int{1, 2}, maxReadCount, "concurrent source reads for the scans of the source and the owner")
	})
}

// handOffWithSlowHistory moves every slot to set 2, where a read of the history of key needs 20 s to pass
// the source's pages of deleted versions. The delay stands in for hundreds of pages.
func (c *testCluster) handOffWithSlowHistory(key string) {
	deleted := make([]record.Sequence, 40)
	c.putObject(key)
	for index := range deleted {
		deleted[index] = c.putLargeRecord(key)
	}
	c.putObject(key)
	c.HandOff(catalog.GetAllSlots(), 2)
	for _, sequence := range deleted {
		c.deleteVersion(key, sequence)
	}
	c.delayRequestsToSource(500 * time.Millisecond)
}

// Before format version 5, a source sends the versions that the owner has deleted.
func TestScanContinuesAfterAKeyWhoseHistoryTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.OldestActiveFormatVersion)
		getPartition := func(key string) record.Partition {
			return record.GetPartition(c.View.GetMap().HashSlot(c.bucket.ID, key))
		}
		laterKey := "later"
		for index := 0; getPartition(laterKey) != getPartition("key"); index++ {
			laterKey = fmt.Sprint("later", index)
		}
		c.putObject(laterKey)
		c.putObject(laterKey)
		c.handOffWithSlowHistory("key")
		_, err := c.gateway.ListHistory(t.Context(), c.getTarget("key"), record.Sequence{}, chunkRecords)
		require.ErrorIs(t, err, catalog.ErrUnavailable)
		time.Sleep(2 * testDayLength)
		c.putRules(clustermap.LifecycleRule{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{Days: 1}})
		c.startLifecycle()
		time.Sleep(time.Minute)
		require.Len(t, c.listHistory(laterKey), 1)
	})
}

func TestHistoryOfAMovingKeySkipsDeletedVersionsAtTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, clustermap.NewestFormatVersion)
		var live, deleted []record.Sequence
		for index := range 48 {
			if index%8 == 0 {
				live = append(live, c.putObject("key"))
			} else {
				deleted = append(deleted, c.putLargeRecord("key"))
			}
		}
		c.HandOff(catalog.GetAllSlots(), 2)
		for _, sequence := range deleted {
			c.deleteVersion("key", sequence)
		}
		// The owner's revision has no body, so the source must still send its record.
		tags := []clustermap.Pair{{Name: "a", Value: "b"}}
		_, err := c.Gateway.Client.UpdateVersion(t.Context(),
			&catalog.UpdateRequest{Target: c.getTarget("key"), Version: catalog.Selector{Sequence: live[0]}, Tags: &tags})
		require.NoError(t, err)
		c.delayRequestsToSource(500 * time.Millisecond) // It stands in for hundreds of pages.
		history := c.listHistory("key")
		require.Len(t, history, len(live))
		require.Equal(t, clustermap.SetID(1), history[len(live)-1].BodySet)
	})
}

// putLargeRecord stores an empty version with 1 MiB of headers.
func (c *testCluster) putLargeRecord(key string) record.Sequence {
	request := objects.PutRequest{Target: c.getTarget(key), Body: objects.NewBodyReader(bytes.NewReader(nil), record.ChecksumCRC32)}
	request.Headers = []clustermap.Pair{{Name: "content-disposition", Value: strings.Repeat("v", 1<<20)}}
	result, err := c.gateway.Put(c.t.Context(), &request)
	require.NoError(c.t, err)
	return result.Sequence
}

func TestMovingKeyWithLargeNewerVersionsExpires(t *testing.T) {
	runAtEachFormat(t, func(t *testing.T, c *testCluster) {
		oldest := c.putObject("key")
		var newer []record.Sequence
		for range 20 {
			newer = append(newer, c.putLargeRecord("key"))
		}
		c.HandOff(catalog.GetAllSlots(), 2)
		c.putObject("key")
		time.Sleep(2 * testDayLength)
		c.putRules(clustermap.LifecycleRule{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{Days: 1, NewerNoncurrentVersions: 20}})
		c.startLifecycle()
		time.Sleep(time.Minute)
		_, err := c.gateway.GetVersion(t.Context(), &catalog.GetRequest{Target: c.getTarget("key"), Version: catalog.Selector{Sequence: oldest}})
		require.ErrorIs(t, err, catalog.ErrNoSuchVersion)
		for _, sequence := range newer {
			version, err := c.gateway.GetVersion(t.Context(), &catalog.GetRequest{Target: c.getTarget("key"), Version: catalog.Selector{Sequence: sequence}})
			require.NoError(t, err)
			require.Len(t, version.Headers, 1)
		}
	})
}

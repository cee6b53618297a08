package catalogserver_test

import (
	"bytes"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// countCallers returns the number of stack frames of function, in all goroutines.
func countCallers(function string) int {
	stacks := make([]byte, 32<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(function+"("))
}

// A scan holds an iterator for each partition, about 1 MB in all, so maxScanCount on one replica is already generous.
func TestReplicaBoundsItsScans(t *testing.T) {
	const listingCount, maxScanCount = 500, 128
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		f.openConnections()
		time.Sleep(time.Second)
		var isDiskBlocked atomic.Bool
		diskResumed := make(chan struct{})
		for _, node := range f.Nodes {
			if node.Set == nil {
				continue
			}
			require.NoError(t, node.Set.RestoreOwnSnapshot()) // so that every record is in a table
			defer node.Server.DisableCache()()
			node.FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
				if isDiskBlocked.Load() && operation == drivetest.OperationRead && strings.HasSuffix(name, ".sst") && isCalledBy("listing.ScanPages") {
					<-diskResumed
				}
				return nil
			})
		}
		_, err := f.listKeys(f.client, catalog.ListRequest{MaxEntries: 10}) // This one waits until the replicas serve again.
		require.NoError(t, err)
		isDiskBlocked.Store(true)
		var listings sync.WaitGroup
		for range listingCount {
			listings.Go(func() {
				_, err := f.listKeys(f.client, catalog.ListRequest{MaxEntries: 10})
				assert.NoError(t, err)
			})
		}
		time.Sleep(100 * time.Millisecond)
		scanCount := countCallers("listing.ScanPages")
		close(diskResumed)
		listings.Wait()
		require.Positive(t, scanCount)
		require.LessOrEqual(t, scanCount, catalogtest.SetSize*maxScanCount)
	})
}

func TestListingWaitsForABurstAndIsRefusedInAnOverload(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "body")
		for _, busyDuration := range []time.Duration{3 * time.Second, time.Minute} {
			for _, node := range f.Nodes {
				if node.Set != nil {
					time.AfterFunc(busyDuration, node.Set.OccupyScanSlots())
				}
			}
			startTime := time.Now()
			_, err := f.listKeys(f.client, catalog.ListRequest{MaxEntries: 10})
			if require.Less(t, time.Since(startTime), 6*time.Second); busyDuration == time.Minute {
				require.ErrorIs(t, err, catalog.ErrOverloaded)
			} else {
				require.NoError(t, err)
			}
		}
		time.Sleep(time.Minute)
		_, err := f.listKeys(f.client, catalog.ListRequest{MaxEntries: 10})
		require.NoError(t, err)
	})
}

func isCalledBy(function string) bool {
	stack := make([]byte, 32<<10)
	return bytes.Contains(stack[:runtime.Stack(stack, false)], []byte(function+"("))
}

// The fixture has no reclaimer, so the source keeps the deleted versions, as a real one does until its reclaimer reaches them.
func TestDelimiterListingInAMoveKeepsItsDeadline(t *testing.T) {
	const keyCount, timeout = 200, 500 * time.Millisecond
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		versions := map[string][]catalog.Selector{}
		for index := range keyCount {
			key := fmt.Sprint("purged/", index)
			versions[key] = []catalog.Selector{f.putVersion(key, ""), f.putVersion(key, "")}
		}
		f.putVersion("purged/z", "")
		f.putVersion("purged/zz", "")
		f.startDecommission()
		for key, selectors := range versions {
			for _, selector := range selectors {
				f.deleteVersion(key, selector)
			}
		}
		f.Network.SetConditions(rpctest.Conditions{Delay: roundTrip / 2})
		startTime := time.Now()
		page, err := f.client.List(t.Context(), &catalog.ListRequest{
			Mode: catalog.ListLatest, Bucket: testBucket, Delimiter: "/", MaxEntries: 1000, Deadline: startTime.Add(timeout),
		})
		require.NoError(t, err)
		require.Equal(t, []string{"purged/"}, page.CommonPrefixes)
		require.Less(t, time.Since(startTime), timeout)
		require.False(t, page.IsTruncated, "the deleted keys are not read one by one")

		for _, mode := range []catalog.ListMode{catalog.ListLatest, catalog.ListVersions} {
			request := catalog.ListRequest{Mode: mode, Bucket: testBucket, Delimiter: "/", MaxEntries: 1000, Deadline: startTime}
			var prefixes []string
			pageCount := 0
			for isTruncated := true; isTruncated; pageCount++ {
				page, err := f.client.List(t.Context(), &request)
				require.NoError(t, err)
				prefixes, isTruncated, request.ResumeKey = append(prefixes, page.CommonPrefixes...), page.IsTruncated, page.ResumeKey
			}
			require.Equal(t, []string{"purged/"}, prefixes)
			require.True(t, pageCount > 1 || mode == catalog.ListVersions, "the deadline ends a page inside the prefix")
		}
	})
}

func TestKeyOperationsAndScansPassTheStartWindow(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		const roundTrip = 200 * time.Millisecond
		for _, call := range []func(){
			func() { f.putVersion("key", "body") },
			func() { f.requireBody("key", catalog.Selector{}, "body") },
			func() {
				keys, err := f.listKeys(f.client, catalog.ListRequest{MaxEntries: 10})
				require.NoError(t, checkKeys(keys, err, "key"))
			},
		} {
			f.WaitForLeader(1)
			for _, node := range f.Nodes {
				node.RunQueueDelay.Store(int64(roundTrip))
				for node.StartWindow.TryStart(admission.StartRequest) {
				}
			}
			startTime := time.Now()
			call()
			require.GreaterOrEqual(t, time.Since(startTime), roundTrip)
		}
	})
}

func TestLeaderRefusesAWriteThatHasWaitedLongForCPUTime(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.putVersion("key", "first")
		leader := f.WaitForLeader(1)
		leader.RunQueueDelay.Store(int64(3 * time.Second))
		for leader.StartWindow.TryStart(admission.StartRequest) {
		}
		require.ErrorIs(t, discardResult(f.client.PutVersion(t.Context(), newPutRequest("key", "refused"))), catalog.ErrOverloaded)
		f.requireBody("key", catalog.Selector{}, "first")
	})
}

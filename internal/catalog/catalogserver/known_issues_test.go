package catalogserver_test

import (
	"bytes"
	"errors"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/knownissue"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// countCallers returns the number of stack frames of function, in all goroutines.
func countCallers(function string) int {
	stacks := make([]byte, 32<<20)
	return bytes.Count(stacks[:runtime.Stack(stacks, true)], []byte(function+"("))
}

// A scan holds an iterator for each partition, about 1 MB in all, so maxScanCount on one replica is already generous.
func TestKnownIssueSetAdmitsEveryListingScan(t *testing.T) {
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
			listings.Go(func() { _, _ = f.listKeys(f.client, catalog.ListRequest{MaxEntries: 10}) }) // A refusal is correct.
		}
		time.Sleep(100 * time.Millisecond)
		scanCount := countCallers("listing.ScanPages")
		close(diskResumed)
		listings.Wait()
		require.Positive(t, scanCount)
		var violation error
		if scanCount > catalogtest.SetSize*maxScanCount {
			violation = fmt.Errorf("%d replicas run %d scans at once for %d listings", catalogtest.SetSize, scanCount, listingCount)
		}
		knownissue.ExpectFailure(t, "bug-requests-are-not-admitted-by-cost.md", violation)
	})
}

func isCalledBy(function string) bool {
	stack := make([]byte, 32<<10)
	return bytes.Contains(stack[:runtime.Stack(stack, false)], []byte(function+"("))
}

// The fixture has no reclaimer, so the source keeps the deleted versions, as a real one does until its reclaimer reaches them.
func TestKnownIssueDelimiterListingInAMoveIgnoresItsDeadline(t *testing.T) {
	const keyCount, timeout = 200, 100 * time.Millisecond
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		versions := map[string][]catalog.Selector{}
		for index := range keyCount {
			key := fmt.Sprint("purged/", index)
			versions[key] = []catalog.Selector{f.putVersion(key, ""), f.putVersion(key, "")}
		}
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
		require.Empty(t, page.CommonPrefixes)
		var violation error
		if duration := time.Since(startTime); duration > 5*timeout {
			violation = fmt.Errorf("a page with a timeout of %v took %v", timeout, duration)
		}
		knownissue.ExpectFailure(t, "bug-requests-are-not-admitted-by-cost.md", violation)
	})
}

func TestKnownIssueFailedSourceWithManyRecentRetriesBlocksNewCalls(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		signingTime := time.Now()
		f.requireAttempts(pagedCallCount, 2, signingTime, nil)
		handoffs := f.beginHandoff()
		f.pauseSet(1)
		require.NoError(t, f.client.Acquire(t.Context(), 2, 2, handoffs))
		violation := f.sendAttempt(2*pagedCallCount, 1, signingTime)
		if violation != nil {
			require.ErrorIs(t, violation, catalog.ErrUnavailable)
		}
		knownissue.ExpectFailure(t, "bug-valid-requests-are-refused.md", violation)
	})
}

func TestKnownIssueSlowGatewayCannotWriteABusyKey(t *testing.T) {
	runWithFixture(t, 2, func(t *testing.T, f *fixture) {
		f.putVersion("key", "")
		f.openConnections()
		slow := f.WaitForLeader(2)
		for id := range f.Nodes {
			f.Network.SetLinkConditions(rpctest.GetAddress(slow.ID), rpctest.GetAddress(id), rpctest.Conditions{Delay: 400 * time.Millisecond})
		}
		_, err := slow.Client.PutVersion(t.Context(), newPutRequest("key", ""))
		require.NoError(t, err, "the link suffices for an idle key")

		result := make(chan error, 1)
		var writers sync.WaitGroup
		for index := 0; len(result) == 0; index++ {
			writers.Go(func() {
				assert.NoError(t, discardResult(f.client.PutVersion(t.Context(), newPutRequest("key", ""))))
			})
			if time.Sleep(50 * time.Millisecond); index == 0 {
				go func() { result <- discardResult(slow.Client.PutVersion(t.Context(), newPutRequest("key", ""))) }()
			}
		}
		writers.Wait()
		violation := <-result
		require.True(t, violation == nil || errors.Is(violation, catalog.ErrUnavailable) || errors.Is(violation, catalog.ErrOverloaded), violation)
		knownissue.ExpectFailure(t, "bug-valid-requests-are-refused.md", violation)
	})
}

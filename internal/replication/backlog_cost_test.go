package replication_test

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCostOfIdleBacklogsIsLinearInTheirBuckets(t *testing.T) {
	t.Run("alone", testCostOfIdleBacklogs) // A subtest does not run in parallel with others, whose allocations it would count.
}

func testCostOfIdleBacklogs(t *testing.T) {
	const bucketCount = 25
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "messages" {
				return syscall.ECONNREFUSED
			}
			return nil
		})
		createdCount := 0
		measureWithBacklogs := func(count int) int64 {
			for ; createdCount < count; createdCount++ {
				name := fmt.Sprint("bucket-", createdCount)
				for _, s := range []*site{east, west} {
					s.requireSuccess(http.MethodPut, "/"+name, "", "X-Amz-Bucket-Object-Lock-Enabled", "true")
				}
				east.startReplication(name)
				east.requireSuccess(http.MethodPut, "/"+name+"/key", "")
			}
			time.Sleep(20 * time.Second) // The retry delays reach their maximum.
			return measureAllocation(20 * time.Second)
		}
		idleBytes := measureWithBacklogs(0)
		fewBytes, manyBytes := measureWithBacklogs(bucketCount)-idleBytes, measureWithBacklogs(4*bucketCount)-idleBytes
		require.Less(t, manyBytes, 13*fewBytes/2, "the factor is about 4.8, and was 9 with a copy of all counts for each backlog")
	})
}

// measureAllocation returns the bytes that the process allocates during duration.
func measureAllocation(duration time.Duration) int64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	time.Sleep(duration)
	runtime.ReadMemStats(&after)
	return int64(after.TotalAlloc - before.TotalAlloc)
}

func TestCatchUpPassesTheBackgroundBudgetOnlyBesideClients(t *testing.T) {
	const batchCount, batchSize = 12, 1000 // They exceed the buffer of new changes.
	for _, hasClients := range []bool{true, false} {
		runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
			west.isUnreachable.Store(true)
			east.putVersion("key-0", "")
			time.Sleep(time.Second)
			for batch := range batchCount {
				var document strings.Builder
				for index := range batchSize {
					fmt.Fprintf(&document, "<Object><Key>%d-%d</Key></Object>", batch, index)
				}
				east.requireSuccess(http.MethodPost, bucketPath+"?delete", "<Delete><Quiet>true</Quiet>"+document.String()+"</Delete>")
			}
			time.Sleep(10 * time.Second)
			sumLimitedTime := func() (sum time.Duration) {
				for _, server := range east.Servers {
					sum += server.GetTransport().GetLink().GetStatistics().LimitedTime
				}
				return sum
			}
			initialTime := sumLimitedTime()
			west.isUnreachable.Store(false)
			requireReached(t, "the backlog is delivered", func() bool {
				if hasClients {
					east.requireSuccess(http.MethodHead, bucketPath+"/key-0", "")
				}
				return east.isSynchronized(bucketName)
			})
			limitedTime := sumLimitedTime() - initialTime
			require.Equal(t, hasClients, limitedTime > 100*time.Millisecond, "the gate has held work back for %v", limitedTime)
		})
	}
}

package replication_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
)

// putVersions writes versionCount versions of one key concurrently, and returns their paths.
func (s *site) putVersions(key string, versionCount int, body string) []string {
	paths := make([]string, versionCount)
	s.sendConcurrently(versionCount, func(index int) {
		response := s.sendRequest(http.MethodPut, bucketPath+"/"+key, body)
		assert.Equal(s.T, http.StatusOK, response.Code)
		paths[index] = bucketPath + "/" + key + "?versionId=" + response.Header().Get("X-Amz-Version-Id")
	})
	return paths
}

func (s *site) sendConcurrently(requestCount int, send func(index int)) {
	const writerCount = 64
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for index := writer; index < requestCount; index += writerCount {
				send(index)
			}
		})
	}
	writers.Wait()
}

// requireEqualRecords is requireMirrored without a read of each version.
func (s *site) requireEqualRecords(versionCount int) {
	s.T.Helper()
	s.waitUntilSynchronized(bucketName)
	result := s.compareSites(bucketName)
	require.Empty(s.T, result.Differences)
	require.EqualValues(s.T, versionCount, result.VersionCount)
}

// countMessageRequests fails each request with messages whose number is a multiple of failureInterval, unless that is zero.
func (s *site) countMessageRequests(failureInterval int64) *atomic.Int64 {
	var requestCount atomic.Int64
	s.setInterceptor(func(request siteRequest) error {
		if request.route == "messages" {
			if number := requestCount.Add(1); failureInterval > 0 && number%failureInterval == 0 {
				return errors.New("the link has lost the request")
			}
		}
		return nil
	})
	return &requestCount
}

// Each version of a message needs a read of the slot's source, and one operation gets only 256 rounds of those.
func TestLargestMessagesAreAppliedDuringAMoveAtTheReplica(t *testing.T) {
	runWithReplica(t, []int{3, 3}, func(t *testing.T, east, west *site) {
		const versionCount = catalog.MaxMirroredVersions
		deleted := east.putVersions("deleted", versionCount, "body")
		east.waitUntilSynchronized(bucketName)
		west.startStalledDecommission()
		west.isUnreachable.Store(true)
		east.putVersions("created", versionCount, "body")
		east.sendConcurrently(versionCount, func(index int) {
			assert.Equal(t, http.StatusNoContent, east.sendRequest(http.MethodDelete, deleted[index], "").Code)
		})
		west.isUnreachable.Store(false)
		east.requireMirrored(bucketName, versionCount)
	})
}

func TestLongHistoryProgressesBetweenFailures(t *testing.T) {
	const versionCount, failureInterval = 9 * catalog.MaxMirroredVersions, 8
	t.Run("existing versions", func(t *testing.T) {
		runWithSites(t, []int{3}, func(_ *testing.T, east, west *site) {
			east.putVersions("key", versionCount, "")
			west.countMessageRequests(failureInterval)
			east.startReplication(bucketName)
			east.requireEqualRecords(versionCount)
		})
	})
	t.Run("new version above a backlog", func(t *testing.T) {
		runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
			west.isUnreachable.Store(true)
			east.putVersions("key", versionCount, "")
			requestCount := west.countMessageRequests(failureInterval)
			west.isUnreachable.Store(false)
			east.requireEqualRecords(versionCount)
			require.Less(t, requestCount.Load(), int64(100))
		})
	})
}

func TestBacklogOfABusyKeyIsSentOnce(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		const versionCount, bodyBytes, recordBytes, newCount = 9 * catalog.MaxMirroredVersions, 200, 200, 100
		west.isUnreachable.Store(true)
		east.putVersions("key", versionCount, fmt.Sprintf("%*d", bodyBytes, 0))
		east.CrashServers(east.Servers...) // the next leader reads the backlog from the newest record to the oldest
		west.isUnreachable.Store(false)
		west.receivedBytes.Store(0)
		east.StartServers(east.Servers...)
		for range newCount {
			east.putVersion("key", "")
			time.Sleep(10 * time.Millisecond)
		}
		east.waitUntilSynchronized(bucketName)
		require.Less(t, west.receivedBytes.Load(), int64(versionCount*(bodyBytes+recordBytes)*5/4))
		east.requireEqualRecords(versionCount + newCount)
	})
}

func TestUpdatesCostNoMoreInALongHistory(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		const versionCount, updateCount, messageBytes = 3 * catalog.MaxMirroredVersions, 100, 400
		paths := east.putVersions("key", versionCount, "")
		east.waitUntilSynchronized(bucketName)
		west.receivedBytes.Store(0)
		requestCount := west.countMessageRequests(0)
		east.sendConcurrently(updateCount, func(index int) {
			assert.Equal(t, http.StatusOK, east.sendRequest(http.MethodPut, paths[index*versionCount/updateCount]+"&tagging", fmt.Sprintf(tagging, index)).Code)
		})
		east.waitUntilSynchronized(bucketName)
		assert.Less(t, requestCount.Load(), int64(updateCount/4))
		assert.Less(t, west.receivedBytes.Load(), int64(updateCount*messageBytes))

		// After the restart, the update is delivered before the creation of its version.
		west.isUnreachable.Store(true)
		east.requireSuccess(http.MethodPut, east.putVersion("key", "")+"&tagging", fmt.Sprintf(tagging, 0))
		east.CrashServers(east.Servers...)
		east.StartServers(east.Servers...)
		time.Sleep(time.Minute)
		west.receivedBytes.Store(0)
		west.isUnreachable.Store(false)
		east.waitUntilSynchronized(bucketName)
		assert.Less(t, west.receivedBytes.Load(), int64(updateCount*messageBytes))
		east.requireEqualRecords(versionCount + 1)
	})
}

func TestNewVersionBringsItsKeysBacklogInOneMessage(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		const versionCount = 100
		east.putVersions("key", versionCount, "body")
		east.waitUntilSynchronized(bucketName)
		var requestCount atomic.Int64
		west.setInterceptor(func(request siteRequest) error {
			if request.route != "messages" {
				return nil
			} else if requestCount.Load() == 0 && !bytes.Contains(request.body, []byte("newest")) {
				return errors.New("the link has lost the request")
			}
			requestCount.Add(1)
			return nil
		})
		east.putVersions("key", versionCount, "body")
		time.Sleep(time.Minute) // the outbox now sends one record at a time
		east.putVersion("key", "newest")
		east.waitUntilSynchronized(bucketName)
		require.EqualValues(t, 2, requestCount.Load(), "the first message lacks its anchor")
		east.requireMirrored(bucketName, 2*versionCount+1)
	})
}

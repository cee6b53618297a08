package s3api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// exhaustBudget takes grants of amount for key until one is refused.
func exhaustBudget(t *testing.T, limited *budget, key shareKey, amount int64) (held []grant) {
	for {
		taken, err := limited.acquireGrant(t.Context(), key, amount, 0)
		if err != nil {
			return held
		}
		held = append(held, taken)
	}
}

func TestNoShareOrClassTakesTheWholeBudget(t *testing.T) {
	limited := newBudget(1024)
	require.Len(t, exhaustBudget(t, limited, shareKey{class: classLargeDownload, name: "key", host: "first"}, 1), 768)
	for host := range 500 {
		exhaustBudget(t, limited, shareKey{class: classLargeDownload, name: "key", host: strconv.Itoa(host)}, 1)
	}
	require.EqualValues(t, 896, limited.getUsed())
	require.Len(t, exhaustBudget(t, limited, shareKey{class: classMetadata, name: "key", host: "first"}, 1), 96)
}

func TestWaitingSharesAreServedRoundRobin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limited, served := newBudget(1), make(chan string, 6)
		first := exhaustBudget(t, limited, shareKey{}, 1)
		for _, name := range []string{"a1", "a2", "a3", "a4", "b1", "b2"} {
			go func() {
				taken, err := limited.acquireGrant(t.Context(), shareKey{name: name[:1]}, 1, time.Minute)
				assert.NoError(t, err)
				served <- name
				limited.releaseGrant(&taken)
			}()
			synctest.Wait()
		}
		limited.releaseGrant(&first[0])
		for _, expected := range []string{"a1", "b1", "a2", "b2", "a3", "a4"} {
			require.Equal(t, expected, <-served)
		}
		synctest.Wait()
		require.Zero(t, limited.getUsed())
		require.Empty(t, limited.shares)
	})
}

func TestRequestLimitGivesSlowDown(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newTestGateway(Config{Limits: Limits{MaxRequests: 4}})
		responses := make(chan *httptest.ResponseRecorder)
		var bodies []io.Closer
		for range 4 {
			bodies = append(bodies, gateway.startStalledRequest(1, responses))
			synctest.Wait()
		}
		response := <-responses
		require.Equal(t, "SlowDown", getErrorCode(t, response))
		require.Equal(t, http.StatusServiceUnavailable, response.Code)
		require.Equal(t, http.StatusOK, gateway.sendAsAdmin(http.MethodGet, "/", "").Code, "a request of another class")
		for _, body := range bodies[:3] {
			require.NoError(t, body.Close())
			require.Equal(t, "IncompleteBody", getErrorCode(t, <-responses))
			require.Equal(t, http.StatusNoContent,
				gateway.sendAsAdmin(http.MethodPut, "/videos?tagging", emptyTagging).Code)
		}
	})
}

const emptyTagging = "<Tagging><TagSet/></Tagging>"

func TestMemoryLimitDelaysOnlyLargeRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway := newTestGateway(Config{Limits: Limits{MaxBufferBytes: 1 << 20}})
		responses, buffers := make(chan *httptest.ResponseRecorder), gateway.handler.admission.buffers
		held := exhaustBudget(t, buffers, shareKey{class: classSmallUpload, name: "admin", host: "192.0.2.1"}, 1<<20)
		require.NoError(t, gateway.startStalledRequest(1<<20, responses).Close())
		synctest.Wait()
		require.Equal(t, http.StatusNoContent,
			gateway.sendAsAdmin(http.MethodPut, "/videos?tagging", emptyTagging).Code)
		require.Equal(t, "SlowDown", getErrorCode(t, <-responses))

		require.NoError(t, gateway.startStalledRequest(1<<20, responses).Close())
		synctest.Wait()
		buffers.releaseGrant(&held[0])
		require.Equal(t, "IncompleteBody", getErrorCode(t, <-responses))
	})
}

func TestLargeRecordIsDroppedWhileItsRequestWaitsForMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(Limits{MaxBufferBytes: 16 << 20})
		lookupCount := 0
		admit := func(partCount int) (*request, error) {
			r := &request{Request: newTestRequest(http.MethodGet, "/videos/key", "")}
			_, err := a.admitRecord(r, 1, streamBufferBytes, func() (*catalog.Version, error) {
				lookupCount++
				version := &catalog.Version{}
				version.Parts = make([]record.Part, partCount)
				return version, nil
			})
			return r, err
		}
		var admitted []*request
		r, err := admit(maxPartNumber)
		for ; err == nil; r, err = admit(maxPartNumber) {
			admitted = append(admitted, r)
			require.Less(t, len(admitted)*maxPartNumber*partBytes, 16<<20)
		}
		require.ErrorIs(t, err, errSlowDown)
		require.Equal(t, len(admitted)+1, lookupCount)
		usedBytes := a.buffers.getUsed()
		require.NoError(t, a.reserveRead(admitted[0], &catalog.Version{}, 1<<30), "a request that has its record waits for no buffer")
		_, err = admit(100)
		require.NoError(t, err)
		require.Equal(t, usedBytes, a.buffers.getUsed())

		time.AfterFunc(time.Second, func() { a.releaseRequest(admitted[0]) })
		lookupCount = 0
		r, err = admit(maxPartNumber)
		require.NoError(t, err)
		require.Equal(t, 2, lookupCount)
		for _, r := range append(admitted, r) {
			a.releaseRequest(r)
		}
		require.Zero(t, a.buffers.getUsed())
	})
}

func TestLookupsAreBoundedAfterALargeRecordOfTheirBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(Limits{})
		countConcurrentLookups := func(bucket clustermap.BucketID) (count int64) {
			var runningCount atomic.Int64
			var requests sync.WaitGroup
			for range 1000 {
				requests.Go(func() {
					_, err := a.admitRecord(&request{Request: newTestRequest(http.MethodHead, "/videos/key", "")}, bucket, 0, func() (*catalog.Version, error) {
						runningCount.Add(1)
						time.Sleep(time.Millisecond)
						return &catalog.Version{}, nil
					})
					assert.NoError(t, err)
				})
			}
			synctest.Wait()
			defer requests.Wait()
			return runningCount.Load()
		}
		a.recordHints[1].recordSize(1 << 20)
		require.Less(t, countConcurrentLookups(1), int64(64))
		require.EqualValues(t, 1000, countConcurrentLookups(2))
		time.Sleep(recordHintLifetime)
		require.EqualValues(t, 1000, countConcurrentLookups(1))
		require.Zero(t, a.lookups.getUsed())
	})
}

func TestBatchesAreAdmittedByTheirEntries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		entries := gateway.handler.admission.batchEntries
		sendBatch := func(entryCount int) *httptest.ResponseRecorder {
			return gateway.sendAsAdmin(http.MethodPost, "/videos?delete", "<Delete>"+strings.Repeat("<Object><Key>key</Key></Object>", entryCount)+"</Delete>")
		}
		held := exhaustBudget(t, entries, shareKey{name: "admin", host: "192.0.2.1"}, 1)
		require.Equal(t, "SlowDown", getErrorCode(t, sendBatch(unreservedBatchEntries+1)))
		require.Equal(t, http.StatusOK, sendBatch(unreservedBatchEntries).Code)
		time.AfterFunc(time.Second, func() {
			for index := range held {
				entries.releaseGrant(&held[index])
			}
		})
		require.Equal(t, http.StatusOK, sendBatch(unreservedBatchEntries+1).Code)
		synctest.Wait()
		require.Zero(t, entries.getUsed())
	})
}

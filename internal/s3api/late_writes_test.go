package s3api

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/knownissue"
)

// In these tests no client numbers its attempts, and every connection seems open.

const lateKeyPath = "/videos/key"

func signWrite(method, target, body string, clockOffset time.Duration, headers ...string) *http.Request {
	request := newTestRequest(method, target, body, headers...)
	auth.NewSigner("admin", testSecret, defaultRegion).Sign(request, auth.HashPayload([]byte(body)), time.Now().Add(clockOffset))
	return request
}

func presignPut(body string) *http.Request {
	request := newTestRequest(http.MethodPut, lateKeyPath, body)
	auth.NewSigner("admin", testSecret, defaultRegion).Presign(request, 7*24*time.Hour, time.Now().Add(-48*time.Hour))
	return request
}

// delayedBody returns its first byte after delay.
type delayedBody struct {
	io.ReadCloser
	delay time.Duration
}

func (b *delayedBody) Read(buffer []byte) (int, error) {
	time.Sleep(b.delay)
	b.delay = 0
	return b.ReadCloser.Read(buffer)
}

func (g *testGateway) sendDelayed(request *http.Request, headDelay, bodyDelay time.Duration) <-chan int {
	status := make(chan int, 1)
	request.Body = &delayedBody{request.Body, bodyDelay}
	time.AfterFunc(headDelay, func() { status <- g.sendRequest(request).Code })
	return status
}

// listLeaderChanges returns the ways in which a leader can lack the later write in its memory.
func listLeaderChanges() map[string]func(*catalogtest.Cluster) {
	return map[string]func(*catalogtest.Cluster){
		"same leader": func(*catalogtest.Cluster) {},
		"election":    func(c *catalogtest.Cluster) { c.CrashNode(c.WaitForLeader(1).ID) },
		"handoff":     func(c *catalogtest.Cluster) { c.HandOff(catalogtest.GetAllSlots(), 2) },
		"two handoffs": func(c *catalogtest.Cluster) {
			c.HandOff(catalogtest.GetAllSlots(), 2)
			c.HandOff(catalogtest.GetAllSlots(), 1)
		},
	}
}

func TestAbandonedWriteDoesNotUndoItsClientsLaterWrite(t *testing.T) {
	for name, write := range map[string]struct {
		method, target, body string
		headers              []string
		isBodyDelayed        bool
	}{
		"put":          {http.MethodPut, lateKeyPath, "earlier", nil, false},
		"body of put":  {http.MethodPut, lateKeyPath, "earlier", nil, true},
		"copy":         {http.MethodPut, lateKeyPath, "", []string{"X-Amz-Copy-Source", "videos/source"}, false},
		"delete":       {http.MethodDelete, lateKeyPath, "", nil, false},
		"null version": {http.MethodDelete, lateKeyPath + "?versionId=null", "", nil, false},
		"batch delete": {http.MethodPost, "/videos?delete", "<Delete><Object><Key>key</Key></Object></Delete>", nil, true},
		"tags":         {http.MethodDelete, lateKeyPath + "?tagging", "", nil, false},
	} {
		for changeName, changeLeader := range listLeaderChanges() {
			for _, clockOffset := range []time.Duration{0, -5 * time.Minute, 5 * time.Minute} {
				t.Run(fmt.Sprint(name, "/", changeName, "/", clockOffset), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						cluster := catalogtest.NewCluster(t, 2)
						gateway := newClusterGateway(cluster, Config{})
						gateway.requireWrite(t, http.MethodPut, "/videos/source", "source")
						headDelay, bodyDelay := 20*time.Second, time.Duration(0)
						if write.isBodyDelayed {
							headDelay, bodyDelay = bodyDelay, headDelay
						}
						status := gateway.sendDelayed(signWrite(write.method, write.target, write.body, clockOffset, write.headers...), headDelay, bodyDelay)
						time.Sleep(10 * time.Millisecond) // both have one signing time
						later := signWrite(http.MethodPut, lateKeyPath, "later", clockOffset, "X-Amz-Tagging", "take=2")
						require.Equal(t, http.StatusOK, gateway.sendRequest(later).Code)
						changeLeader(cluster)
						require.Equal(t, http.StatusServiceUnavailable, <-status)
						require.Equal(t, "later", gateway.readObject(t, lateKeyPath))
						require.Contains(t, gateway.readObject(t, lateKeyPath+"?tagging"), "take")
					})
				})
			}
		}
	}
}

func TestAbandonedRetriesThatArriveTogetherAreAllRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		var attempts []*http.Request
		for range 3 {
			attempts = append(attempts, signWrite(http.MethodPut, lateKeyPath, "earlier", 0))
			time.Sleep(3 * time.Second)
		}
		gateway.requireWrite(t, http.MethodDelete, lateKeyPath, "")
		for _, attempt := range attempts {
			require.Equal(t, http.StatusServiceUnavailable, gateway.sendRequest(attempt).Code)
		}
	})
}

func TestPresignedPutThatWaitedForItsBodyOrAPausedNodeIsRefusedOnce(t *testing.T) {
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("paused=", isPaused), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var pauseStart, drainEnd time.Time
				gateway, _ := newStorageGateway(t, Config{GetRecentPause: func() (time.Duration, time.Duration) {
					if remaining := time.Until(drainEnd); isPaused && remaining > 0 && remaining <= 2*time.Second {
						return time.Since(pauseStart), remaining
					}
					return 0, 0
				}})
				gateway.requireWrite(t, http.MethodPut, "/videos/other", "")
				pauseStart, drainEnd = time.Now(), time.Now().Add(7*time.Second)
				headDelay, bodyDelay := time.Duration(0), 5*time.Second
				if isPaused {
					headDelay, bodyDelay = bodyDelay, headDelay
				}
				status := gateway.sendDelayed(presignPut("earlier"), headDelay, bodyDelay)
				time.Sleep(3 * time.Second)
				require.Equal(t, http.StatusOK, gateway.sendRequest(presignPut("later")).Code)
				require.Equal(t, http.StatusServiceUnavailable, <-status)
				require.Equal(t, "later", gateway.readObject(t, lateKeyPath))
				require.Equal(t, http.StatusOK, gateway.sendRequest(presignPut("earlier")).Code)
			})
		})
	}
}

// runWriters makes 16 clients overwrite one key for two minutes, and returns the most attempts that one write has needed.
func runWriters(t *testing.T, send func(gateway *testGateway, client int, body string, random *rand.Rand) int) int64 {
	var maxAttemptCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		gateway.requireWrite(t, http.MethodPut, "/videos/other", "")
		time.Sleep(20 * time.Minute) // the leader's history covers every valid signature
		var writers sync.WaitGroup
		for client := range 16 {
			writers.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(client)))
				for endTime := time.Now().Add(2 * time.Minute); time.Now().Before(endTime); time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second)))) {
					body, attemptCount := fmt.Sprint(random.Int()), int64(1)
					for ; attemptCount < 10; attemptCount++ {
						status := send(gateway, client, body, random)
						if status == http.StatusOK || !assert.Equal(t, http.StatusServiceUnavailable, status) {
							break
						}
						time.Sleep(time.Duration(random.Int64N(int64(time.Second))))
					}
					for known := maxAttemptCount.Load(); known < attemptCount; known = maxAttemptCount.Load() {
						maxAttemptCount.CompareAndSwap(known, attemptCount)
					}
				}
			})
		}
		writers.Wait()
	})
	return maxAttemptCount.Load()
}

func TestWaitingWritersOfOneKeyNeedAtMostOneRetry(t *testing.T) {
	for name, test := range map[string]struct {
		clockStep, minDuration, maxDuration time.Duration
		hasOwnAddress                       bool
		expectedAttemptCount                int64
	}{
		"one clock":                 {0, 0, 900 * time.Millisecond, false, 1},
		"slow uploads":              {0, 20 * time.Second, 40 * time.Second, false, 2},
		"skewed clocks":             {time.Minute, 0, 900 * time.Millisecond, true, 1},
		"skewed clocks behind NAT":  {time.Minute, 0, 900 * time.Millisecond, false, 2},
		"slightly skewed, with NAT": {300 * time.Millisecond, 0, 900 * time.Millisecond, false, 2},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expectedAttemptCount, runWriters(t, func(gateway *testGateway, client int, body string, random *rand.Rand) int {
				request := signWrite(http.MethodPut, lateKeyPath, body, time.Duration(client-8)*test.clockStep)
				if test.hasOwnAddress {
					request.Header.Set("X-Forwarded-For", fmt.Sprint("10.0.0.", client))
				}
				return <-gateway.sendDelayed(request, 0, test.minDuration+time.Duration(random.Int64N(int64(test.maxDuration-test.minDuration))))
			}))
		})
	}
}

// pacedBody delivers its bytes like a congested link: pacedBodyStep bytes at a time, each after the next of gaps.
type pacedBody struct {
	io.ReadCloser
	gaps           []time.Duration
	availableBytes int
	// isChunked makes a Read fill its buffer, as that of net/http does within one chunk.
	isChunked bool
}

const pacedBodyStep = 256 << 10

func (b *pacedBody) Read(buffer []byte) (total int, err error) {
	for count := 0; total < len(buffer) && err == nil && (total == 0 || b.isChunked); total += count {
		if b.availableBytes == 0 && len(b.gaps) > 0 {
			time.Sleep(b.gaps[0])
			b.gaps = b.gaps[1:]
		}
		b.availableBytes = cmp.Or(b.availableBytes, pacedBodyStep)
		count, err = b.ReadCloser.Read(buffer[total:min(len(buffer), total+b.availableBytes)])
		b.availableBytes -= count
	}
	return total, err
}

// Small PUTs of the same client and key overtake the large ones all the time.
func TestLargePutsWhoseBodiesKeepArrivingAreNotRefused(t *testing.T) {
	const stepCount = 24
	body := strings.Repeat("x", stepCount*pacedBodyStep)
	for name, changeLeader := range listLeaderChanges() {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := catalogtest.NewCluster(t, 2)
				gateway := newClusterGateway(cluster, Config{})
				var uploads sync.WaitGroup
				for index, test := range []struct {
					gap, longestGap time.Duration
					isChunked       bool
					expectedStatus  int
				}{
					{60 * time.Millisecond, 0, false, http.StatusOK},
					{900 * time.Millisecond, 0, false, http.StatusOK},
					{900 * time.Millisecond, 0, true, http.StatusOK},
					{200 * time.Millisecond, 2400 * time.Millisecond, false, http.StatusOK}, // TCP retransmits a segment three times
					{200 * time.Millisecond, 3 * time.Second, false, http.StatusServiceUnavailable},
					{200 * time.Millisecond, 3 * time.Second, true, http.StatusServiceUnavailable},
				} {
					paced := &pacedBody{gaps: slices.Repeat([]time.Duration{test.gap}, stepCount), isChunked: test.isChunked}
					paced.gaps[stepCount/2] = max(test.gap, test.longestGap)
					request := signWrite(http.MethodPut, lateKeyPath, fmt.Sprint(index)+body[1:], 0)
					if paced.ReadCloser, request.Body = request.Body, paced; test.isChunked {
						request.TransferEncoding = []string{"chunked"}
					}
					uploads.Go(func() { assert.Equal(t, test.expectedStatus, gateway.sendRequest(request).Code, "upload %d", index) })
				}
				for index := range 24 {
					time.Sleep(500 * time.Millisecond)
					if gateway.requireWrite(t, http.MethodPut, lateKeyPath, "small"); index == 3 {
						changeLeader(cluster)
					}
				}
				uploads.Wait()
			})
		})
	}
}

// The heads of unsigned payloads of one length are equal.
func TestRefusalAdmitsOnlyARetryWithTheSameBody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		sendOvertaken := func(body string) int {
			status := gateway.sendDelayed(presignPut(body), 0, 5*time.Second)
			time.Sleep(time.Second)
			gateway.requireWrite(t, http.MethodPut, lateKeyPath, "later")
			return <-status
		}
		require.Equal(t, http.StatusServiceUnavailable, sendOvertaken("record 1"))
		require.Equal(t, http.StatusOK, sendOvertaken("record 1"))
		require.Equal(t, http.StatusServiceUnavailable, sendOvertaken("record 2"))
		require.Equal(t, "later", gateway.readObject(t, lateKeyPath))
	})
}

func TestLargePutThatWaitsForSlowDisksIsNotRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, cluster := newStorageGateway(t, Config{})
		status, startTime := gateway.sendDelayed(signWrite(http.MethodPut, lateKeyPath, strings.Repeat("x", 96<<20), 0), time.Second, 0), time.Now()
		for _, node := range cluster.Nodes {
			node.FS.SetFaultHook(func(operation drivetest.Operation, name string) error {
				if operation == drivetest.OperationWrite && strings.Contains(name, "extents") {
					time.Sleep(time.Second)
				}
				return nil
			})
		}
		time.Sleep(5 * time.Second)
		gateway.requireWrite(t, http.MethodDelete, lateKeyPath, "")
		require.Equal(t, http.StatusOK, <-status)
		require.Greater(t, time.Since(startTime), 30*time.Second, "the disks must hold the upload for longer than any single wait may take")
	})
}

func TestSlowWriteThatUndoesNothingIsNotRefused(t *testing.T) {
	for name, changeLeader := range listLeaderChanges() {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster := catalogtest.NewCluster(t, 2)
				gateway := newClusterGateway(cluster, Config{})
				gateway.requireWrite(t, http.MethodPut, lateKeyPath, "first")
				time.Sleep(time.Millisecond)
				upload := gateway.requireSuccess(t, http.MethodPost, lateKeyPath+"?uploads", "")
				partPath := lateKeyPath + "?uploadId=" + regexp.MustCompile(`<UploadId>(.*)</UploadId>`).FindStringSubmatch(upload.Body.String())[1] + "&partNumber="
				put := gateway.sendDelayed(signWrite(http.MethodPut, lateKeyPath, "slow", 0), 0, 20*time.Second)
				part := gateway.sendDelayed(signWrite(http.MethodPut, partPath+"1", "slow", 0), 0, 20*time.Second)
				time.Sleep(3 * time.Second)
				gateway.requireWrite(t, http.MethodPut, partPath+"2", "fast")
				gateway.requireWrite(t, http.MethodPost, lateKeyPath+"?uploads", "")
				changeLeader(cluster)
				require.Equal(t, []int{http.StatusOK, http.StatusOK}, []int{<-put, <-part})
			})
		})
	}
}

func TestClientWithAWrongClockOverwritesItsKeyUnderANewLeader(t *testing.T) {
	for name, changeLeader := range listLeaderChanges() {
		for _, clockOffset := range []time.Duration{-5 * time.Minute, 5 * time.Minute} {
			t.Run(fmt.Sprint(name, "/", clockOffset), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					cluster := catalogtest.NewCluster(t, 2)
					gateway := newClusterGateway(cluster, Config{})
					require.Equal(t, http.StatusOK, gateway.sendRequest(signWrite(http.MethodPut, lateKeyPath, "first", clockOffset)).Code)
					time.Sleep(1500 * time.Millisecond)
					changeLeader(cluster)
					require.Equal(t, http.StatusOK, gateway.sendRequest(signWrite(http.MethodPut, lateKeyPath, "second", clockOffset)).Code)
				})
			})
		}
	}
}

func TestKnownIssueAbandonedPutFollowsAPermanentDeleteAndAnElection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, cluster := newStorageGateway(t, Config{})
		status := gateway.sendDelayed(signWrite(http.MethodPut, lateKeyPath, "earlier", 0), 20*time.Second, 0)
		time.Sleep(3 * time.Second)
		gateway.requireWrite(t, http.MethodDelete, lateKeyPath, "")
		cluster.CrashNode(cluster.WaitForLeader(1).ID)
		var violation error
		if <-status == http.StatusOK {
			violation = fmt.Errorf("the deleted key has the body %q", gateway.readObject(t, lateKeyPath))
		}
		knownissue.ExpectFailure(t, "bug-abandoned-put-follows-a-forgotten-delete.md", violation)
	})
}

// `rclone rcat --size` cannot send its body again, so if its input stalls, this refusal fails the command.
func TestKnownIssueSlowPutOfAWaitingClientIsRefusedAfterAFasterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, _ := newStorageGateway(t, Config{})
		status := gateway.sendDelayed(signWrite(http.MethodPut, lateKeyPath, "slow", 0), 0, 5*time.Second)
		time.Sleep(time.Second)
		gateway.requireWrite(t, http.MethodPut, lateKeyPath, "faster")
		var violation error
		if code := <-status; code != http.StatusOK {
			violation = fmt.Errorf("a PUT whose client is still waiting got status %d", code)
		}
		knownissue.ExpectFailure(t, "bug-valid-requests-are-refused.md", violation)
	})
}

// The first PUT waits for a buffer, as it would for an election or the disks. A waiting client sends exactly the same.
func TestKnownIssueAbandonedPutThatWaitsInTheClusterFollowsALaterOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bodyBytes = 4 << 20
		gateway, _ := newStorageGateway(t, Config{})
		buffers := gateway.handler.admission.buffers
		others := buffers.takeFreeAmount(getSetShare(2), buffers.capacity) // other clients' uploads
		abandoned := gateway.sendDelayed(signWrite(http.MethodPut, lateKeyPath, strings.Repeat("a", bodyBytes), 0), time.Millisecond, 0)
		time.Sleep(5 * time.Second) // the client's timeout
		require.Empty(t, abandoned)
		gateway.requireWrite(t, http.MethodPut, lateKeyPath, "later")
		buffers.releaseGrant(&others)
		var violation error
		if status := <-abandoned; gateway.readObject(t, lateKeyPath) != "later" {
			violation = fmt.Errorf("the abandoned PUT got status %d, and has replaced the later one", status)
		}
		knownissue.ExpectFailure(t, "bug-abandoned-write-that-waits-in-the-cluster.md", violation)
	})
}

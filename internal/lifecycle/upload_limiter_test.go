package lifecycle

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// limitUploadRate makes all PUT requests share bytesPerSecond equally.
func (c *testCluster) limitUploadRate(bytesPerSecond int) (sentBytes *atomic.Int64) {
	const packetBytes = 4 << 10
	sentBytes, link := new(atomic.Int64), make(chan struct{}, 1)
	c.beforeRequest.Store(new(func(request *http.Request) {
		for offset := int64(0); request.Method == http.MethodPut && offset < request.ContentLength; offset += packetBytes {
			select {
			case link <- struct{}{}:
			case <-request.Context().Done():
				return
			}
			time.Sleep(packetBytes * time.Second / time.Duration(bytesPerSecond))
			sentBytes.Add(packetBytes)
			<-link
		}
	}))
	return sentBytes
}

func TestTransitionsCompleteOverASlowLink(t *testing.T) {
	const size = 256 << 10
	for name, test := range map[string]struct{ versionCount, bytesPerSecond int }{
		"too slow for concurrent uploads": {128, 256 << 10},
		"too slow for one upload":         {8, 10 << 10},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, clustermap.FormatVersion4)
				for index := range test.versionCount {
					c.putBody(fmt.Sprint(index), make([]byte, size))
				}
				sentBytes, totalBytes := c.limitUploadRate(test.bytesPerSecond), test.versionCount*size
				c.putRules(newTransitionRule("", testTier))
				c.startLifecycle()
				time.Sleep(time.Duration(3*totalBytes/test.bytesPerSecond) * time.Second)
				for index := range test.versionCount {
					require.True(t, c.getLatest(fmt.Sprint(index)).IsTiered(), "version %d", index)
				}
				require.Less(t, sentBytes.Load(), int64(2*totalBytes))
			})
		})
	}
}

func TestUploadLimitsRecover(t *testing.T) {
	const size = 1 << 20
	synctest.Test(t, func(t *testing.T) {
		limiter := newUploadLimiter()
		initialTimeout := limiter.getTimeout(size)
		runUpload := func(duration time.Duration, err error) {
			limiter.addWeight(computeWeight(size))
			defer limiter.addWeight(-computeWeight(size))
			startTime, timeout := time.Now(), limiter.getTimeout(size)
			time.Sleep(duration)
			limiter.recordUpload(size, startTime, timeout, err)
		}
		for range 10 {
			runUpload(limiter.getTimeout(size), context.DeadlineExceeded)
		}
		require.EqualValues(t, 1, limiter.maxWeight)
		require.Equal(t, uploadBaseTimeout+256*time.Second, limiter.getTimeout(size))
		for range 300 {
			runUpload(time.Second, nil)
		}
		require.EqualValues(t, maxTotalWeight, limiter.maxWeight)
		require.Equal(t, initialTimeout, limiter.getTimeout(size))
	})
}

func TestLatencyDoesNotLowerTransitionConcurrency(t *testing.T) {
	for name, test := range map[string]struct {
		versionCount                      int
		latency, outlierLatency, deadline time.Duration
	}{
		"constant latency":       {300, 12 * time.Second, 12 * time.Second, 90 * time.Second},
		"slow outliers":          {1500, 3 * time.Second, 11 * time.Second, 110 * time.Second},
		"outliers that time out": {1500, 3 * time.Second, time.Minute, 150 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, clustermap.FormatVersion4)
				for index := range test.versionCount {
					c.putBody(fmt.Sprint(index), make([]byte, 3000))
				}
				var putCount atomic.Int64
				c.beforeRequest.Store(new(func(request *http.Request) {
					if request.Method != http.MethodPut {
						return
					}
					latency := test.latency
					if putCount.Add(1)%100 == 80 {
						latency = test.outlierLatency
					}
					select {
					case <-time.After(latency):
					case <-request.Context().Done():
					}
				}))
				c.putRules(newTransitionRule("", testTier))
				c.startLifecycle()
				time.Sleep(test.deadline)
				for index := range test.versionCount {
					require.True(t, c.getLatest(fmt.Sprint(index)).IsTiered(), "version %d", index)
				}
			})
		})
	}
}

func TestUploadConcurrencyRecoversAtHighLatency(t *testing.T) {
	const size = 3000
	synctest.Test(t, func(t *testing.T) {
		limiter := newUploadLimiter()
		limiter.decreaseLoad(computeWeight(size), true)
		require.EqualValues(t, 1, limiter.maxWeight)
		for range 100 {
			startTime := time.Now()
			time.Sleep(12 * time.Second)
			limiter.recordUpload(size, startTime, limiter.getTimeout(size), nil)
		}
		require.EqualValues(t, maxTotalWeight, limiter.maxWeight)
	})
}

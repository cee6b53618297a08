package replication_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/wait"
)

// badHost is the host of one of the URLs of addThreeURLs.
const badHost = "second"

type serverFunc func(*http.Request) (*http.Response, error)

// addThreeURLs defines the other site again, with three URLs.
func (s *site) addThreeURLs() {
	described := s.describeOtherSite(settings.DefaultSiteBacklog)
	described.URLs, described.ClusterID = []string{"http://first", "http://" + badHost, "http://third"}, s.other.GetAgent().GetMap().ClusterID
	s.RequireApplied(s.newRequest(settings.AddSite{Site: described}))
}

func (s *site) setBadServer(serve serverFunc) { s.badServer.Store(&serve) }

// serveSilently is a paused node behind the 60 s timeout of the real transport.
func serveSilently(request *http.Request) (*http.Response, error) {
	if err := wait.Sleep(request.Context(), time.Minute); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%s has not answered", request.URL.Host)
}

// measureLongestLag writes one version a second for duration, and returns the longest time that one has taken to reach the replica.
func (s *site) measureLongestLag(duration time.Duration) (longest time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second) {
		version, startTime := s.putVersion(fmt.Sprint("key-", time.Now().UnixNano()), "body"), time.Now()
		require.True(s.T, s.other.waitForVersion(version, 3*time.Minute))
		longest = max(longest, time.Since(startTime))
	}
	return longest
}

// waitForVersion reports whether the site has the version at path within timeout.
func (s *site) waitForVersion(path string, timeout time.Duration) bool {
	return isReachedWithin(timeout, func() bool { return s.sendRequest(http.MethodHead, path, "").Code == http.StatusOK })
}

func isReachedWithin(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func TestURLOfAnotherServerIsSkipped(t *testing.T) {
	runWithReplica(t, []int{3}, func(_ *testing.T, east, west *site) {
		east.addThreeURLs()
		for index, serve := range []http.HandlerFunc{http.NotFound, east.GetGateway().ServeHTTP} {
			west.setBadServer(func(request *http.Request) (*http.Response, error) {
				response, received := httptest.NewRecorder(), httptest.NewRequest(request.Method, request.URL.String(), request.Body)
				received.Header = request.Header.Clone()
				serve(response, received)
				return response.Result(), nil
			})
			east.putVersion("key", "body")
			for range 3 {
				east.repairReplica()
				east.requireMirrored(bucketName, index+1)
			}
			west.badServer.Store(nil)
			time.Sleep(30 * time.Second)
		}
	})
}

func TestSilentURLGetsNoMessageUntilItAnswers(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.addThreeURLs()
		west.setBadServer(serveSilently)
		east.measureLongestLag(70 * time.Second)
		require.Less(t, east.measureLongestLag(40*time.Second), 5*time.Second)

		var messageCount atomic.Int64
		west.setInterceptor(func(request siteRequest) error {
			if request.host == badHost && request.route == "messages" {
				messageCount.Add(1)
			}
			return nil
		})
		west.badServer.Store(nil)
		east.measureLongestLag(30 * time.Second)
		require.Positive(t, messageCount.Load())
	})
}

func TestPairingThatTimesOutOnASilentURLSucceedsWhenRepeated(t *testing.T) {
	runWithSites(t, []int{3}, func(t *testing.T, east, west *site) {
		east.addThreeURLs()
		west.setBadServer(serveSilently)
		configure := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			bucket := east.GetAgent().GetSettings().GetBucket(bucketName)
			return east.GetGateway().GetServices().Replication.Configure(ctx, bucket, west.name, bucketName, clustermap.ReplicationRule{})
		}
		if configure() != nil {
			require.NoError(t, configure())
		}
	})
}

func TestRequestToAURLThatFallsSilentIsRepeatedElsewhere(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.addThreeURLs()
		east.measureLongestLag(5 * time.Second)
		west.setBadServer(serveSilently)
		require.Less(t, east.measureLongestLag(20*time.Second), 15*time.Second)
	})
}

func TestSlowRequestToAURLThatAnswersIsNotRepeated(t *testing.T) {
	runWithReplica(t, []int{3}, func(t *testing.T, east, west *site) {
		east.addThreeURLs()
		var requestCount atomic.Int64
		west.setInterceptor(func(request siteRequest) error {
			if request.route == "messages" {
				requestCount.Add(1)
				time.Sleep(40 * time.Second)
			}
			return nil
		})
		east.putVersion("key", "body")
		east.waitUntilSynchronized(bucketName)
		require.EqualValues(t, 1, requestCount.Load())
	})
}

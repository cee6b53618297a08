package control_test

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// lateTier is a remote tier that executes each upload after uploadDelay, even if its sender has given up.
type lateTier struct {
	*tiertest.Store
	uploadDelay atomic.Int64
}

func (l *lateTier) RoundTrip(request *http.Request) (*http.Response, error) {
	delay := time.Duration(l.uploadDelay.Load())
	if request.Method != http.MethodPut || delay == 0 {
		return l.Store.RoundTrip(request)
	}
	body, err := io.ReadAll(request.Body)
	time.AfterFunc(delay, func() {
		_, _ = l.Store.RoundTrip(httptest.NewRequest(http.MethodPut, request.URL.Path, bytes.NewReader(body)))
	})
	<-request.Context().Done()
	return nil, cmp.Or(err, request.Context().Err())
}

func TestUploadThatOutlivesItsIntentLeavesNoRemoteObject(t *testing.T) {
	for _, isSenderCrashed := range []bool{false, true} {
		runWithCluster(t, []int{3}, func(t *testing.T, c *testCluster) {
			setRules := func(rules ...clustermap.LifecycleRule) {
				require.NoError(t, c.getAgent().UpdateBucket(t.Context(), bucketName,
					func(bucket *clustermap.Bucket) error {
						bucket.Lifecycle = rules
						return nil
					}))
			}
			c.tier.uploadDelay.Store(int64(2 * time.Minute))
			c.requireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig("COLD")})
			setRules(clustermap.LifecycleRule{Enabled: true, Prefix: "key-0",
				Transitions: []clustermap.LifecycleAction{{Tier: "COLD"}}})
			time.Sleep(time.Second)
			setRules()
			if isSenderCrashed {
				c.crashServers(c.servers...)
				c.startServers(c.servers...)
			}
			time.Sleep(3 * time.Minute)
			require.Len(t, c.tier.ListKeys(), 1, "the upload has arrived after the first deletion")
			removeTier := control.Request{Kind: control.KindTierRemove, Name: "COLD"}
			require.Equal(t, control.OperationRefused, c.executeCommand(removeTier).State)

			time.Sleep(lateUploadWindow)
			require.Empty(t, c.tier.ListKeys())
			c.requireApplied(removeTier)
			c.requireObjectsReadable()
		})
	}
}

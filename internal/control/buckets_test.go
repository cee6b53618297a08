package control_test

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func TestConcurrentBucketUpdatesAllApply(t *testing.T) {
	runWithCluster(t, []int{5}, func(t *testing.T, c *testCluster) {
		var group sync.WaitGroup
		for _, s := range c.servers {
			group.Go(func() {
				assert.NoError(t, s.GetAgent().UpdateBucket(t.Context(), bucketName,
					func(bucket *clustermap.Bucket) error {
						bucket.Tags = append(bucket.Tags, clustermap.Pair{Name: s.name})
						return nil
					}))
			})
		}
		group.Wait()
		for _, s := range c.servers {
			require.Len(t, s.GetAgent().GetSettings().Buckets[bucketName].Tags, 5)
		}
		require.ErrorIs(t, c.getAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: bucketName}),
			control.ErrBucketExists)
		require.ErrorIs(t, c.getAgent().DeleteBucket(t.Context(), "absent"), control.ErrNoSuchBucket)
	})
}

func TestDeleteBucketAndARacingWriteNeverBothSucceed(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		outcomes := map[bool]int{}
		for round := range 20 {
			name, deletion := fmt.Sprintf("race-%d", round), make(chan error)
			require.NoError(t, c.getAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: name}))
			go func() { deletion <- c.getAgent().DeleteBucket(t.Context(), name) }()
			time.Sleep(time.Duration(round) * 5 * time.Millisecond)
			isWritten := c.getGateway().sendS3Request(http.MethodPut, "/"+name+"/key", nil).Code == http.StatusOK
			if err := <-deletion; isWritten {
				require.ErrorIs(t, err, control.ErrBucketNotEmpty)
				require.Equal(t, http.StatusOK,
					c.getGateway().sendS3Request(http.MethodPut, "/"+name+"/other", nil).Code)
			} else {
				require.NoError(t, err)
			}
			outcomes[isWritten]++
		}
		require.Len(t, outcomes, 2)
	})
}

func TestNewLeaderUnfreezesAnAbandonedBucket(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.getAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "empty"}))
		leader, deletion := c.getLeader(), make(chan error, 1)
		c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		changed, agent := c.getAgent().Changed(), leader.GetAgent()
		go func() { deletion <- agent.DeleteBucket(t.Context(), "empty") }()
		<-changed
		require.True(t, c.getAgent().GetSettings().Buckets["empty"].Frozen)
		c.crashServers(leader)
		require.ErrorIs(t, <-deletion, control.ErrUnavailable)
		c.waitUntil("the bucket takes writes", func() bool {
			return c.getGateway().sendS3Request(http.MethodPut, "/empty/key", nil).Code == http.StatusOK
		})
	})
}

func TestBucketsAreDeletedThroughoutADrain(t *testing.T) {
	for seed := range 6 {
		runWithCluster(t, []int{5, 5}, func(t *testing.T, c *testCluster) {
			c.SetConditions(rpctest.Conditions{Delay: time.Duration(1+seed) * time.Millisecond})
			var clients sync.WaitGroup
			defer clients.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for _, s := range c.servers[7:] {
				clients.Go(func() {
					for ctx.Err() == nil && !t.Failed() {
						assert.NoError(t, s.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: s.name}))
						assert.NoError(t, s.GetAgent().DeleteBucket(t.Context(), s.name))
					}
				})
			}
			c.requireApplied(startDecommission)
			c.requireRunCompletes()
			time.Sleep(time.Second)
		})
	}
}

func TestDeletesThatWaitForASetDelayNoOtherSetting(t *testing.T) {
	runWithCluster(t, []int{5, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(startRebalance)
		c.requireRunCompletes()
		require.NoError(t, c.getAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "empty"}))
		c.crashServers(c.servers[5:]...)
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 4 {
			clients.Go(func() {
				assert.ErrorIs(t, c.getAgent().DeleteBucket(t.Context(), "empty"),
					control.ErrUnavailable)
			})
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		c.requireApplied(control.Request{Kind: control.KindThrottle})
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

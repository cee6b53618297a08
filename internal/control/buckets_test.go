package control_test

import (
	"cmp"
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
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// deleteBucket deletes the bucket that agent knows under name.
func deleteBucket(t *testing.T, agent *control.Agent, name string) error {
	return agent.DeleteBucket(t.Context(), name, cmp.Or(agent.GetSettings().GetBucket(name), &clustermap.Bucket{}).ID)
}

func TestConcurrentBucketUpdatesAllApply(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		var group sync.WaitGroup
		for _, s := range c.Servers {
			group.Go(func() {
				assert.NoError(t, s.GetAgent().UpdateBucket(t.Context(), nodetest.BucketName,
					func(bucket *clustermap.Bucket) error {
						bucket.Tags = append(bucket.Tags, clustermap.Pair{Name: s.Name})
						return nil
					}))
			})
		}
		group.Wait()
		for _, s := range c.Servers {
			require.Len(t, s.GetAgent().GetSettings().GetBucket(nodetest.BucketName).Tags, 5)
		}
		require.ErrorIs(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: nodetest.BucketName}),
			control.ErrBucketExists)
		require.ErrorIs(t, deleteBucket(t, c.GetAgent(), "absent"), control.ErrNoSuchBucket)
	})
}

func TestDeleteBucketAndARacingWriteNeverBothSucceed(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		outcomes := map[bool]int{}
		for round := range 20 {
			name, deletion := fmt.Sprintf("race-%d", round), make(chan error)
			require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: name}))
			go func() { deletion <- deleteBucket(t, c.GetAgent(), name) }()
			time.Sleep(time.Duration(round) * 5 * time.Millisecond)
			isWritten := c.GetGateway().SendS3Request(http.MethodPut, "/"+name+"/key", nil).Code == http.StatusOK
			if err := <-deletion; isWritten {
				require.ErrorIs(t, err, control.ErrBucketNotEmpty)
				require.Equal(t, http.StatusOK,
					c.GetGateway().SendS3Request(http.MethodPut, "/"+name+"/other", nil).Code)
			} else {
				require.NoError(t, err)
			}
			outcomes[isWritten]++
		}
		require.Len(t, outcomes, 2)
	})
}

func TestNewLeaderUnfreezesAnAbandonedBucket(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "empty"}))
		leader, deletion := c.GetLeader(), make(chan error, 1)
		c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		changed, agent := c.GetAgent().Changed(), leader.GetAgent()
		go func() { deletion <- deleteBucket(t, agent, "empty") }()
		<-changed
		require.True(t, c.GetAgent().GetSettings().GetBucket("empty").Frozen)
		c.CrashServers(leader)
		require.ErrorIs(t, <-deletion, control.ErrUnavailable)
		c.WaitUntil("the bucket takes writes", func() bool {
			return c.GetGateway().SendS3Request(http.MethodPut, "/empty/key", nil).Code == http.StatusOK
		})
	})
}

func TestBucketsAreDeletedThroughoutADrain(t *testing.T) {
	for seed := range 6 {
		nodetest.RunWithCluster(t, []int{5, 5}, func(t *testing.T, c *nodetest.Cluster) {
			c.SetConditions(rpctest.Conditions{Delay: time.Duration(1+seed) * time.Millisecond})
			var clients sync.WaitGroup
			defer clients.Wait()
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			for _, s := range c.Servers[7:] {
				clients.Go(func() {
					for ctx.Err() == nil && !t.Failed() {
						assert.NoError(t, s.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: s.Name}))
						assert.NoError(t, deleteBucket(t, s.GetAgent(), s.Name))
					}
				})
			}
			c.RequireApplied(startDecommission)
			c.RequireRunCompletes()
			time.Sleep(time.Second)
		})
	}
}

func TestDeletesThatWaitForASetDelayNoOtherSetting(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: "empty"}))
		c.CrashServers(c.Servers[5:]...)
		var clients sync.WaitGroup
		defer clients.Wait()
		for range 4 {
			clients.Go(func() {
				assert.ErrorIs(t, deleteBucket(t, c.GetAgent(), "empty"),
					control.ErrUnavailable)
			})
		}
		time.Sleep(time.Second)
		startTime := time.Now()
		c.RequireApplied(control.Request{Kind: control.KindThrottle})
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

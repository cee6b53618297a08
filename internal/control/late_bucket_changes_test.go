package control_test

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
)

const lateBucketName = "late"

func setVersioning(ctx context.Context, agent *control.Agent, versioning clustermap.Versioning) error {
	return agent.UpdateBucket(ctx, lateBucketName, func(bucket *clustermap.Bucket) error {
		bucket.Versioning = versioning
		return nil
	})
}

// abandonBucketChange returns the request that a gateway has sent for change before its client gave up. The leader has not received it.
func abandonBucketChange(c *nodetest.Cluster, change func(context.Context, *control.Agent) error) (request []byte) {
	gateway := c.Servers[(slices.Index(c.Servers, c.GetLeader())+1)%len(c.Servers)]
	ctx, cancel := context.WithCancel(c.T.Context())
	defer cancel()
	c.SetConditions(rpctest.Conditions{Delay: time.Millisecond})
	c.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
		if method == control.MethodExecute {
			request = payload
			cancel()
		}
	})
	require.Error(c.T, change(ctx, gateway.GetAgent()))
	c.ResetConnections(gateway.Address)
	c.SetRequestObserver(nil)
	c.WaitUntilHealthy()
	return request
}

func TestAbandonedBucketChangeDoesNotFollowALaterOne(t *testing.T) {
	t.Parallel()
	createBucket := func(ctx context.Context, agent *control.Agent) error {
		return agent.CreateBucket(ctx, clustermap.Bucket{Name: lateBucketName, Versioning: clustermap.VersioningEnabled})
	}
	removeBucket := func(ctx context.Context, agent *control.Agent) error {
		return agent.DeleteBucket(ctx, lateBucketName, agent.GetSettings().GetBucket(lateBucketName).ID)
	}
	suspend := func(ctx context.Context, agent *control.Agent) error {
		return setVersioning(ctx, agent, clustermap.VersioningSuspended)
	}
	enable := func(ctx context.Context, agent *control.Agent) error {
		return setVersioning(ctx, agent, clustermap.VersioningEnabled)
	}
	type changeList []func(context.Context, *control.Agent) error
	for name, test := range map[string]struct {
		changes        changeList
		abandonedIndex int
	}{
		"creation":                         {changeList{createBucket, createBucket, removeBucket}, 0},
		"deletion":                         {changeList{createBucket, removeBucket, enable}, 1},
		"update":                           {changeList{createBucket, suspend, suspend, enable}, 1},
		"update before one with no effect": {changeList{createBucket, suspend, enable}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				var request []byte
				for index, change := range test.changes {
					if index == test.abandonedIndex {
						request = abandonBucketChange(c, change)
					} else {
						require.NoError(t, change(t.Context(), c.GetAgent()))
					}
				}
				leader := c.GetLeader()
				expected := leader.GetAgent().GetSettings().GetBucket(lateBucketName)
				_, err := leader.GetTransport().CallAddress(t.Context(), leader.Address, rpc.ClassInteractive, control.MethodExecute, request)
				require.ErrorIs(t, err, settings.ErrBucketChanged)
				require.Equal(t, expected, leader.GetAgent().GetSettings().GetBucket(lateBucketName))
			})
		})
	}
}

func TestGatewayThatHasMissedABucketsDeletionCreatesItAgain(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		spare := c.Servers[slices.IndexFunc(c.Servers, func(s *nodetest.Server) bool {
			return !slices.Contains(c.ListControlVoters(), s)
		})]
		c.Pause(spare.Address)
		leader := c.GetLeader().GetAgent()
		require.NoError(t, leader.CreateBucket(t.Context(), clustermap.Bucket{Name: lateBucketName}))
		require.NoError(t, deleteBucket(t, leader, lateBucketName))
		c.ResetConnections(spare.Address)
		require.Less(t, spare.GetAgent().GetSettings().Revision, leader.GetSettings().Revision)
		time.AfterFunc(time.Millisecond, c.Heal)
		require.NoError(t, spare.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: lateBucketName}))
	})
}

func TestFirstAttemptOfABucketChangeIsRefusedAfterItsRetryAndAnElection(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		const path, document = "/" + lateBucketName, "<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>"
		sendAttempt := func(method, target, body, call string, number int) int {
			return c.GetGateway().SendS3Request(method, target, []byte(body),
				"Amz-Sdk-Invocation-Id", call, "Amz-Sdk-Request", fmt.Sprint("attempt=", number)).Code
		}
		require.Equal(t, http.StatusOK, sendAttempt(http.MethodPut, path, "", "create", 2))
		require.Equal(t, http.StatusOK, sendAttempt(http.MethodPut, path+"?versioning", fmt.Sprintf(document, "Suspended"), "suspend", 2))
		require.Equal(t, http.StatusOK, sendAttempt(http.MethodPut, path+"?versioning", fmt.Sprintf(document, "Enabled"), "enable", 1))
		c.CrashServers(c.GetLeader())
		c.GetLeader()
		require.Equal(t, http.StatusServiceUnavailable, sendAttempt(http.MethodPut, path+"?versioning", fmt.Sprintf(document, "Suspended"), "suspend", 1))
		require.Equal(t, clustermap.VersioningEnabled, c.GetLeader().GetAgent().GetSettings().GetBucket(lateBucketName).Versioning)

		require.Equal(t, http.StatusNoContent, sendAttempt(http.MethodDelete, path, "", "delete", 2))
		require.Equal(t, http.StatusServiceUnavailable, sendAttempt(http.MethodPut, path, "", "create", 1))
		require.Equal(t, http.StatusOK, sendAttempt(http.MethodPut, path, "", "create again", 1))
		require.Equal(t, http.StatusServiceUnavailable, sendAttempt(http.MethodDelete, path, "", "delete", 1))
		require.NotNil(t, c.GetLeader().GetAgent().GetSettings().GetBucket(lateBucketName))
	})
}

func TestAbandonedBucketChangeWithAHiddenCloseDoesNotFollowALaterOne(t *testing.T) {
	for _, hasElection := range []bool{false, true} {
		t.Run(fmt.Sprint("election=", hasElection), func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				sendChange := func(versioning clustermap.Versioning, signingTime time.Time) error {
					write := &sdkattempt.Write{Client: 1, Content: uint64(len(fmt.Sprint(versioning))), SigningTime: signingTime.Unix(), ArrivalTime: time.Now()}
					write.Delay = time.Since(signingTime)
					return setVersioning(sdkattempt.WithWrite(t.Context(), write), c.GetGateway().GetAgent(), versioning)
				}
				require.NoError(t, c.GetAgent().CreateBucket(t.Context(), clustermap.Bucket{Name: lateBucketName}))
				abandonedTime := time.Now()
				time.Sleep(3 * time.Second)
				require.NoError(t, sendChange(clustermap.VersioningEnabled, time.Now()))
				if hasElection {
					c.CrashServers(c.GetLeader())
					c.GetLeader()
				}
				require.ErrorIs(t, sendChange(clustermap.VersioningSuspended, abandonedTime), sdkattempt.ErrOvertaken)
				require.Equal(t, clustermap.VersioningEnabled, c.GetLeader().GetAgent().GetSettings().GetBucket(lateBucketName).Versioning)
			})
		})
	}
}

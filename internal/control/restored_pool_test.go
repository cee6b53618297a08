package control_test

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// startRestoredPool stops the cluster, and starts only pool-2, which has no control voter, from a copy of its drives.
// It returns the path of an object that the copy lacks, and a function that restarts the pool on the original drives.
func startRestoredPool(t *testing.T, c *nodetest.Cluster) (path string, swapDrives func()) {
	return startPoolWithoutWrites(t, c, 50, []byte("body"))
}

// startPoolWithoutWrites is startRestoredPool for a copy that lacks writeCount writes.
func startPoolWithoutWrites(t *testing.T, c *nodetest.Cluster, writeCount int, body []byte) (path string, swapDrives func()) {
	c.RequireApplied(startRebalance)
	c.RequireRunCompletes()
	time.Sleep(time.Minute)
	pool := c.Servers[5:]
	exchangeDrives := clonePoolDrives(pool)
	for _, path = range listPathsOwnedBy(c, 2, writeCount) {
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, body).Code)
	}
	time.Sleep(time.Minute)
	swapDrives = func() {
		c.CrashServers(pool...)
		exchangeDrives()
		c.StartServers(pool...)
	}
	c.CrashServers(c.Servers...)
	swapDrives()
	time.Sleep(20 * time.Second)
	return path, swapDrives
}

func TestRestoredPoolStopsWhenTheControlGroupReturns(t *testing.T) {
	for _, nodeCount := range []int{3, 6} {
		nodetest.RunWithCluster(t, []int{5, nodeCount}, func(t *testing.T, c *nodetest.Cluster) {
			path, swapDrives := startRestoredPool(t, c)
			c.StartServers(c.Servers[:5]...)
			time.Sleep(30 * time.Second)
			require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
			require.Contains(t, fmt.Sprint(c.GetStatus().ProblemDetails), "an override is required")
			swapDrives()
			c.WaitUntilHealthy()
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
		})
	}
}

// resumeSet waives the witnesses that set waits for.
func resumeSet(c *nodetest.Cluster, set clustermap.SetID) {
	c.T.Helper()
	result, err := c.GetAgent().ResumeSets(c.T.Context(), control.ResumeRequest{Set: set})
	require.NoError(c.T, err)
	require.Equal(c.T, []clustermap.SetID{set}, result.Sets)
}

func TestRestoredPoolAnswersNothingWithoutTheControlGroup(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, _ := startRestoredPool(t, c)
		time.Sleep(10 * time.Minute)
		for _, method := range []string{http.MethodGet, http.MethodPut, http.MethodDelete} {
			require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(method, path, nil).Code, method)
		}
		_, err := c.GetAgent().GetStatus(t.Context())
		require.ErrorContains(t, err, "until the control voters return: set 2.")
		require.ErrorContains(t, err, "poolstore cluster resume")
	})
}

func TestIntactPoolStartsWhenTheControlGroupReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, swapDrives := startRestoredPool(t, c)
		swapDrives()
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
		c.StartServers(c.Servers[:5]...)
		time.Sleep(5 * time.Second)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
	})
}

func TestResumedIntactPoolContinuesWhenTheControlGroupReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, swapDrives := startRestoredPool(t, c)
		swapDrives()
		time.Sleep(20 * time.Second)
		resumeSet(c, 2)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, []byte("body")).Code)
		c.StartServers(c.Servers[:5]...)
		time.Sleep(time.Minute)
		summary, err := c.GetGateway().GetServices().Catalog.GetSummary(t.Context(), 2)
		require.NoError(t, err)
		require.Len(t, summary.PositionSkips, 2, "the offset of the set, and one random skip")
		c.WaitUntilHealthy()
	})
}

func TestResumeEndsWithTheNextColdStart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, swapDrives := startRestoredPool(t, c)
		swapDrives()
		time.Sleep(20 * time.Second)
		resumeSet(c, 2)
		swapDrives()
		time.Sleep(time.Minute)
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
	})
}

func TestResumeRefusesASetThatDoesNotWaitForWitnesses(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, _ := startRestoredPool(t, c)
		c.StartServers(c.Servers[:5]...)
		time.Sleep(30 * time.Second)
		for set, expected := range map[clustermap.SetID]string{
			0: "no set waits", 1: "it has a leader; nothing was changed", 2: "an override is required; nothing was changed", 3: "set 3 does not exist",
		} {
			_, err := c.GetAgent().ResumeSets(t.Context(), control.ResumeRequest{Set: set})
			require.ErrorContains(t, err, expected)
		}
		c.CrashServers(c.Servers[:5]...) // The voters remember the mark.
		time.Sleep(time.Minute)
		_, err := c.GetAgent().ResumeSets(t.Context(), control.ResumeRequest{Set: 2})
		require.ErrorContains(t, err, "an override is required")
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
	})
}

func TestRunningSetRestartsEachVoterWithoutAnyWitness(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		path := listPathsOwnedBy(c, 2, 1)[0]
		c.CrashServers(c.Servers[:5]...)
		for _, s := range c.Servers[5:] {
			c.CrashServers(s)
			c.StartServers(s)
			time.Sleep(5 * time.Second)
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, []byte("body")).Code)
		}
	})
}

func TestResumedCopyThatRestartsStopsWhenTheControlGroupReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, swapDrives := startRestoredPool(t, c)
		resumeSet(c, 2)
		for _, s := range c.Servers[6:] {
			c.CrashServers(s)
			c.StartServers(s)
			time.Sleep(20 * time.Second)
		}
		c.StartServers(c.Servers[:5]...)
		time.Sleep(30 * time.Second)
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
		swapDrives()
		c.WaitUntilHealthy()
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
	})
}

func TestResumedCopyThatHasLoggedMoreThanItLostStopsWhenTheControlGroupReturns(t *testing.T) {
	t.Parallel()
	for name, isOverridden := range map[string]bool{"originals": false, "override": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
				path, swapDrives := startRestoredPool(t, c)
				laterPath := listPathsOwnedBy(c, 2, 1)[0]
				resumeSet(c, 2)
				for range 200 {
					require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, laterPath, nil).Code)
				}
				c.StartServers(c.Servers[:5]...)
				for range 2 {
					time.Sleep(30 * time.Second)
					require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
					require.Contains(t, fmt.Sprint(c.GetStatus().ProblemDetails), "an override is required")
					c.CrashServers(c.Servers[5:]...)
					c.StartServers(c.Servers[5:]...)
				}
				time.Sleep(30 * time.Second)
				if isOverridden {
					require.NoError(t, c.GetGateway().RecoverGroup(2))
					path = laterPath
				} else {
					swapDrives()
				}
				time.Sleep(time.Minute)
				require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
				require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, nil).Code)
			})
		})
	}
}

func TestDivergedPoolNeverServesAfterARestart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, _ := startRestoredPool(t, c)
		laterPath := listPathsOwnedBy(c, 2, 1)[0]
		resumeSet(c, 2)
		for range 200 {
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, laterPath, nil).Code)
		}
		c.StartServers(c.Servers[:5]...)
		time.Sleep(30 * time.Second)
		for range 3 {
			c.CrashServers(c.Servers[5:]...)
			c.StartServers(c.Servers[5:]...)
			require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
		}
	})
}

// startSlowDrainOfSecondPool fills pool-2, and returns 10 s into a decommission of it that takes minutes.
func startSlowDrainOfSecondPool(c *nodetest.Cluster) {
	c.RequireApplied(startRebalance)
	c.RequireRunCompletes()
	for _, path := range listPathsOwnedBy(c, 2, 300) {
		c.Objects[path] = make([]byte, 5000)
		require.Equal(c.T, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, c.Objects[path]).Code)
	}
	c.SetThrottle(10_000)
	c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
	time.Sleep(10 * time.Second)
}

func TestRunMovesNothingIntoARestoredPoolBeforeTheControlGroupReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		startSlowDrainOfSecondPool(c)
		swapDrives := clonePoolDrives(c.Servers[8:])
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers...)
		swapDrives()
		c.StartServers(c.Servers[5:]...)
		time.Sleep(2 * time.Minute)
		c.CrashServers(c.Servers...)
		swapDrives()
		c.StartServers(c.Servers...)
		c.RequireRunCompletes()
		c.RequireObjectsReadable()
	})
}

func TestRestoredPoolDeletesNoRemoteObjectBeforeTheControlGroupReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(30, 100)
		c.RequireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig("COLD")})
		require.NoError(t, c.GetAgent().UpdateBucket(t.Context(), nodetest.BucketName, func(bucket *clustermap.Bucket) error {
			bucket.Lifecycle = []clustermap.LifecycleRule{{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: "COLD"}}}}
			return nil
		}))
		time.Sleep(time.Minute)
		versionIDs := map[string]string{}
		for path := range c.Objects {
			versionIDs[path] = cmp.Or(c.GetGateway().SendS3Request(http.MethodHead, path, nil).Header().Get("X-Amz-Version-Id"), "null")
		}
		_, swapDrives := startRestoredPool(t, c)
		expected, deletedCount := c.Tier.ListKeys(), 0
		bucket := c.GetAgent().GetSettings().GetBucket(nodetest.BucketName)
		for path := range c.Objects {
			if _, owner := c.GetGateway().GetServices().Catalog.GetOwner(bucket.ID, strings.TrimPrefix(path, "/"+bucket.Name+"/")); owner == 2 {
				require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodDelete, path+"?versionId="+versionIDs[path], nil).Code)
				deletedCount++
			}
		}
		require.Positive(t, deletedCount)
		time.Sleep(5 * time.Minute)
		require.ElementsMatch(t, expected, c.Tier.ListKeys())
		swapDrives()
		c.StartServers(c.Servers[:5]...)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestRestoredPoolThatLacksOneEntryStopsWhenTheControlGroupReturns(t *testing.T) {
	for _, isResumed := range []bool{false, true} {
		nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
			path, swapDrives := startPoolWithoutWrites(t, c, 1, nil) // An empty body opens no extent.
			if isResumed {
				resumeSet(c, 2)
			}
			c.StartServers(c.Servers[:5]...)
			time.Sleep(time.Minute)
			require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
			swapDrives()
			c.WaitUntilHealthy()
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
		})
	}
}

// No witness is left that was not restored, so the cluster equals one that lost power at the time of the copy.
func TestClusterThatIsRestoredWholeServesTheStateOfTheCopy(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(10, 5000)
		swapDrives := copyDrives(c)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, largePath, []byte("body")).Code)
		time.Sleep(time.Minute)
		swapDrives()
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
		require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodGet, largePath, nil).Code)
	})
}

func TestIntactControlVoterThatReturnsLateStopsARestoredControlGroup(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		pool := c.Servers[:5] // with four of the five control votes
		time.Sleep(time.Minute)
		swapDrives := clonePoolDrives(pool)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/later", nil).Code)
		c.PutObjects(10, 100)
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers...)
		swapDrives()
		c.StartServers(pool...)
		time.Sleep(30 * time.Second)
		c.StartServers(c.Servers[5:]...)
		time.Sleep(time.Minute)
		_, err := c.GetAgent().GetStatus(t.Context())
		require.ErrorContains(t, err, "an override is required")
		c.CrashServers(pool...)
		swapDrives()
		c.StartServers(pool...)
		c.WaitUntilHealthy()
		require.NotNil(t, c.GetAgent().GetSettings().GetBucket("later"))
		c.RequireObjectsReadable()
	})
}

package control_test

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/knownissue"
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

func TestIntactPoolContinuesWhenTheControlGroupReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, swapDrives := startRestoredPool(t, c)
		swapDrives()
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
		group := c.GetGateway().GetServices().CatalogServer.GetSet(2).Group()
		c.StartServers(c.Servers[:5]...)
		time.Sleep(time.Minute)
		require.NoError(t, group.Err())
	})
}

func TestKnownIssueRestoredPoolAnswersWithoutTheControlGroup(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, _ := startRestoredPool(t, c)
		var violation error
		if c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code == http.StatusNotFound {
			violation = errors.New("an acknowledged version gets 404")
		}
		knownissue.ExpectFailure(t, "bug-restored-pool-starts-first.md", violation)
	})
}

func TestRestoredPoolThatRestartsStopsWhenTheControlGroupReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, swapDrives := startRestoredPool(t, c)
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

func TestRestoredPoolThatHasLoggedMoreThanItLostStopsWhenTheControlGroupReturns(t *testing.T) {
	for name, isOverridden := range map[string]bool{"originals": false, "override": true} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
				path, swapDrives := startRestoredPool(t, c)
				laterPath := listPathsOwnedBy(c, 2, 1)[0]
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

func TestRunMovesNothingIntoARestoredPoolBeforeTheControlGroupReturns(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startRebalance)
		c.RequireRunCompletes()
		for _, path := range listPathsOwnedBy(c, 2, 300) {
			c.Objects[path] = make([]byte, 5000)
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, c.Objects[path]).Code)
		}
		c.SetThrottle(10_000)
		c.RequireApplied(control.Request{Kind: control.KindDecommissionStart, Name: "pool-2"})
		time.Sleep(10 * time.Second)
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
		_, swapDrives := startRestoredPool(t, c)
		expected, deletedCount := c.Tier.ListKeys(), 0
		bucket := c.GetAgent().GetSettings().GetBucket(nodetest.BucketName)
		for path := range c.Objects {
			if _, owner := c.GetGateway().GetServices().Catalog.GetOwner(bucket.ID, strings.TrimPrefix(path, "/"+bucket.Name+"/")); owner == 2 {
				versionID := cmp.Or(c.GetGateway().SendS3Request(http.MethodHead, path, nil).Header().Get("X-Amz-Version-Id"), "null")
				require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, path+"?versionId="+versionID, nil).Code)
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
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, swapDrives := startPoolWithoutWrites(t, c, 1, nil) // An empty body opens no extent.
		c.StartServers(c.Servers[:5]...)
		time.Sleep(time.Minute)
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
		swapDrives()
		c.WaitUntilHealthy()
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodGet, path, nil).Code)
	})
}

package control_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

// clonePoolDrives copies the drives of pool. Each call of swapDrives exchanges the copies and the originals.
func clonePoolDrives(pool []*nodetest.Server) (swapDrives func()) {
	unmounted := map[*nodetest.Server]*drivetest.FS{}
	for _, s := range pool {
		unmounted[s] = s.Drives[0].CrashClone(nil)
	}
	return func() {
		for _, s := range pool {
			s.Drives[0], unmounted[s] = unmounted[s], s.Drives[0]
		}
	}
}

// requireTargetWaitsForOriginals requires that the restored target of a run stops, and that its originals end that without loss.
func requireTargetWaitsForOriginals(c *nodetest.Cluster, target []*nodetest.Server, swapDrives func()) {
	time.Sleep(time.Minute)
	require.Contains(c.T, fmt.Sprint(c.GetStatus().ProblemDetails), "an override is required")
	require.Equal(c.T, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, "/"+nodetest.BucketName, nil).Code)
	c.CrashServers(target...)
	swapDrives()
	c.StartServers(target...)
	c.WaitUntilHealthy()
	c.SetThrottle(0)
	c.RequireRunCompletes()
	c.RequireObjectsReadable()
}

func TestTargetThatIsRestoredWithTheControlVotersStops(t *testing.T) {
	t.Parallel()
	for name, sourceDelay := range map[string]time.Duration{"together": 0, "source starts later": 30 * time.Second} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3, 5}, func(_ *testing.T, c *nodetest.Cluster) {
				c.PutObjects(300, 5000)
				c.SetThrottle(10_000)
				c.RequireApplied(startDecommission)
				c.RemoveControlVotes(c.Servers[:3])
				source, target := c.Servers[:3], c.Servers[3:]
				swapDrives := clonePoolDrives(target)
				time.Sleep(time.Minute)
				c.CrashServers(c.Servers...)
				swapDrives()
				c.StartServers(target...)
				time.Sleep(sourceDelay)
				c.StartServers(source...)
				requireTargetWaitsForOriginals(c, target, swapDrives)
			})
		})
	}
}

func TestTargetThatWasCopiedDuringAControlOutageStops(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		startSlowDrainOfSecondPool(c)
		target := c.Servers[8:]
		voters := slices.DeleteFunc(c.ListControlVoters(), func(s *nodetest.Server) bool { return slices.Contains(target, s) })
		require.Len(t, voters, 4)
		path := listPathsOwnedBy(c, 3, 1)[0]
		c.CrashServers(voters...)
		swapDrives := clonePoolDrives(target)
		// The source may have lost its quorum with these voters, so a client makes sure that the copy lacks a version.
		c.Objects[path] = []byte("newer than the copy")
		c.WaitUntil("the target accepts a write", func() bool {
			return target[0].SendS3Request(http.MethodPut, path, c.Objects[path]).Code == http.StatusOK
		})
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers[5:]...)
		swapDrives()
		c.StartServers(slices.DeleteFunc(voters, func(s *nodetest.Server) bool { return slices.Contains(c.Servers[5:], s) })...)
		time.Sleep(10 * time.Second)
		c.StartServers(c.Servers[5:]...)
		requireTargetWaitsForOriginals(c, target, swapDrives)
	})
}

func setLifecycleRules(c *nodetest.Cluster, rules ...clustermap.LifecycleRule) {
	require.NoError(c.T, c.GetAgent().UpdateBucket(c.T.Context(), nodetest.BucketName, func(bucket *clustermap.Bucket) error {
		bucket.Lifecycle = rules
		return nil
	}))
}

// putTieredObject returns the path, with the version ID, of a tiered object of set 1 in a cluster of two active pools.
func putTieredObject(c *nodetest.Cluster) string {
	c.RequireApplied(startRebalance)
	c.RequireRunCompletes()
	path := listPathsOwnedBy(c, 1, 1)[0]
	response := c.GetGateway().SendS3Request(http.MethodPut, path, []byte("body"))
	c.RequireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig("COLD")})
	setLifecycleRules(c, clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: "COLD"}}})
	time.Sleep(time.Minute)
	return path + "?versionId=" + response.Header().Get("X-Amz-Version-Id")
}

func TestPoolThatIsRestoredWithTheControlVotersDeletesNoRemoteObject(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		path, pool := putTieredObject(c), c.Servers[:5]
		controlVoters := c.ListControlVoters() // The intact one stays off, or it would stop the control group.
		witnesses := slices.DeleteFunc(slices.Clone(c.Servers[5:]), func(s *nodetest.Server) bool { return slices.Contains(controlVoters, s) })
		swapDrives := clonePoolDrives(pool)
		setLifecycleRules(c)
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers...)
		swapDrives()
		c.StartServers(pool...)
		time.Sleep(20 * time.Second)
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodDelete, path, nil).Code)
		time.Sleep(3 * time.Minute)
		c.StartServers(witnesses...)
		time.Sleep(2 * time.Minute)
		require.Len(t, c.Tier.ListKeys(), len(c.Objects)+1)
		require.Contains(t, fmt.Sprint(c.GetStatus().ProblemDetails), "an override is required")
	})
}

func TestColdStartOfAllPoolsNeedsOnlyMostVotersOfEachWitness(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(10, 100)
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers[:9]...)
		time.Sleep(time.Minute)
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodPut, largePath, nil).Code)
		problems := fmt.Sprint(c.GetStatus().ProblemDetails)
		require.Contains(t, problems, "waiting for set 3 of pool-3 to confirm")
		require.Contains(t, problems, "poolstore cluster resume")
		c.StartServers(c.Servers[9])
		time.Sleep(5 * time.Second)
		c.RequireObjectsReadable()
	})
}

func TestResumeStartsClientsAndLifecycleWhileAnotherPoolStaysDown(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig("COLD")})
		setLifecycleRules(c, clustermap.LifecycleRule{Enabled: true, Transitions: []clustermap.LifecycleAction{{Tier: "COLD"}}})
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers[:8]...)
		time.Sleep(time.Minute)
		result, err := c.GetAgent().ResumeSets(t.Context(), control.ResumeRequest{})
		require.NoError(t, err)
		require.Equal(t, []clustermap.SetID{1, 2}, result.Sets)
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/"+nodetest.BucketName+"/new", []byte("body")).Code)
		leader := c.ListCatalogVoters()[0] // Each new leader scans.
		c.CrashServers(leader)
		c.StartServers(leader)
		c.WaitUntil("every version is tiered", func() bool { return len(c.Tier.ListKeys()) > len(c.Objects) })
	})
}

func TestColdStartBesideARunningControlLeaderWaitsForNoOtherPool(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5, 3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.CrashServers(c.Servers[8:]...)
		time.Sleep(2 * time.Minute)
		leader := c.GetLeader()
		set, pool := clustermap.SetID(2), c.Servers[5:8]
		if slices.Contains(pool, leader) {
			set, pool = 1, c.Servers[:5]
		}
		c.CrashServers(pool...)
		c.StartServers(pool...)
		time.Sleep(5 * time.Second)
		_, err := leader.GetServices().Catalog.GetSummary(t.Context(), set)
		require.NoError(t, err)
	})
}

func TestColdStartJustAfterAPoolIsAddedNeedsNoOperator(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(_ *testing.T, c *nodetest.Cluster) {
		for range 2 {
			c.CrashServers(c.Servers...)
			c.StartServers(c.Servers...)
		}
		c.WaitUntilHealthy()
	})
}

func TestOwnerExpiresNothingOnTheRecordsOfARestoredSource(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 5}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(300, 5000)
		var markerPaths []string
		for path := range c.Objects {
			response := c.GetGateway().SendS3Request(http.MethodDelete, path, nil)
			markerPaths = append(markerPaths, path+"?versionId="+response.Header().Get("X-Amz-Version-Id"))
		}
		c.SetThrottle(10_000)
		c.RequireApplied(startDecommission)
		time.Sleep(20 * time.Second)
		source := c.Servers[:3]
		swapDrives := clonePoolDrives(source)
		time.Sleep(time.Minute)
		for _, path := range markerPaths { // Only the copy then shows the versions as noncurrent.
			require.Equal(t, http.StatusNoContent, c.GetGateway().SendS3Request(http.MethodDelete, path, nil).Code)
		}
		c.RequireApplied(pauseMigration)
		time.Sleep(time.Minute)
		setLifecycleRules(c, clustermap.LifecycleRule{Enabled: true, NoncurrentExpiration: &clustermap.LifecycleAction{Date: time.Now()}})
		for range 2 { // Each new leader scans.
			c.CrashServers(c.Servers...)
			swapDrives()
			c.StartServers(c.Servers...)
			time.Sleep(2 * time.Minute)
		}
		c.RequireObjectsReadable()

		path, _, _ := strings.Cut(markerPaths[0], "?")
		versionPath := path + "?versionId=" + c.GetGateway().SendS3Request(http.MethodHead, path, nil).Header().Get("X-Amz-Version-Id")
		c.GetGateway().SendS3Request(http.MethodDelete, path, nil)
		c.CrashServers(c.Servers...)
		c.StartServers(c.Servers...)
		time.Sleep(2 * time.Minute)
		require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodHead, versionPath, nil).Code, "the rule must be in effect")
	})
}

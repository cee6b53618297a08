package control_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admin"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/display"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const lostVersionCount = 300

// loseRemoteObjects transitions lostVersionCount versions, and empties their tier.
func loseRemoteObjects(t *testing.T, c *nodetest.Cluster) {
	putVersions(t, c)
	transitionVersions(t, c)
	c.Tier.SetObjects(map[string][]byte{})
}

func putVersions(t *testing.T, c *nodetest.Cluster) {
	for range lostVersionCount - len(c.Objects) { // a scrub reads the versions of one key in one chunk
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/archive/key", []byte("body")).Code)
	}
}

func transitionVersions(t *testing.T, c *nodetest.Cluster) {
	transitions := []clustermap.LifecycleAction{{Tier: tierName}}
	c.RequireApplied(control.Request{Kind: control.KindTierAdd, Tier: *tiertest.NewConfig(tierName)})
	require.NoError(t, c.GetAgent().UpdateBucket(t.Context(), nodetest.BucketName, func(bucket *clustermap.Bucket) error {
		bucket.Lifecycle = []clustermap.LifecycleRule{{Enabled: true, Transitions: transitions, NoncurrentTransitions: transitions}}
		return nil
	}))
	c.WaitUntil("every version is uploaded", func() bool { return len(c.Tier.ListKeys()) == lostVersionCount })
	time.Sleep(time.Minute)
}

func startScrub(t *testing.T, c *nodetest.Cluster) {
	response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"execute",
		[]byte(`{"operation_id":"scrub","command":"scrub start"}`))
	require.Equal(t, http.StatusOK, response.Code, response.Body)
}

func countLostVersions(t *testing.T, c *nodetest.Cluster) int {
	response := c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"lost-versions", nil)
	require.Equal(t, http.StatusOK, response.Code, response.Body)
	var versions []admin.LostVersion
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &versions))
	return len(versions)
}

// retireFirstPool cuts the power of pool-1 as soon as its decommission allows that.
func retireFirstPool(c *nodetest.Cluster) {
	c.WaitUntil("the pool is safe to power off", func() bool { return c.GetStatus().Run.SafeToPowerOff })
	c.CrashServers(c.Servers[:3]...)
}

func TestRetiredPoolHasHandedOverItsLostVersions(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		loseRemoteObjects(t, c)
		startScrub(t, c)
		c.WaitUntil("the scrub has found every version", func() bool { return countLostVersions(t, c) == lostVersionCount })
		time.Sleep(time.Minute)
		c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		c.RequireApplied(startDecommission)
		retireFirstPool(c)
		require.Equal(t, lostVersionCount, countLostVersions(t, c))
	})
}

func TestScrubThatADecommissionOvertakesChecksEveryVersion(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		loseRemoteObjects(t, c)
		c.RequireApplied(pauseMigration)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(startDecommission).State)
		time.Sleep(time.Minute)
		startScrub(t, c)
		c.WaitUntil("the scrub has read the largest chunk", func() bool { return countLostVersions(t, c) > len(c.Objects) })
		c.RequireApplied(resumeMigration)
		retireFirstPool(c)
		c.WaitUntil("the scrub has found every version", func() bool { return countLostVersions(t, c) == lostVersionCount })
	})
}

func TestListOfLostVersionsIsCompleteDuringItsHandover(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		loseRemoteObjects(t, c)
		startScrub(t, c)
		time.Sleep(time.Minute)
		c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		c.RequireApplied(startDecommission)
		// The gateway reads the target at once, and the source only after entries have left it.
		c.Partition([]string{c.GetGateway().Address}, nodetest.ListAddresses(c.Servers[:3]))
		time.AfterFunc(6*time.Second, c.Heal)
		require.Equal(t, lostVersionCount, countLostVersions(t, c))
	})
}

func TestReusedMachinesAreNotTakenForTheirRetiredNodes(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startDecommission)
		retireFirstPool(c)
		require.Contains(t, fmt.Sprint(display.TabulatePools(c.GetStatus())), "Safe to power off: node-1")
		for _, s := range c.Servers[:3] {
			s.Drives[0] = drivetest.NewFS()
		}
		c.StartServers(c.Servers[:3]...)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}})
		c.WaitUntilHealthy()
		assert.NotContains(t, fmt.Sprint(display.TabulatePools(c.GetStatus())), "Safe to power off")
		c.RequireRefused(control.Request{Kind: control.KindDriveReplace, Name: "node-1:/d1"}, "no spare drive")
	})
}

func TestReportDoesNotCallReusedMachinesSafeToPowerOff(t *testing.T) {
	t.Parallel()
	for _, isPoolRemoved := range []bool{false, true} {
		t.Run(fmt.Sprint("removed=", isPoolRemoved), func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
				c.RequireApplied(startDecommission)
				retireFirstPool(c)
				if isPoolRemoved {
					c.RequireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"})
				}
				require.True(t, c.GetStatus().Run.SafeToPowerOff)
				for _, s := range c.Servers[:3] {
					s.Drives[0] = drivetest.NewFS()
				}
				c.Servers[0].Name, c.Servers[1].Address = "renamed", "moved:9001"
				c.StartServers(c.Servers[:2]...)
				c.AddServers(1)
				c.RequireApplied(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}})
				runs, err := c.GetAgent().ListRuns(t.Context(), control.RunQuery{Pool: "pool-1"})
				require.NoError(t, err)
				require.False(t, runs[0].SafeToPowerOff)
				require.Regexp(t, "node-2.*renamed", runs[0].Message)
				require.NotContains(t, runs[0].Message, "node-7")
			})
		})
	}
}

func TestReportNamesAReusedReplacementMachine(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(20, 1000)
		c.RequireApplied(pauseMigration)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(startDecommission).State)
		c.CrashServers(c.Servers[2])
		replacement := c.AddServers(1)[0]
		time.Sleep(time.Minute)
		c.RequireApplied(control.Request{Kind: control.KindNodeReplace, Name: "node-3"})
		c.RequireApplied(control.Request{Kind: control.KindResume})
		c.WaitUntil("the pool is safe to power off", func() bool { return c.GetStatus().Run.SafeToPowerOff })
		c.CrashServers(c.Servers[0], c.Servers[1], replacement)
		c.RequireApplied(control.Request{Kind: control.KindPoolRemove, Name: "pool-1"})
		replacement.Drives[0] = drivetest.NewFS()
		c.StartServers(replacement)
		c.AddServers(2)
		c.RequireApplied(control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: 3}})
		runs, err := c.GetAgent().ListRuns(t.Context(), control.RunQuery{Pool: "pool-1"})
		require.NoError(t, err)
		require.False(t, runs[0].SafeToPowerOff)
		require.Contains(t, runs[0].Message, replacement.Name)
	})
}

package control_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/settings"
)

func TestRolledBackControlGroupReusesNoBucketID(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		backups := map[*nodetest.Server]*drivetest.FS{}
		time.Sleep(time.Second)
		for _, s := range c.Servers {
			backups[s] = s.Drives[0].CrashClone(nil)
		}
		for _, path := range []string{"/private", "/private/key"} {
			require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, path, nil).Code)
		}
		c.CrashServers(c.Servers...)
		for s, backup := range backups {
			s.Drives[0] = backup
		}
		catalogs := map[*nodetest.Server]*drivetest.FS{}
		for _, s := range c.Servers[1:] { // The set cannot answer at first.
			catalogs[s], s.SSD = s.SSD, drivetest.NewFS()
		}
		c.StartServers(c.Servers...)
		c.GetStatus()
		for index := range 3 { // Logged, they would take the lost bucket's ID and bring the revision level.
			response := c.GetGateway().SendS3Request(http.MethodPut, fmt.Sprint("/early-", index), nil)
			require.Equal(t, http.StatusServiceUnavailable, response.Code)
		}
		c.CrashServers(c.Servers...)
		for s, original := range catalogs {
			s.SSD = original
		}
		c.StartServers(c.Servers...)
		c.GetStatus()
		time.Sleep(time.Minute)
		require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodGet, "/early-0/key", nil).Code)
		require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodPut, "/fresh", nil).Code)
		require.Contains(t, fmt.Sprint(c.WaitForProblem("control_rolled_back")), "cluster recover control")

		c.CrashServers(c.Servers[:2]...)
		c.RecoverWithoutMajority(c.GetGateway(), 0, "node-1", "node-2")
		c.StartServers(c.Servers[:2]...)
		c.ReleaseDeletionHolds()
		c.WaitUntilHealthy()
		require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/fresh", nil).Code)
		require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodGet, "/fresh/key", nil).Code)
	})
}

// overrideControlGroup stops a majority of the control voters, recovers the group without them, and starts them again.
func overrideControlGroup(c *nodetest.Cluster) {
	voters := c.ListControlVoters()
	stopped := voters[:len(voters)/2+1]
	var names []string
	for _, s := range stopped {
		names = append(names, s.Name)
	}
	c.CrashServers(stopped...)
	c.RecoverWithoutMajority(c.GetGateway(), 0, names...)
	c.StartServers(stopped...)
}

func TestRunWaitsForARolledBackControlGroupAndNamesIt(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(40, 100_000)
		c.SetThrottle(10_000)
		c.RequireApplied(startDecommission)
		time.Sleep(10 * time.Second) // pool-2 takes the control majority
		backups := map[*nodetest.Server]*drivetest.FS{}
		for _, s := range c.Servers {
			backups[s] = s.Drives[0].CrashClone(nil)
		}
		c.RequireApplied(pauseMigration)
		c.CrashServers(c.Servers...)
		for s, backup := range backups {
			s.Drives[0] = backup
		}
		c.StartServers(c.Servers...)
		c.WaitForProblem(fault.ControlRolledBack)
		time.Sleep(time.Minute)
		run := c.GetStatus().Run
		require.Equal(t, control.RunStalled, run.State)
		require.Contains(t, run.Message, "rolled back")

		overrideControlGroup(c)
		c.SetThrottle(0)
		c.RequireRunCompletes()
	})
}

// copyDrives returns a function that restarts every server on a copy of its drive, or back on the original.
func copyDrives(c *nodetest.Cluster) (swapDrives func()) {
	time.Sleep(time.Minute)
	unmounted := map[*nodetest.Server]*drivetest.FS{}
	for _, s := range c.Servers {
		unmounted[s] = s.Drives[0].CrashClone(nil)
	}
	return func() {
		c.CrashServers(c.Servers...)
		for _, s := range c.Servers {
			s.Drives[0], unmounted[s] = unmounted[s], s.Drives[0]
		}
		c.StartServers(c.Servers...)
	}
}

// The skip of a restoration grows with the time and wraps, so a second override starts above or below the first one's counters.
func TestSecondOverrideFromOneCopyContinuesAboveTheFirst(t *testing.T) {
	const skipPeriod = 1 << 20 // seconds
	for name, secondsUntilWrap := range map[string]int64{"with a larger skip": skipPeriod / 2, "with a smaller skip": 400} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
				wrapTime := time.Unix((time.Now().Unix()/skipPeriod+2)*skipPeriod, 0)
				time.Sleep(time.Until(wrapTime) - time.Duration(secondsUntilWrap)*time.Second)
				c.HasSSDs = true
				c.CreateCluster(3)
				require.NoError(t, c.GetGateway().GetServices().Repair.CloseSharedExtents(t.Context(), 1)) // the copy gets every body
				time.Sleep(time.Second)
				copies := map[*nodetest.Server]*drivetest.FS{}
				for _, s := range c.Servers {
					copies[s] = s.Drives[0].CrashClone(nil)
				}
				bucketIDs := map[clustermap.BucketID]bool{}
				createBucket := func(name string) {
					require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/"+name, nil).Code)
					require.Equal(t, http.StatusNotFound, c.GetGateway().SendS3Request(http.MethodGet, "/"+name+"/key", nil).Code)
					require.Equal(t, http.StatusOK, c.GetGateway().SendS3Request(http.MethodPut, "/"+name+"/key", nil).Code)
					id := c.GetAgent().GetSettings().GetBucket(name).ID
					require.NotContains(t, bucketIDs, id)
					bucketIDs[id] = true
				}
				createBucket("original")
				for _, name := range []string{"first", "second"} {
					c.CrashServers(c.Servers...)
					if name == "second" {
						require.True(t, time.Now().Before(wrapTime))
						time.Sleep(400 * time.Second)
					}
					for s, copied := range copies {
						s.Drives[0] = copied.CrashClone(nil)
					}
					c.StartServers(c.Servers...)
					c.WaitForProblem(fault.ControlRolledBack)
					overrideControlGroup(c)
					c.WaitUntil("a deletion hold covers the lost changes", func() bool { return settings.DeletionHolds.Count(c.GetAgent().GetSettings()) > 0 })
					c.ReleaseDeletionHolds()
					c.WaitUntilHealthy()
					createBucket(name)
				}
				c.RequireObjectsReadable()
			})
		})
	}
}

func TestRollbackOfTheMapAloneIsDetected(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(pauseMigration)
		require.NoError(t, c.GetGateway().GetServices().Repair.CloseSharedExtents(t.Context(), 1)) // the copy gets every body
		swapDrives := copyDrives(c)
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(startRebalance).State)
		time.Sleep(time.Minute)
		swapDrives()
		require.Equal(t, control.SeverityCritical, c.WaitForProblem(fault.ControlRolledBack).Severity)
		// It would reuse the lost map's epoch and run ID.
		_, err := c.GetAgent().Execute(t.Context(), control.Request{ID: "second", Kind: control.KindDecommissionStart, Name: "pool-1"})
		require.ErrorContains(t, err, "rolled back")

		overrideControlGroup(c)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestNodeCheckFailsWhileTheControlGroupIsRolledBack(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{5, 3}, func(t *testing.T, c *nodetest.Cluster) {
		checkNode := func(name string) string {
			return c.GetGateway().SendS3Request(http.MethodPost, adminRoutePrefix+"check-nodes", []byte(`{"nodes":["`+name+`"]}`)).Body.String()
		}
		require.NoError(t, c.GetGateway().GetServices().Repair.CloseSharedExtents(t.Context(), 1)) // the copy gets every body
		swapDrives := copyDrives(c)
		c.CrashServers(c.Servers[5:]...) // set 2 misses the key, so only set 1 is ahead of the copy
		require.Equal(t, control.OperationApplied, c.ExecuteCommand(newKeyRequest("second")).State)
		time.Sleep(time.Minute)
		swapDrives()
		c.WaitForProblem(fault.ControlRolledBack)
		time.Sleep(time.Minute)
		for _, s := range c.Servers {
			assert.Regexp(t, `"safe":false.*rolled back`, checkNode(s.Name))
		}
		swapDrives()
		c.WaitUntilHealthy()
		time.Sleep(time.Minute)
		require.Contains(t, checkNode("node-8"), `"safe":true`)
	})
}

package control_test

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestStatusAdvisesWaitingAfterAColdStartWithAnEmptyDrive(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(3)
		c.WaitUntilHealthy()
		c.CrashServers(c.Servers...)
		c.Servers[0].Drives[1] = drivetest.NewFS()
		c.StartServers(c.Servers...)
		time.Sleep(5 * time.Second)
		require.Regexp(t, "^wait.*; if it lasts, bring back node-1",
			c.WaitForProblem(control.ProblemSetUnavailable).Remedy)
		require.Regexp(t, "^wait if the new drive", c.WaitForProblem(control.ProblemDriveFailed).Remedy)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestRefusedEvictionSaysThatUncheckedDrivesAreNotCounted(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		c.PutObjects(5, 1<<20)
		c.CrashServers(c.Servers...)
		for _, s := range c.Servers {
			s.Drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
				if strings.HasPrefix(name, format.ShardsDirectory+"/") {
					return syscall.EMFILE
				}
				return nil
			})
		}
		c.StartServers(c.Servers[:5]...)
		time.Sleep(time.Minute)
		eviction := control.Request{Kind: control.KindNodeEvict, Nodes: []string{c.Servers[5].Name}}
		require.Contains(t, c.ExecuteCommand(eviction).Message, "0 working drives that are confirmed as complete")
	})
}

func TestEmptyDriveIsNeverShownAsFailedBeforeItsAdoption(t *testing.T) {
	nodetest.RunWithCluster(t, []int{6}, func(t *testing.T, c *nodetest.Cluster) {
		c.WaitUntilHealthy()
		swapped, oldDrive := c.Servers[4], c.GetStatus().Drives[4]
		c.CrashServers(swapped)
		swapped.Drives[0] = drivetest.NewFS()
		c.StartServers(swapped)
		c.WaitUntil("the drive is adopted and rebuilt", func() bool {
			status := c.GetStatus()
			require.Len(t, status.Drives, 6)
			for _, drive := range status.Drives {
				require.NotEqual(t, control.HealthFailed, drive.State)
			}
			require.NotContains(t, strings.Join(status.Problems, "\n"), "failed drives")
			return status.Health == control.Healthy
		})
		replacement := control.Request{Kind: control.KindDriveReplace, Name: fmt.Sprint(oldDrive.ID)}
		require.Contains(t, c.ExecuteCommand(replacement).Message, "has already been replaced")
	})
}

func TestServerThatJoinsOnlyRetiredNodesLogsTheCause(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 3}, func(t *testing.T, c *nodetest.Cluster) {
		c.RequireApplied(startDecommission)
		c.RequireRunCompletes()
		c.JoinServers = c.Servers[:3]
		added := c.AddServers(1)[0]
		time.Sleep(15 * time.Second)
		c.CrashServers(c.JoinServers...)
		time.Sleep(15 * time.Second)
		c.CrashServers(added)
		require.Regexp(t, "no node of --join.*is retired or evicted", added.Log.String())
		require.Regexp(t, "no node of --join.*connection refused", added.Log.String())
	})
}

func TestSetWithRestoredSSDsIsCritical(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		copies := map[*nodetest.Server]*drivetest.FS{}
		for _, s := range c.Servers {
			copies[s] = s.SSD.CrashClone(nil)
		}
		c.PutObjects(5, 100)
		time.Sleep(time.Minute)
		c.CrashServers(c.Servers...)
		for s, restored := range copies {
			s.SSD = restored
		}
		c.StartServers(c.Servers...)
		time.Sleep(time.Minute)
		problem := c.WaitForProblem(control.ProblemSetUnavailable)
		require.Contains(t, problem.Remedy, "original SSDs")
		require.Equal(t, control.SeverityCritical, problem.Severity)
		require.Contains(t, problem.Impact, "Requests for the affected keys fail")
	})
}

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
)

func TestStatusAdvisesWaitingAfterAColdStartWithAnEmptyDrive(t *testing.T) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		c.driveCount = 2
		c.createCluster(3)
		c.waitUntilHealthy()
		c.crashServers(c.servers...)
		c.servers[0].drives[1] = drivetest.NewFS()
		c.startServers(c.servers...)
		time.Sleep(5 * time.Second)
		require.Regexp(t, "^wait.*; if it lasts, bring back node-1",
			c.waitForProblem(control.ProblemSetUnavailable).Remedy)
		require.Regexp(t, "^wait if the new drive", c.waitForProblem(control.ProblemDriveFailed).Remedy)
		c.waitUntilHealthy()
		c.requireObjectsReadable()
	})
}

func TestRefusedEvictionSaysThatUncheckedDrivesAreNotCounted(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		c.putObjects(5, 1<<20)
		c.crashServers(c.servers...)
		for _, s := range c.servers {
			s.drives[0].SetFaultHook(func(_ drivetest.Operation, name string) error {
				if strings.HasPrefix(name, format.ShardsDirectory+"/") {
					return syscall.EMFILE
				}
				return nil
			})
		}
		c.startServers(c.servers[:5]...)
		time.Sleep(time.Minute)
		eviction := control.Request{Kind: control.KindNodeEvict, Nodes: []string{c.servers[5].name}}
		require.Contains(t, c.executeCommand(eviction).Message, "0 working drives that are confirmed as complete")
	})
}

func TestEmptyDriveIsNeverShownAsFailedBeforeItsAdoption(t *testing.T) {
	runWithCluster(t, []int{6}, func(t *testing.T, c *testCluster) {
		c.waitUntilHealthy()
		swapped, oldDrive := c.servers[4], c.getStatus().Drives[4]
		c.crashServers(swapped)
		swapped.drives[0] = drivetest.NewFS()
		c.startServers(swapped)
		c.waitUntil("the drive is adopted and rebuilt", func() bool {
			status := c.getStatus()
			require.Len(t, status.Drives, 6)
			for _, drive := range status.Drives {
				require.NotEqual(t, control.HealthFailed, drive.State)
			}
			require.NotContains(t, strings.Join(status.Problems, "\n"), "failed drives")
			return status.Health == control.Healthy
		})
		replacement := control.Request{Kind: control.KindDriveReplace, Name: fmt.Sprint(oldDrive.ID)}
		require.Contains(t, c.executeCommand(replacement).Message, "has already been replaced")
	})
}

func TestServerThatJoinsOnlyRetiredNodesLogsTheCause(t *testing.T) {
	runWithCluster(t, []int{3, 3}, func(t *testing.T, c *testCluster) {
		c.requireApplied(startDecommission)
		c.requireRunCompletes()
		c.joinServers = c.servers[:3]
		added := c.addServers(1)[0]
		time.Sleep(15 * time.Second)
		c.crashServers(c.joinServers...)
		time.Sleep(15 * time.Second)
		c.crashServers(added)
		require.Regexp(t, "no node of --join.*is retired or evicted", added.log.String())
		require.Regexp(t, "no node of --join.*connection refused", added.log.String())
	})
}

func TestSetWithRestoredSSDsIsCritical(t *testing.T) {
	runWithSSDs(t, []int{3}, func(t *testing.T, c *testCluster) {
		copies := map[*server]*drivetest.FS{}
		for _, s := range c.servers {
			copies[s] = s.ssd.CrashClone(nil)
		}
		c.putObjects(5, 100)
		time.Sleep(time.Minute)
		c.crashServers(c.servers...)
		for s, restored := range copies {
			s.ssd = restored
		}
		c.startServers(c.servers...)
		time.Sleep(time.Minute)
		problem := c.waitForProblem(control.ProblemSetUnavailable)
		require.Contains(t, problem.Remedy, "original SSDs")
		require.Equal(t, control.SeverityCritical, problem.Severity)
		require.Contains(t, problem.Impact, "Requests for the affected keys fail")
	})
}

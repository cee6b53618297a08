package node_test

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

// unmountDrive hides the drive's identity behind a mount point that the server cannot write to.
func unmountDrive(filesystem *drivetest.FS) {
	filesystem.SetFaultHook(func(operation drivetest.Operation, name string) error {
		switch {
		case operation == drivetest.OperationOpen && name == "drive.id":
			return fs.ErrNotExist
		case strings.HasPrefix(name, "drive."):
			return syscall.EACCES
		}
		return nil
	})
}

func TestRemountedDriveReturnsWithoutARestart(t *testing.T) {
	for _, run := range []func(*testing.T, []int, func(*testing.T, *nodetest.Cluster)){nodetest.RunWithCluster, nodetest.RunWithSSDs} {
		for _, duration := range []time.Duration{0, time.Minute} {
			run(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
				c.WaitUntilHealthy()
				filesystem := c.Servers[1].Drives[0]
				unmountDrive(filesystem)
				c.WaitForProblem(control.ProblemDriveFailed)
				c.PutObjects(5, 300_000)
				time.Sleep(duration)
				filesystem.SetFaultHook(nil)
				c.WaitUntilHealthy()
				time.Sleep(time.Minute)
				c.CrashServers(c.Servers[0])
				c.RequireObjectsReadable()
				c.GetStatus()
				require.NoError(t, c.GetAgent().Sync(t.Context()))
			})
		}
	}
}

func TestDriveThatFailedWhileMountedStaysOutOfService(t *testing.T) {
	nodetest.RunWithSSDs(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		filesystem := c.Servers[1].Drives[0]
		filesystem.FailOperations(drivetest.OperationSync)
		c.PutObjects(5, 300_000)
		c.WaitForProblem(control.ProblemDriveFailed)
		filesystem.SetFaultHook(nil)
		time.Sleep(time.Minute)
		c.WaitForProblem(control.ProblemDriveFailed)
	})
}

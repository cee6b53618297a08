package node_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestNodeWithTwoCopiesOfADriveDoesNotStart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		s := c.Servers[0]
		c.CrashServers(s)
		err := c.StartServerWith(s, func(config *node.Config) {
			config.Drives = []node.DriveConfig{{Path: "/old", FS: s.Drives[0]}, {Path: "/new", FS: s.Drives[0].CrashClone(nil)}}
		})
		require.ErrorContains(t, err, "drives /old and /new have the same UUID")
		c.StartServers(s)
		c.WaitUntilHealthy()
	})
}

func TestCopyOfAWorkingDriveIsNoReplacement(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		s := c.Servers[0]
		c.CrashServers(s)
		clone := s.Drives[0].CrashClone(nil)
		clone.SetFaultHook(func(drivetest.Operation, string) error { return syscall.EIO })
		s.Drives = append(s.Drives, clone)
		c.StartServers(s)
		clone.SetFaultHook(nil)
		time.Sleep(time.Minute)
		c.CrashServers(s)
		require.Contains(t, s.Log.String(), "drives /d1 and /d2 have the same UUID")
		require.NotContains(t, s.Log.String(), "opened a replacement drive")
	})
}

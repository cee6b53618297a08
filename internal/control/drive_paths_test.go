package control_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestBothDrivesAreReplacedInTurnAfterMountPointsAreSwapped(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 2
		c.CreateCluster(3)
		c.WaitUntilHealthy()
		s := c.Servers[0]
		c.CrashServers(s)
		slices.Reverse(s.Drives)
		c.StartServers(s)
		c.WaitUntilHealthy()
		for index, path := range []string{"/d1", "/d2"} {
			time.Sleep(10 * time.Second)
			c.CrashServers(s)
			s.Drives[index] = drivetest.NewFS()
			c.StartServers(s)
			c.WaitUntil("the empty drive at "+path+" is rebuilt", func() bool {
				status := c.GetStatus()
				for _, drive := range status.Drives {
					if drive.State == control.HealthFailed {
						require.Equal(t, path, drive.Path)
					}
				}
				return status.Health == control.Healthy
			})
		}
		c.RequireObjectsReadable()
	})
}

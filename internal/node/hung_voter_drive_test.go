package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
)

func TestHungControlVoterLeavesTheOtherDrivesOfItsNodeUp(t *testing.T) {
	nodetest.RunWithNetwork(t, func(t *testing.T, c *nodetest.Cluster) {
		c.DriveCount = 3
		c.CreateCluster(3)
		c.WaitUntilHealthy()
		s := c.Servers[0]
		index := slices.IndexFunc(s.Drives, func(filesystem *drivetest.FS) bool { return len(filesystem.ListFiles("control")) > 1 })
		require.GreaterOrEqual(t, index, 0, "no drive has a control replica")
		thaw := freezeDrive(s.Drives[index])
		defer thaw()
		time.Sleep(3 * time.Minute)
		requireOnlyHungDrive(c, s, fmt.Sprint("/d", index+1))
		thaw()
		c.WaitUntilHealthy()
	})
}

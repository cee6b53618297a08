package control_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// restoreTargetWithControlVotes stops the cluster in a decommission, and mounts earlier copies of the target's drives.
func restoreTargetWithControlVotes(c *nodetest.Cluster) (swapDrives func()) {
	c.PutObjects(300, 5000)
	c.SetThrottle(10_000)
	c.RequireApplied(startDecommission)
	c.RemoveControlVotes(c.Servers[:3])
	swapDrives = clonePoolDrives(c.Servers[3:])
	time.Sleep(time.Minute)
	c.CrashServers(c.Servers...)
	swapDrives()
	return swapDrives
}

func TestRestoredTargetStopsIfOnlyTheSlowestWitnessVoterHasItsMark(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 5}, func(t *testing.T, c *nodetest.Cluster) {
		swapDrives := restoreTargetWithControlVotes(c)
		source, target := c.Servers[:3], c.Servers[3:]
		for _, s := range source[1:] {
			require.NoError(t, s.Drives[0].Remove("peers.mark"))
		}
		for _, s := range target {
			c.SetLinkConditions(source[0].Address, s.Address, rpctest.Conditions{Delay: 20 * time.Millisecond})
		}
		c.StartServers(c.Servers...)
		requireTargetWaitsForOriginals(c, target, swapDrives)
	})
}

func TestWitnessThatHasLostItsMarksConfirmsNothing(t *testing.T) {
	t.Parallel()
	for name, loseMarks := range map[string]func(*drivetest.FS){
		"removed": func(disk *drivetest.FS) { require.NoError(t, disk.Remove("peers.mark")) },
		"damaged": func(disk *drivetest.FS) { disk.FlipBit("peers.mark", 20) },
	} {
		t.Run(name, func(t *testing.T) {
			nodetest.RunWithCluster(t, []int{3, 5}, func(t *testing.T, c *nodetest.Cluster) {
				swapDrives := restoreTargetWithControlVotes(c)
				for _, s := range c.Servers[:3] {
					loseMarks(s.Drives[0])
				}
				for range 2 { // A restart must not turn the loss into "has never had a mark".
					c.StartServers(c.Servers...)
					time.Sleep(time.Minute)
					require.Equal(t, http.StatusServiceUnavailable, c.GetGateway().SendS3Request(http.MethodGet, "/"+nodetest.BucketName, nil).Code)
					c.CrashServers(c.Servers...)
				}
				swapDrives()
				c.StartServers(c.Servers...)
				time.Sleep(time.Minute)
				require.Contains(t, fmt.Sprint(c.GetStatus().ProblemDetails), "waiting for set 1 of pool-1 to confirm")
				resumeSet(c, 2)
				time.Sleep(20 * time.Second) // The witness takes new marks.
				c.CrashServers(c.Servers...)
				c.StartServers(c.Servers...)
				c.WaitUntilHealthy()
				c.RequireObjectsReadable()
			})
		})
	}
}

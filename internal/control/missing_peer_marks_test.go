package control_test

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/knownissue"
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

func TestKnownIssueWitnessWithoutMarksConfirmsARestoredPool(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3, 5}, func(t *testing.T, c *nodetest.Cluster) {
		restoreTargetWithControlVotes(c)
		for _, s := range c.Servers[:3] {
			require.NoError(t, s.Drives[0].Remove("peers.mark"))
		}
		c.StartServers(c.Servers...)
		time.Sleep(time.Minute)
		var violation error
		for path := range c.Objects {
			if c.GetGateway().SendS3Request(http.MethodHead, path, nil).Code == http.StatusNotFound {
				violation = errors.New("the restored pool answers 404 for an acknowledged version")
			}
		}
		knownissue.ExpectFailure(t, "bug-witness-without-marks.md", violation)
	})
}

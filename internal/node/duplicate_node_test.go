package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node/nodetest"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// addClone is copyServer after `node readdress`, which is a mistake while the original can run.
func addClone(c *nodetest.Cluster, original *nodetest.Server) *nodetest.Server {
	clone := copyServer(c, original)
	c.Readdress(clone, clone.Address)
	return clone
}

// copyServer returns a stopped server at another address, with a copy of the original's drive.
func copyServer(c *nodetest.Cluster, original *nodetest.Server) *nodetest.Server {
	clone := &nodetest.Server{Name: original.Name, Address: "clone:9001", Drives: []*drivetest.FS{original.Drives[0].CrashClone(nil)}}
	c.Servers = append(c.Servers, clone)
	return clone
}

func requireStopsAsDuplicate(c *nodetest.Cluster, s *nodetest.Server) {
	c.T.Helper()
	c.WaitUntil("the duplicate stops", func() bool { return len(s.Failed()) > 0 })
	require.ErrorIs(c.T, <-s.Failed(), control.ErrDuplicateNode)
	c.CrashServers(s)
}

func TestCloneOfARunningNodeDoesNotStart(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		original := c.Servers[2]
		clone := addClone(c, original)
		require.ErrorContains(t, c.StartServer(clone), "node node-3 is running at node-3:9001")

		c.CrashServers(original)
		c.StartServers(clone)
		c.WaitUntil("the map has the clone", func() bool { return c.GetStatus().Nodes[2].Address == clone.Address })
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestOriginalThatRestartsAfterItsCloneStops(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		original := c.Servers[2]
		c.CrashServers(original)
		clone := addClone(c, original)
		c.StartServers(clone)
		c.WaitUntil("the map has the clone", func() bool { return c.GetStatus().Nodes[2].Address == clone.Address })
		c.WaitUntilHealthy()
		c.PutObjects(5, 100)

		c.StartServers(original)
		requireStopsAsDuplicate(c, original)
		require.ErrorIs(t, c.StartServer(original), control.ErrDuplicateNode)
		require.Equal(t, clone.Address, c.GetStatus().Nodes[2].Address)
		require.Empty(t, clone.Failed())
		c.RequireObjectsReadable()
	})
}

func TestOriginalThatWasPausedWhileItsCloneStartedStops(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		original := c.Servers[2]
		c.Pause(original.Address)
		time.Sleep(time.Second)
		clone := addClone(c, original)
		c.StartServers(clone)
		c.WaitUntil("the map has the clone", func() bool { return c.GetStatus().Nodes[2].Address == clone.Address })
		c.Resume(original.Address)
		requireStopsAsDuplicate(c, original)
		c.WaitUntilHealthy()
		require.Empty(t, clone.Failed())
		c.RequireObjectsReadable()
	})
}

func TestAnotherServerAtTheFormerAddressIsNoDuplicate(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		first, second, third := c.Servers[0], c.Servers[1], c.Servers[2]
		c.CrashServers(c.Servers...)
		clone := addClone(c, third)
		third.Drives[0] = drivetest.NewFS()
		c.StartServers(third, clone)
		require.Zero(t, third.GetAgent().GetNodeID())
		c.CrashServers(third)

		firstAddress := first.Address
		c.Readdress(first, second.Address)
		c.Readdress(second, firstAddress)
		c.StartServers(first, second)
		c.WaitUntilHealthy()
		c.RequireObjectsReadable()
	})
}

func TestCloneThatCannotReachItsOriginalDoesNotVoteBesideIt(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		time.Sleep(10 * time.Second) // the preferred leader takes over
		voters := c.ListCatalogVoters()
		leader, follower, original := voters[0], voters[1], voters[2]
		c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
		clone := addClone(c, original)
		c.Partition([]string{original.Address}, []string{clone.Address})
		c.StartServers(clone)
		time.Sleep(25 * time.Millisecond) // The clone has polled the voters, but the map does not have its address yet.
		c.Partition([]string{leader.Address, original.Address}, []string{follower.Address, clone.Address})
		time.Sleep(time.Minute)
		require.False(t, leader.SendS3Request(http.MethodPut, "/archive/first", nil).Code == http.StatusOK &&
			follower.SendS3Request(http.MethodPut, "/archive/second", nil).Code == http.StatusOK,
			"both %s and %s have acknowledged a write with the vote of %s", leader.Name, follower.Name, original.Name)
	})
}

// requireOriginalOutlastsClone starts clone, and requires that it acknowledges no write, stops, and never changes the map.
func requireOriginalOutlastsClone(c *nodetest.Cluster, original, clone *nodetest.Server) {
	c.T.Helper()
	epoch := c.GetAgent().GetMap().Epoch
	c.StartServers(clone)
	require.NotEqual(c.T, http.StatusOK, clone.SendS3Request(http.MethodPut, "/archive/cloned", make([]byte, 300_000)).Code)
	requireStopsAsDuplicate(c, clone)
	c.PutObjects(3, 300_000)
	time.Sleep(2 * time.Minute)
	require.Empty(c.T, original.Failed())
	require.Equal(c.T, epoch, c.GetAgent().GetMap().Epoch)
	c.RequireObjectsReadable()
}

func TestCloneWithAnOutdatedAddressStops(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		original := c.Servers[2]
		c.CrashServers(original)
		clone := addClone(c, original)
		c.Readdress(original, "moved:9001")
		c.StartServers(original)
		c.WaitUntil("the map has the new address", func() bool { return c.GetStatus().Nodes[2].Address == original.Address })
		c.WaitUntilHealthy()
		requireOriginalOutlastsClone(c, original, clone)
	})
}

func TestCloneWithTheHostNameOfItsOriginalStops(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		original := c.Servers[2]
		clone := copyServer(c, original)
		clone.AdvertisedAddress = original.Address
		requireOriginalOutlastsClone(c, original, clone)
	})
}

func TestCloneStopsIfOnlyItsPeersReachTheOriginal(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(_ *testing.T, c *nodetest.Cluster) {
		original := c.Servers[2]
		clone := addClone(c, original)
		c.Partition([]string{original.Address}, []string{clone.Address})
		requireOriginalOutlastsClone(c, original, clone)
	})
}

// findCloneVotingTwice starts a clone that three of five voters reach, and moves one of the three to the original's side.
// The three have restarted since they last reached the original. It returns an error if both sides then acknowledge a write.
func findCloneVotingTwice(c *nodetest.Cluster, startClone func(clone, original *nodetest.Server)) error {
	time.Sleep(10 * time.Second) // the preferred leader takes over
	voters := c.ListCatalogVoters()
	informed, uninformed, original := voters[:3], voters[3], voters[4]
	clone := copyServer(c, original)
	c.SetConditions(rpctest.Conditions{Delay: 5 * time.Millisecond})
	c.Partition([]string{original.Address}, append(nodetest.ListAddresses(informed), clone.Address))
	c.Partition([]string{uninformed.Address}, []string{clone.Address})
	c.CrashServers(informed...)
	c.StartServers(informed...)
	time.Sleep(20 * time.Second)
	startClone(clone, original)
	time.Sleep(1600 * time.Millisecond) // An admitted clone has polled three voters, but the map does not have its address yet.
	c.Heal()
	c.Partition(nodetest.ListAddresses(voters[2:]), append(nodetest.ListAddresses(voters[:2]), clone.Address))
	c.Partition([]string{original.Address}, []string{informed[2].Address}) // which would refuse the original
	time.Sleep(time.Minute)
	if uninformed.SendS3Request(http.MethodPut, "/archive/first", nil).Code == http.StatusOK &&
		informed[0].SendS3Request(http.MethodPut, "/archive/second", nil).Code == http.StatusOK {
		return fmt.Errorf("both %s and %s have acknowledged a write with the vote of %s", uninformed.Name, informed[0].Name, original.Name)
	}
	return nil
}

func TestCloneAtAnotherAddressDoesNotStartBehindAPartition(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		require.NoError(t, findCloneVotingTwice(c, func(clone, _ *nodetest.Server) {
			err := c.StartServer(clone)
			require.ErrorIs(t, err, control.ErrAddressChanged)
			require.ErrorContains(t, err, "poolstore node readdress")
		}))
	})
}

func TestCloneWithTheHostNameOfItsOriginalDoesNotVoteBehindAPartition(t *testing.T) {
	nodetest.RunWithCluster(t, []int{5}, func(t *testing.T, c *nodetest.Cluster) {
		require.NoError(t, findCloneVotingTwice(c, func(clone, original *nodetest.Server) {
			clone.AdvertisedAddress = original.Address
			c.StartServers(clone)
			require.NotEqual(t, http.StatusOK, clone.SendS3Request(http.MethodPut, "/archive/cloned", make([]byte, 300_000)).Code)
		}))
	})
}

func TestFormerDrivesDoNotTakeTheAddressBackFromAStoppedNode(t *testing.T) {
	nodetest.RunWithCluster(t, []int{3}, func(t *testing.T, c *nodetest.Cluster) {
		former := c.Servers[2]
		moveTo := func(s *nodetest.Server, address string) {
			c.Readdress(s, address)
			c.StartServers(s)
			c.WaitUntil("the map has "+address, func() bool { return c.GetStatus().Nodes[2].Address == address })
			c.WaitUntilHealthy()
			time.Sleep(5 * time.Second)
			c.CrashServers(s)
		}
		c.CrashServers(former)
		moveTo(former, "first:9001")
		require.False(t, slices.ContainsFunc(former.Drives[0].ListFiles("."), func(name string) bool { return strings.Contains(name, "readdress") }))
		moveTo(copyServer(c, former), "second:9001")

		c.StartServers(former)
		c.WaitUntil("the former server stops", func() bool { return len(former.Failed()) > 0 })
		require.ErrorIs(t, <-former.Failed(), control.ErrAddressChanged)
		c.CrashServers(former)
		require.ErrorIs(t, c.StartServer(former), control.ErrAddressChanged)
		require.Equal(t, "second:9001", c.GetStatus().Nodes[2].Address)
	})
}

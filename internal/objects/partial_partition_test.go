package objects_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

func (c *testCluster) requireWritesAndReads() {
	for _, size := range []int{100, 1 << 20, 20 << 20} {
		key, body := fmt.Sprint("key-", size), bytes.Repeat([]byte{1}, size)
		c.putObject(key, body)
		require.True(c.t, bytes.Equal(body, c.readBody(c.getVersion(key, catalog.Selector{}), 0, int64(size))))
	}
}

// cutLinkToLeader returns once the gateway uses a relay.
func (c *testCluster) cutLinkToLeader() {
	c.Network.Partition([]string{c.Gateway.Transport.GetAddress()}, []string{c.WaitForLeader(1).Transport.GetAddress()})
	c.requireWritesAndReads()
}

func TestGatewayServesWithoutItsLinkToTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.requireWritesAndReads()
		c.cutLinkToLeader()
	})
}

func TestOwnerServesWithoutItsLeadersLinksToTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		expected := c.putObject("unmoved", nil)
		c.HandOff(catalogtest.GetAllSlots(), 2)
		var sourceAddresses []string
		for _, node := range catalog.GetVoters(c.View.GetMap(), 1) {
			sourceAddresses = append(sourceAddresses, c.Nodes[node].Transport.GetAddress())
		}
		c.Network.Partition([]string{c.WaitForLeader(2).Transport.GetAddress()}, sourceAddresses)
		require.Equal(t, expected.Sequence, c.getVersion("unmoved", catalog.Selector{}).Sequence)
		c.requireWritesAndReads()
	})
}

// waitForRelay returns once the gateway's random probes have found a relay to the leader of set 1.
func (c *testCluster) waitForRelay() {
	require.Eventually(c.t, func() bool {
		_, err := c.Put(c.t.Context(), newPutRequest("probe", nil))
		return err == nil
	}, 10*time.Minute, time.Second)
}

func TestReadLeaseReachesTheLeaderThroughARelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.cutLinkToLeader()
		c.mayDropExtent(0) // The leader asks the other voters for their leases only once in a term.
		extent, _ := c.startStalledRead()
		c.Network.Pause(c.Gateway.Transport.GetAddress())
		time.Sleep(time.Minute)
		require.False(t, c.mayDropExtent(extent))
	})
}

func TestAbandonedPutDoesNotCommitWhenItsRelayForwardsItLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestClusterAtFormat(t, clustermap.FormatVersion4)
		gateway, relay := c.Gateway.Transport.GetAddress(), rpctest.GetAddress(4)
		for node := range c.Nodes {
			c.Network.Block(gateway, rpctest.GetAddress(node))
		}
		c.Network.Unblock(gateway, relay)
		c.waitForRelay()
		c.Network.Pause(relay)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Put(ctx, newPutRequest("key", nil))
		require.ErrorIs(t, err, catalog.ErrOutcomeUnknown)
		c.Network.Unblock(gateway, rpctest.GetAddress(2))
		c.Network.Unblock(gateway, rpctest.GetAddress(3))
		time.Sleep(time.Minute)
		c.Network.Resume(relay)
		time.Sleep(time.Minute)
		_, err = c.GetVersion(t.Context(), &catalog.GetRequest{Target: newTarget("key")})
		require.ErrorIs(t, err, catalog.ErrNoSuchKey)
	})
}

func TestGatewayKeepsItsRelayIfFewNodesReachTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.putObject("key", nil)
		listAddresses := func(nodes ...clustermap.NodeID) (addresses []string) {
			for _, node := range nodes {
				require.NoError(t, c.Gateway.Transport.Ping(t.Context(), node))
				addresses = append(addresses, rpctest.GetAddress(node))
			}
			return addresses
		}
		c.Network.Partition(listAddresses(c.Gateway.ID, 4, 5), listAddresses(1, 2, 3))
		c.waitForRelay()
		for range 30 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, err := c.GetVersion(ctx, &catalog.GetRequest{Target: newTarget("key")})
			require.NoError(t, err)
			<-ctx.Done()
			cancel()
		}
	})
}

// The gateway cannot cancel the request, because it is cut off once it has sent it.
func TestDelayedPutDoesNotReplaceItsClientsLaterWrite(t *testing.T) {
	for _, path := range []string{"direct", "relayed"} {
		t.Run(path, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t)
				gateway, leader := c.Gateway.Transport.GetAddress(), c.WaitForLeader(1).Transport.GetAddress()
				sender := gateway
				if path == "relayed" {
					sender = rpctest.GetAddress(4)
					for node := range c.Nodes {
						c.Network.Block(gateway, rpctest.GetAddress(node))
					}
					c.Network.Unblock(gateway, sender)
				}
				c.waitForRelay()
				c.Network.Block(sender, leader)
				ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
				defer cancel()
				time.AfterFunc(100*time.Millisecond, func() { c.Network.Pause(gateway) })
				_, err := c.Put(ctx, newPutRequest("key", nil))
				require.ErrorIs(t, err, catalog.ErrOutcomeUnknown)
				later, err := c.Nodes[5].Client.PutVersion(t.Context(), &catalog.PutRequest{Target: newTarget("key")})
				require.NoError(t, err)
				time.Sleep(time.Second)
				c.Network.Resume(gateway)
				c.Network.Heal()
				time.Sleep(time.Minute)
				versions, err := c.ListHistory(t.Context(), newTarget("key"), record.Sequence{}, 2)
				require.NoError(t, err)
				require.Len(t, versions, 1)
				require.Equal(t, later.Sequence, versions[0].Sequence)
			})
		})
	}
}

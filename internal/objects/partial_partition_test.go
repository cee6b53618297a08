package objects_test

import (
	"bytes"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
)

func (c *testCluster) requireWritesAndReads() {
	for _, size := range []int{100, 1 << 20, 20 << 20} {
		key, body := fmt.Sprint("key-", size), bytes.Repeat([]byte{1}, size)
		c.putObject(key, body)
		require.True(c.t, bytes.Equal(body, c.readBody(c.getVersion(key, catalog.Selector{}), 0, int64(size))))
	}
}

func TestGatewayServesWithoutItsLinkToTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t)
		c.requireWritesAndReads()
		c.Network.Partition([]string{c.Gateway.Transport.GetAddress()}, []string{c.WaitForLeader(1).Transport.GetAddress()})
		c.requireWritesAndReads()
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

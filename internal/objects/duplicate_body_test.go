package objects_test

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/format"
)

// removeShards deletes the files of a version's extent, and restarts the nodes that may have them open.
func (c *testCluster) removeShards(version *catalog.Version) {
	for _, member := range c.View.GetMap().GetSet(version.BodySet).Members {
		disk := c.CrashNode(member.Node)
		require.NoError(c.t, disk.Remove(format.GetShardPath(version.Location[0].Extent)))
		c.addWalker(c.StartNode(member.Node, disk))
	}
	c.WaitForLeader(version.BodySet)
}

// An override brings back the records of a source whose bodies were freed after their move. A stop makes them the owner's.
func TestReadUsesTheSourcesBodyIfTheOwnersIsMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, body := newTestCluster(t), generateBody(1, 9<<20) // in an extent of its own
		c.putObject("key", body)
		original := c.getVersion("key", catalog.Selector{})
		c.HandOff(catalog.GetAllSlots(), 2)
		c.putObject("copy", body)
		moved := c.getVersion("copy", catalog.Selector{})
		fence := catalog.Fence{
			Source: clustermap.Source{Set: 1, SealEpoch: c.View.GetMap().Epoch}, Target: 2,
			Slots: clustermap.SlotRange{First: original.Slot, Last: original.Slot},
		}
		entry := catalog.WalkEntry{Key: original.AppendKey(nil), Value: original.Encode().WithLocation(moved.Location)}
		_, err := c.Gateway.Client.Import(t.Context(), fence, []catalog.WalkEntry{entry})
		require.NoError(t, err)
		c.HandOff(catalog.GetAllSlots(), 1)

		c.removeShards(original)
		require.True(t, bytes.Equal(body, c.readBody(c.getVersion("key", catalog.Selector{}), 0, original.Size)))

		c.removeShards(moved)
		reader, err := c.OpenBody(t.Context(), original, 0, original.Size)
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, reader)
		require.Error(t, err)
		require.NoError(t, reader.Close())
	})
}

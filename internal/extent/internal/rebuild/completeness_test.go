package rebuild_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
)

// Each of these tests leaves a shard file that has its full size and invalid frames.

// interruptRebuild empties the drive of member 0, and calls interrupt after the first window of its rebuild.
func interruptRebuild(c *extenttest.Cluster, bodyBytes int, interrupt func()) {
	_, err := c.StreamBody(bodyBytes, nil)
	require.NoError(c.Test, err)
	c.RestartMember(0, drivetest.NewFS())
	extenttest.AwaitReconnection()
	isInterrupted := false
	_, err = c.Maintainer.RepairExtent(
		c.Test.Context(),
		c.Registry.ListExtents()[0],
		rebuild.RepairEnds,
		func(context.Context, int64) error {
			if !isInterrupted {
				isInterrupted = true
				interrupt()
				extenttest.AwaitReconnection()
			}
			return nil
		},
	)
	require.ErrorIs(c.Test, err, base.ErrUnavailable)
}

func requireCompleteAfterRepair(c *extenttest.Cluster) {
	c.Test.Helper()
	c.RequireRepair(rebuild.RepairEnds)
	require.Zero(c.Test, c.RequireRepair(rebuild.RepairAll), "a successful repair left invalid frames")
}

func TestDriveReplacedDuringItsRebuildIsRebuiltFromTheStart(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(_ *testing.T, c *extenttest.Cluster) {
		interruptRebuild(c, 10<<20, func() { c.RestartMember(0, drivetest.NewFS()) })
		requireCompleteAfterRepair(c)
	})
}

func TestPowerLossDuringARebuildLeavesNoUndetectedHole(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			extenttest.RunCluster(t, 4, 2, func(_ *testing.T, c *extenttest.Cluster) {
				interruptRebuild(c, 9<<20, func() { c.CutPower(0, rand.New(rand.NewPCG(seed, 0))) })
				requireCompleteAfterRepair(c)
			})
		})
	}
}

func TestStripesThatWereUnrecoverableAreRebuiltByALaterRepair(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		location := storeBodyWithUnrecoverableStripe(c)
		require.True(
			t,
			c.Drives[2].FlipBit(format.GetShardPath(location[0].Extent), 0),
		) // The read error was transient.
		requireCompleteAfterRepair(c)
	})
}

func TestRebuiltShardThatWasNeverSyncedIsSyncedByTheNextRepair(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		_, err := c.StreamBody(1<<20, nil)
		require.NoError(t, err)
		c.RestartMember(0, drivetest.NewFS())
		c.FailShardOperations(0, drivetest.OperationSync)
		_, err = c.RepairExtents(rebuild.RepairEnds)
		require.ErrorIs(t, err, base.ErrNoSpace)
		c.Drives[0].SetFaultHook(nil)
		requireCompleteAfterRepair(c)
		c.RequireFullProtection()
	})
}

func TestDamageIsRememberedAfterAFailedRepairAndARestart(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		location, err := c.StreamBody(1<<20, nil)
		require.NoError(t, err)
		member := int(c.Registry.ListExtents()[0].Layout.Members[0])
		require.True(t, c.Drives[member].FlipBit(format.GetShardPath(location[0].Extent), 0))
		c.RequireBodies(c.Reader)
		c.FailShardOperations(member, drivetest.OperationWrite)
		_, err = c.RepairExtents(rebuild.RepairAll)
		require.ErrorIs(t, err, base.ErrNoSpace)
		c.CutPower(member, nil)
		extenttest.AwaitReconnection()
		requireCompleteAfterRepair(c)
	})
}

func TestInventoryIgnoresAppendsThatWereNotSynced(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		set, err := c.Writer.Sets.FindSet(extenttest.SetID)
		require.NoError(t, err)
		extent, err := set.OpenExtent(t.Context(), extenttest.AllSlots, members.ExtentOptions{})
		require.NoError(t, err)
		stripeBytes := extent.GetStripeBytes()
		for index, flags := range []protocol.WriteFlags{protocol.WriteSync, 0} {
			stripe := stripeio.NewChunk(extent, int64(index)*stripeBytes, stripeBytes)
			stripe.AppendData(c.GenerateData(int(stripeBytes)))
			require.NoError(t, stripeio.WriteChunk(t.Context(), extent, stripe, flags))
		}
		require.Empty(t, c.FindIncompleteMembers(base.Descriptor{ID: extent.ID, Layout: extent.Layout, Length: stripeBytes}))
		require.Len(
			t,
			c.FindIncompleteMembers(base.Descriptor{ID: extent.ID, Layout: extent.Layout, Length: 2 * stripeBytes}),
			6,
		)
	})
}

// The writer's last append reaches one drive late, after repair has written a shorter last stripe to the others.
func TestInventoryFindsAStaleLastStripe(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		set, err := c.Writer.Sets.FindSet(extenttest.SetID)
		require.NoError(t, err)
		extent, err := set.OpenExtent(t.Context(), extenttest.AllSlots, members.ExtentOptions{})
		require.NoError(t, err)
		data := c.GenerateData(60_000)
		_, _, err = stripeio.NewTailReplicator(
			set,
		).ReplicateBatch(t.Context(), staging.AppendCopy(nil, extent.ID, staging.Fragment{Data: data[:50_000]}))
		require.NoError(t, err)
		c.CommitBody(data[:50_000], record.Location{{Extent: extent.ID, Length: 50_000}})
		descriptor := c.Registry.ListExtents()[0]
		late := descriptor.Layout.Members[4]
		c.Block(extenttest.GetAddress(len(c.Drives)+1), extenttest.GetAddress(int(late)))
		_, err = c.RepairExtents(rebuild.RepairEnds)
		require.ErrorIs(t, err, base.ErrUnavailable)

		stripe := stripeio.NewChunk(extent, 0, 60_000)
		stripe.AppendData(data)
		require.NoError(t, stripe.Encode())
		request := protocol.WriteRequest{
			Extent: descriptor.ID,
			Length: stripe.Length,
			Flags:  protocol.WriteSync | protocol.WriteFinal,
		}
		_, err = set.CallMember(t.Context(), late, 0, protocol.MethodWrite, stripe.GetFrames(4), request.EncodeSuffix())
		require.NoError(t, err)
		c.Heal() // This may still deliver the repair's fence.
		c.Crash(c.GetWriterAddress())
		extenttest.AwaitReconnection()

		require.Equal(t, []int{int(late)}, c.FindIncompleteMembers(descriptor))
		requireCompleteAfterRepair(c)
		require.Empty(t, c.FindIncompleteMembers(descriptor))
		c.RequireFullProtection()
	})
}

func TestListingRemovesTheTableOfAnEmptyDirectory(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		location, err := c.StreamBody(1<<20, nil)
		require.NoError(t, err)
		c.Registry.DropExtent(location[0].Extent)
		c.Maintainer.DeleteShards(t.Context(), []record.ExtentID{location[0].Extent}, false)
		_, err = c.Maintainer.ListShards(t.Context(), 0, 1, 2*format.ExtentsPerDirectory)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		for _, directory := range []string{format.ShardsDirectory, format.SyncedDirectory} {
			names, err := c.Drives[0].List(directory)
			require.NoError(t, err)
			require.Empty(t, names)
		}

		c.Bodies = nil
		_, err = c.StreamBody(1<<20, nil)
		require.NoError(t, err)
		require.Empty(t, c.FindIncompleteMembers(c.Registry.ListExtents()[0]))
		c.RequireFullProtection()
	})
}

// The parity of a writer's longer last stripe decodes the referenced bytes only together with the frames past them.
func TestScrubChecksALastStripeThatExceedsTheClosedLength(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		set, err := c.Writer.Sets.FindSet(extenttest.SetID)
		require.NoError(t, err)
		extent, err := set.OpenExtent(t.Context(), extenttest.AllSlots, members.ExtentOptions{})
		require.NoError(t, err)
		data, stripe := c.GenerateData(int(extent.GetStripeBytes())), stripeio.NewChunk(extent, 0, extent.GetStripeBytes())
		stripe.AppendData(data)
		require.NoError(t, stripeio.WriteChunk(t.Context(), extent, stripe, protocol.WriteSync))
		c.CommitBody(data[:1000], record.Location{{Extent: extent.ID, Length: 1000}})
		requireCompleteAfterRepair(c)

		require.True(t, c.Drives[extent.Members[3]].FlipBit(format.GetShardPath(extent.ID), 100))
		shardErrors, err := c.Maintainer.ScrubExtent(t.Context(), c.Registry.ListExtents()[0], extenttest.SkipPause)
		require.NoError(t, err)
		require.ErrorIs(t, shardErrors[3], base.ErrVerificationFailed)
		require.EqualValues(t, format.FrameBytes, c.RequireRepair(rebuild.RepairAll))
	})
}

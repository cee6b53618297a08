package extent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
)

// Each of these tests leaves a shard file that has its full size and invalid frames.

// interruptRebuild empties the drive of member 0, and calls interrupt after the first window of its rebuild.
func interruptRebuild(c *testCluster, bodyBytes int, interrupt func()) {
	_, err := c.streamBody(bodyBytes, nil)
	require.NoError(c.test, err)
	c.restartMember(0, drivetest.NewFS())
	awaitReconnection()
	isInterrupted := false
	_, err = c.maintainer.RepairExtent(
		c.test.Context(),
		c.registry.listExtents()[0],
		RepairEnds,
		func(context.Context, int64) error {
			if !isInterrupted {
				isInterrupted = true
				interrupt()
				awaitReconnection()
			}
			return nil
		},
	)
	require.ErrorIs(c.test, err, ErrUnavailable)
}

func requireCompleteAfterRepair(c *testCluster) {
	c.test.Helper()
	c.requireRepair(RepairEnds)
	require.Zero(c.test, c.requireRepair(RepairAll), "a successful repair left invalid frames")
}

func TestDriveReplacedDuringItsRebuildIsRebuiltFromTheStart(t *testing.T) {
	runCluster(t, 4, 2, func(_ *testing.T, c *testCluster) {
		interruptRebuild(c, 10<<20, func() { c.restartMember(0, drivetest.NewFS()) })
		requireCompleteAfterRepair(c)
	})
}

func TestPowerLossDuringARebuildLeavesNoUndetectedHole(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runCluster(t, 4, 2, func(_ *testing.T, c *testCluster) {
				interruptRebuild(c, 9<<20, func() { c.cutPower(0, rand.New(rand.NewPCG(seed, 0))) })
				requireCompleteAfterRepair(c)
			})
		})
	}
}

func TestStripesThatWereUnrecoverableAreRebuiltByALaterRepair(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location := storeBodyWithUnrecoverableStripe(c)
		require.True(
			t,
			c.drives[2].FlipBit(format.GetShardPath(location[0].Extent), 0),
		) // The read error was transient.
		requireCompleteAfterRepair(c)
	})
}

func TestRebuiltShardThatWasNeverSyncedIsSyncedByTheNextRepair(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		_, err := c.streamBody(1<<20, nil)
		require.NoError(t, err)
		c.restartMember(0, drivetest.NewFS())
		c.failShardOperations(0, drivetest.OperationSync)
		_, err = c.repairExtents(RepairEnds)
		require.ErrorIs(t, err, ErrNoSpace)
		c.drives[0].SetFaultHook(nil)
		requireCompleteAfterRepair(c)
		c.requireFullProtection()
	})
}

func TestDamageIsRememberedAfterAFailedRepairAndARestart(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location, err := c.streamBody(1<<20, nil)
		require.NoError(t, err)
		member := int(c.registry.listExtents()[0].Layout.Members[0])
		require.True(t, c.drives[member].FlipBit(format.GetShardPath(location[0].Extent), 0))
		c.requireBodies(c.reader)
		c.failShardOperations(member, drivetest.OperationWrite)
		_, err = c.repairExtents(RepairAll)
		require.ErrorIs(t, err, ErrNoSpace)
		c.cutPower(member, nil)
		awaitReconnection()
		requireCompleteAfterRepair(c)
	})
}

func TestInventoryIgnoresAppendsThatWereNotSynced(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		set, err := c.writer.sets.findSet(testSet)
		require.NoError(t, err)
		extent, err := set.openExtent(t.Context(), allSlots, extentOptions{})
		require.NoError(t, err)
		stripeBytes := extent.GetStripeBytes()
		for index, flags := range []protocol.WriteFlags{protocol.WriteSync, 0} {
			stripe := newChunk(extent, int64(index)*stripeBytes, stripeBytes)
			stripe.appendData(c.generateData(int(stripeBytes)))
			require.NoError(t, writeChunk(t.Context(), extent, stripe, flags))
		}
		require.Empty(t, c.findIncompleteMembers(Descriptor{ID: extent.id, Layout: extent.Layout, Length: stripeBytes}))
		require.Len(
			t,
			c.findIncompleteMembers(Descriptor{ID: extent.id, Layout: extent.Layout, Length: 2 * stripeBytes}),
			6,
		)
	})
}

// The writer's last append reaches one drive late, after repair has written a shorter last stripe to the others.
func TestInventoryFindsAStaleLastStripe(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		set, err := c.writer.sets.findSet(testSet)
		require.NoError(t, err)
		extent, err := set.openExtent(t.Context(), allSlots, extentOptions{})
		require.NoError(t, err)
		data := c.generateData(60_000)
		_, _, err = newTailReplicator(
			set,
		).replicateBatch(t.Context(), staging.AppendCopy(nil, extent.id, staging.Fragment{Data: data[:50_000]}))
		require.NoError(t, err)
		c.commitBody(data[:50_000], record.Location{{Extent: extent.id, Length: 50_000}})
		descriptor := c.registry.listExtents()[0]
		late := descriptor.Layout.Members[4]
		c.Block(getAddress(len(c.drives)+1), getAddress(int(late)))
		_, err = c.repairExtents(RepairEnds)
		require.ErrorIs(t, err, ErrUnavailable)

		stripe := newChunk(extent, 0, 60_000)
		stripe.appendData(data)
		require.NoError(t, stripe.encode())
		request := protocol.WriteRequest{
			Extent: descriptor.ID,
			Length: stripe.length,
			Flags:  protocol.WriteSync | protocol.WriteFinal,
		}
		_, err = set.callMember(t.Context(), late, 0, protocol.MethodWrite, stripe.getFrames(4), request.EncodeSuffix())
		require.NoError(t, err)
		c.Heal() // This may still deliver the repair's fence.
		c.Crash(c.getWriterAddress())
		awaitReconnection()

		require.Equal(t, []int{int(late)}, c.findIncompleteMembers(descriptor))
		requireCompleteAfterRepair(c)
		require.Empty(t, c.findIncompleteMembers(descriptor))
		c.requireFullProtection()
	})
}

func TestListingRemovesTheTableOfAnEmptyDirectory(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location, err := c.streamBody(1<<20, nil)
		require.NoError(t, err)
		c.registry.dropExtent(location[0].Extent)
		c.maintainer.DeleteShards(t.Context(), []record.ExtentID{location[0].Extent}, false)
		_, err = c.maintainer.ListShards(t.Context(), 0, 1, 2*format.ExtentsPerDirectory)
		require.NoError(t, err)
		time.Sleep(10 * time.Second)
		for _, directory := range []string{format.ShardsDirectory, format.SyncedDirectory} {
			names, err := c.drives[0].List(directory)
			require.NoError(t, err)
			require.Empty(t, names)
		}

		c.bodies = nil
		_, err = c.streamBody(1<<20, nil)
		require.NoError(t, err)
		require.Empty(t, c.findIncompleteMembers(c.registry.listExtents()[0]))
		c.requireFullProtection()
	})
}

// The parity of a writer's longer last stripe decodes the referenced bytes only together with the frames past them.
func TestScrubChecksALastStripeThatExceedsTheClosedLength(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		set, err := c.writer.sets.findSet(testSet)
		require.NoError(t, err)
		extent, err := set.openExtent(t.Context(), allSlots, extentOptions{})
		require.NoError(t, err)
		data, stripe := c.generateData(int(extent.GetStripeBytes())), newChunk(extent, 0, extent.GetStripeBytes())
		stripe.appendData(data)
		require.NoError(t, writeChunk(t.Context(), extent, stripe, protocol.WriteSync))
		c.commitBody(data[:1000], record.Location{{Extent: extent.id, Length: 1000}})
		requireCompleteAfterRepair(c)

		require.True(t, c.drives[extent.Members[3]].FlipBit(format.GetShardPath(extent.id), 100))
		shardErrors, err := c.maintainer.ScrubExtent(t.Context(), c.registry.listExtents()[0], skipPause)
		require.NoError(t, err)
		require.ErrorIs(t, shardErrors[3], ErrVerificationFailed)
		require.EqualValues(t, format.FrameBytes, c.requireRepair(RepairAll))
	})
}

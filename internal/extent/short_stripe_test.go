package extent

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

// stageBodies leaves count bodies of one extent in the journals alone.
func stageBodies(c *testCluster, count, size int) {
	for range count {
		require.NoError(c.test, c.packBody(0, size))
	}
	c.Crash(c.getWriterAddress())
	require.Len(c.test, c.registry.listExtents(), 1)
}

// repairPrefix repairs the only extent as a catalog does that knows its first bodyCount bodies.
func repairPrefix(c *testCluster, bodyCount int, keepsExcess bool) error {
	task := RepairTask{Extent: c.registry.listExtents()[0], KeepsExcess: keepsExcess}
	task.Extent.Closed, task.Extent.Length = true, c.bodies[bodyCount-1].location[0].End()
	_, errs := c.maintainer.RepairExtents(c.test.Context(), []RepairTask{task}, skipRepairPause)
	return errs[0]
}

func TestPaddingOfAShortStripeIsNeverReadAsData(t *testing.T) {
	for _, size := range []int{100, 2000, 60_000} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
				stageBodies(c, 24, size)
				c.startMemberPackers() // They answer the lookups of the open extent's tail.
				var originals []*drivetest.FS
				for _, ssd := range c.ssds {
					originals = append(originals, ssd.CrashClone(nil))
				}
				require.NoError(t, repairPrefix(c, 21, false))
				awaitReconnection()
				excess := c.bodies[21]
				_, err := c.reader.ReadBody(t.Context(), testSet, excess.location.Slice(0, 1))
				require.ErrorIs(t, err, ErrUnrecoverable)

				c.ssds = originals
				for member := range c.drives {
					c.cutPower(member, nil)
				}
				c.startMemberPackers()
				awaitReconnection()
				c.requireBodies(c.reader)
				c.requireRepair(RepairEnds)
				c.requireBodiesWithout(0)
			})
		})
	}
}

func TestRepairThatKeepsExcessReleasesNoPieceOfIt(t *testing.T) {
	for _, size := range []int{2000, 60_000, 700_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
				stageBodies(c, 14, size)
				for range 2 {
					require.NoError(t, repairPrefix(c, 10, true))
					awaitReconnection()
					c.requireBodies(c.reader)
				}
				require.NoError(t, repairPrefix(c, 14, true))
				require.Zero(t, sumFileBytes(t, c.ssds, stagingName))
				c.requireBodiesWithout(0)
			})
		})
	}
}

// writeExtent stores data in an extent of its own.
func writeExtent(c *testCluster, data []byte) record.Location {
	c.startMemberPackers()
	writer := c.writer.NewWriter(c.test.Context(), testSet, allSlots, int64(len(data)))
	defer writer.Close()
	_, err := writer.Write(data)
	require.NoError(c.test, err)
	location, err := writer.Finish()
	require.NoError(c.test, err)
	return location
}

func TestPaddingBeforeStaleFramesIsNeverReadAsData(t *testing.T) {
	t.Run("first frame", func(t *testing.T) { requirePaddingIsNotRead(t, 1000, 1000) })
	t.Run("inner frame", func(t *testing.T) { requirePaddingIsNotRead(t, format.PayloadBytes+1000, 0) })
}

// requirePaddingIsNotRead reads three frames from start, after a repair has cut the stripe at closedLength.
func requirePaddingIsNotRead(t *testing.T, closedLength, start int64) {
	runCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		data := c.generateData(60_000)
		location := writeExtent(c, data)
		// A repair that encodes the stripe from the journals overwrites only the frames of the short version.
		c.maintainer.WriteFirstShard(t, c.registry.listExtents()[0], data[:closedLength])
		c.requireSlice(storedBody{data, location}, int(start), 3*format.PayloadBytes)
	})
}

func TestRepairThatKeepsExcessStopsIfItCannotReadTheLastStripe(t *testing.T) {
	runStagedCluster(t, 2, 1, func(t *testing.T, c *testCluster) {
		for range 6 {
			require.NoError(t, c.packBody(0, 60_000))
		}
		var journals []*drivetest.FS
		for _, ssd := range c.ssds {
			journals = append(journals, ssd.CrashClone(nil))
		}
		require.NoError(t, c.packBody(0, 60_000)) // Only the stripe will have this body.
		awaitStagedIdleClose()
		c.ssds = journals
		for member := range c.drives {
			c.cutPower(member, nil)
		}
		awaitReconnection()

		var isFailing atomic.Bool
		isFailing.Store(true)
		members := c.registry.listExtents()[0].Layout.Members
		for _, member := range members[1:] {
			c.drives[member].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if isFailing.Load() && operation == drivetest.OperationRead && strings.HasPrefix(name, format.ShardsDirectory) {
					return syscall.ENOMEM
				}
				return nil
			})
		}
		require.Error(t, repairPrefix(c, 2, true))
		isFailing.Store(false)
		awaitReconnection()
		c.requireBodiesWithout(int(members[1]))
	})
}

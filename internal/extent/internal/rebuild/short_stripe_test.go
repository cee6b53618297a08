package rebuild_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/record"
)

// stageBodies leaves count bodies of one extent in the journals alone.
func stageBodies(c *extenttest.Cluster, count, size int) {
	for range count {
		require.NoError(c.Test, c.PackBody(0, size))
	}
	c.Crash(c.GetWriterAddress())
	require.Len(c.Test, c.Registry.ListExtents(), 1)
}

// repairPrefix repairs the only extent as a catalog does that knows its first bodyCount bodies.
func repairPrefix(c *extenttest.Cluster, bodyCount int, keepsExcess bool) error {
	task := rebuild.RepairTask{Extent: c.Registry.ListExtents()[0], KeepsExcess: keepsExcess}
	task.Extent.Closed, task.Extent.Length = true, c.Bodies[bodyCount-1].Location[0].End()
	_, errs := c.Maintainer.RepairExtents(c.Test.Context(), []rebuild.RepairTask{task}, extenttest.SkipRepairPause)
	return errs[0]
}

func TestPaddingOfAShortStripeIsNeverReadAsData(t *testing.T) {
	for _, size := range []int{100, 2000, 60_000} {
		t.Run(fmt.Sprint(size, " bytes"), func(t *testing.T) {
			extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
				stageBodies(c, 24, size)
				c.StartMemberPackers() // They answer the lookups of the open extent's tail.
				var originals []*drivetest.FS
				for _, ssd := range c.Ssds {
					originals = append(originals, ssd.CrashClone(nil))
				}
				require.NoError(t, repairPrefix(c, 21, false))
				extenttest.AwaitReconnection()
				excess := c.Bodies[21]
				_, err := c.Reader.ReadBody(t.Context(), extenttest.SetID, excess.Location.Slice(0, 1))
				require.ErrorIs(t, err, base.ErrUnrecoverable)

				c.Ssds = originals
				for member := range c.Drives {
					c.CutPower(member, nil)
				}
				c.StartMemberPackers()
				extenttest.AwaitReconnection()
				c.RequireBodies(c.Reader)
				c.RequireRepair(rebuild.RepairEnds)
				c.RequireBodiesWithout(0)
			})
		})
	}
}

func TestRepairThatKeepsExcessReleasesNoPieceOfIt(t *testing.T) {
	for _, size := range []int{2000, 60_000, 700_000} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
				stageBodies(c, 14, size)
				for range 2 {
					require.NoError(t, repairPrefix(c, 10, true))
					extenttest.AwaitReconnection()
					c.RequireBodies(c.Reader)
				}
				require.NoError(t, repairPrefix(c, 14, true))
				require.Zero(t, extenttest.SumFileBytes(t, c.Ssds, extenttest.StagingName))
				c.RequireBodiesWithout(0)
			})
		})
	}
}

// writeExtent stores data in an extent of its own.
func writeExtent(c *extenttest.Cluster, data []byte) record.Location {
	c.StartMemberPackers()
	writer := c.Writer.NewWriter(c.Test.Context(), extenttest.SetID, extenttest.AllSlots, int64(len(data)))
	defer writer.Close()
	_, err := writer.Write(data)
	require.NoError(c.Test, err)
	location, err := writer.Finish()
	require.NoError(c.Test, err)
	return location
}

func TestPaddingBeforeStaleFramesIsNeverReadAsData(t *testing.T) {
	t.Run("first frame", func(t *testing.T) { requirePaddingIsNotRead(t, 1000, 1000) })
	t.Run("inner frame", func(t *testing.T) { requirePaddingIsNotRead(t, format.PayloadBytes+1000, 0) })
}

// requirePaddingIsNotRead reads three frames from start, after a repair has cut the stripe at closedLength.
func requirePaddingIsNotRead(t *testing.T, closedLength, start int64) {
	extenttest.RunCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		data := c.GenerateData(60_000)
		location := writeExtent(c, data)
		// A repair that encodes the stripe from the journals overwrites only the frames of the short version.
		c.Maintainer.WriteFirstShard(t, c.Registry.ListExtents()[0], data[:closedLength])
		c.RequireSlice(extenttest.StoredBody{Data: data, Location: location}, int(start), 3*format.PayloadBytes)
	})
}

func TestRepairThatKeepsExcessStopsIfItCannotReadTheLastStripe(t *testing.T) {
	extenttest.RunStagedCluster(t, 2, 1, func(t *testing.T, c *extenttest.Cluster) {
		for range 6 {
			require.NoError(t, c.PackBody(0, 60_000))
		}
		var journals []*drivetest.FS
		for _, ssd := range c.Ssds {
			journals = append(journals, ssd.CrashClone(nil))
		}
		require.NoError(t, c.PackBody(0, 60_000)) // Only the stripe will have this body.
		extenttest.AwaitStagedIdleClose()
		c.Ssds = journals
		for member := range c.Drives {
			c.CutPower(member, nil)
		}
		extenttest.AwaitReconnection()

		var isFailing atomic.Bool
		isFailing.Store(true)
		members := c.Registry.ListExtents()[0].Layout.Members
		for _, member := range members[1:] {
			c.Drives[member].SetFaultHook(func(operation drivetest.Operation, name string) error {
				if isFailing.Load() && operation == drivetest.OperationRead && strings.HasPrefix(name, format.ShardsDirectory) {
					return syscall.ENOMEM
				}
				return nil
			})
		}
		require.Error(t, repairPrefix(c, 2, true))
		isFailing.Store(false)
		extenttest.AwaitReconnection()
		c.RequireBodiesWithout(int(members[1]))
	})
}

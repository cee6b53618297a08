package reader_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/record"
)

func TestReadCostsAtMostTwoDiskReadsAndKForALostCell(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunCluster(t, 12, 4, func(t *testing.T, c *extenttest.Cluster) {
		const size, length = 45 << 20, 1_000_000
		body := c.WriteBulk(size)
		require.InEpsilon(t, size*4/3, c.SumFileBytes(format.ShardsDirectory), 0.005, "the last stripe is nearly full")
		readCount, random := c.CountShardReads(extenttest.GetZeroLatency), rand.New(rand.NewPCG(1, 1))
		for range 50 {
			readCount.Store(0)
			c.RequireSlice(body, random.IntN(size-length), length)
			require.LessOrEqual(t, readCount.Load(), int64(2))
		}

		c.Crash(extenttest.GetAddress(int(c.Registry.ListExtents()[0].Layout.Members[0])))
		readCount.Store(0)
		c.RequireSlice(body, 0, length)
		require.EqualValues(t, 12, readCount.Load())
	})
}

func TestReadErrorsNameTheirCause(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		location, err := c.StreamBody(1<<20, nil)
		require.NoError(t, err)
		id, members := location[0].Extent, c.Registry.ListExtents()[0].Layout.Members
		ranges, dst := []record.Range{
			{Extent: id, Length: 10},
			{Extent: id, Offset: 500_000, Length: 10},
		}, make(
			[]byte,
			20,
		)

		for _, member := range members[:3] {
			require.True(t, c.Drives[member].FlipBit(format.GetShardPath(id), 5))
		}
		errs := c.Reader.ReadRanges(t.Context(), extenttest.SetID, ranges, dst)
		require.ErrorIs(t, errs[0], base.ErrUnrecoverable)
		require.NoError(t, errs[1])
		require.Equal(t, c.Bodies[0].Data[500_000:500_010], dst[10:])

		c.Pause(extenttest.GetAddress(int(members[0])))
		require.ErrorIs(t, c.Reader.ReadRanges(t.Context(), extenttest.SetID, ranges, dst)[0], base.ErrUnavailable)

		c.Registry.DropExtent(id)
		c.Maintainer.DeleteShards(t.Context(), []record.ExtentID{id}, true)
		_, err = c.Reader.ReadBody(t.Context(), extenttest.SetID, location)
		require.ErrorIs(t, err, base.ErrDropped)
	})
}

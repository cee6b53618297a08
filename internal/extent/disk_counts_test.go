package extent

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

func TestReadCostsAtMostTwoDiskReadsAndKForALostCell(t *testing.T) {
	skipIfShort(t)
	runCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		const size, length = 45 << 20, 1_000_000
		body := c.writeBulk(size)
		require.InEpsilon(t, size*4/3, c.sumFileBytes(format.ShardsDirectory), 0.005, "the last stripe is nearly full")
		readCount, random := c.countShardReads(getZeroLatency), rand.New(rand.NewPCG(1, 1))
		for range 50 {
			readCount.Store(0)
			c.requireSlice(body, random.IntN(size-length), length)
			require.LessOrEqual(t, readCount.Load(), int64(2))
		}

		c.Crash(getAddress(int(c.registry.listExtents()[0].Layout.Members[0])))
		readCount.Store(0)
		c.requireSlice(body, 0, length)
		require.EqualValues(t, 12, readCount.Load())
	})
}

func TestReadErrorsNameTheirCause(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location, err := c.streamBody(1<<20, nil)
		require.NoError(t, err)
		id, members := location[0].Extent, c.registry.listExtents()[0].Layout.Members
		ranges, dst := []record.Range{
			{Extent: id, Length: 10},
			{Extent: id, Offset: 500_000, Length: 10},
		}, make(
			[]byte,
			20,
		)

		for _, member := range members[:3] {
			require.True(t, c.drives[member].FlipBit(format.GetShardPath(id), 5))
		}
		errs := c.reader.ReadRanges(t.Context(), testSet, ranges, dst)
		require.ErrorIs(t, errs[0], ErrUnrecoverable)
		require.NoError(t, errs[1])
		require.Equal(t, c.bodies[0].data[500_000:500_010], dst[10:])

		c.Pause(getAddress(int(members[0])))
		require.ErrorIs(t, c.reader.ReadRanges(t.Context(), testSet, ranges, dst)[0], ErrUnavailable)

		c.registry.dropExtent(id)
		c.maintainer.DeleteShards(t.Context(), []record.ExtentID{id}, true)
		_, err = c.reader.ReadBody(t.Context(), testSet, location)
		require.ErrorIs(t, err, ErrDropped)
	})
}

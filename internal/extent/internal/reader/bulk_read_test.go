package reader_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/record"
)

// readInBulk returns the bytes of each range, and the indexes of those that have an error.
func readInBulk(c *extenttest.Cluster, ranges record.Location, maxBytes int64) (data [][]byte, failedIndexes []int) {
	reads, err := c.Reader.PlanBulkReads(c.Test.Context(), extenttest.SetID, ranges, maxBytes)
	require.NoError(c.Test, err)
	data = make([][]byte, len(ranges))
	for _, read := range reads {
		require.LessOrEqual(c.Test, read.Ranges.Size(), maxBytes)
		read.Fetch(c.Test.Context())
		for index, part := range read.IterateData() {
			data[read.GetFirstRange()+index] = append(data[read.GetFirstRange()+index], part...)
		}
		for index, err := range read.Errors {
			if err != nil {
				failedIndexes = append(failedIndexes, read.GetFirstRange()+index)
			}
		}
		read.Release()
	}
	return data, failedIndexes
}

func TestBulkReadReturnsStripedStagedAndLostBytes(t *testing.T) {
	extenttest.RunStagedCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		c.WriteBulk(9 << 20)
		c.PackBodies(20, 100_000, 2)
		var ranges record.Location
		var expected [][]byte
		random := rand.New(rand.NewPCG(1, 1))
		for _, body := range c.Bodies {
			for offset := int64(0); offset < int64(len(body.Data)); offset += random.Int64N(50_000) {
				length := min(random.Int64N(3<<20), int64(len(body.Data))-offset)
				ranges = append(ranges, body.Location.Slice(offset, length)...)
				expected, offset = append(expected, body.Data[offset:][:length]), offset+length
			}
		}
		for lostCount := range 3 {
			for _, maxBytes := range []int64{70_001, 5 << 20, 64 << 20} {
				actual, failedIndexes := readInBulk(c, ranges, maxBytes)
				require.Empty(t, failedIndexes)
				require.True(t, slices.EqualFunc(expected, actual, bytes.Equal), "%d drives lost, maxBytes %d", lostCount, maxBytes)
			}
			require.NoError(t, c.Servers[lostCount].AttachDrive(extenttest.SetID, drivetest.NewFS()))
		}
	})
}

func TestBulkReadFailsOnlyTheUnreadableRange(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		first, dropped, last := c.WriteBulk(300_000), c.WriteBulk(300_000), c.WriteBulk(300_000)
		c.Registry.DropExtent(dropped.Location[0].Extent)
		actual, failedIndexes := readInBulk(c, slices.Concat(first.Location, dropped.Location, last.Location), 1<<20)
		require.Equal(t, []int{1}, failedIndexes)
		require.True(t, bytes.Equal(first.Data, actual[0]) && bytes.Equal(last.Data, actual[2]))
	})
}

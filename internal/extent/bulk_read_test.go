package extent

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/record"
)

// readInBulk returns the bytes of each range, and the indexes of those that have an error.
func readInBulk(c *testCluster, ranges record.Location, maxBytes int64) (data [][]byte, failedIndexes []int) {
	reads, err := c.reader.PlanBulkReads(c.test.Context(), testSet, ranges, maxBytes)
	require.NoError(c.test, err)
	data = make([][]byte, len(ranges))
	for _, read := range reads {
		require.LessOrEqual(c.test, read.Ranges.Size(), maxBytes)
		read.Fetch(c.test.Context())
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
	runStagedCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		c.writeBulk(9 << 20)
		c.packBodies(20, 100_000, 2)
		var ranges record.Location
		var expected [][]byte
		random := rand.New(rand.NewPCG(1, 1))
		for _, body := range c.bodies {
			for offset := int64(0); offset < int64(len(body.data)); offset += random.Int64N(50_000) {
				length := min(random.Int64N(3<<20), int64(len(body.data))-offset)
				ranges = append(ranges, body.location.Slice(offset, length)...)
				expected, offset = append(expected, body.data[offset:][:length]), offset+length
			}
		}
		for lostCount := range 3 {
			for _, maxBytes := range []int64{70_001, 5 << 20, 64 << 20} {
				actual, failedIndexes := readInBulk(c, ranges, maxBytes)
				require.Empty(t, failedIndexes)
				require.True(t, slices.EqualFunc(expected, actual, bytes.Equal), "%d drives lost, maxBytes %d", lostCount, maxBytes)
			}
			require.NoError(t, c.servers[lostCount].AttachDrive(testSet, drivetest.NewFS()))
		}
	})
}

func TestBulkReadFailsOnlyTheUnreadableRange(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		first, dropped, last := c.writeBulk(300_000), c.writeBulk(300_000), c.writeBulk(300_000)
		c.registry.dropExtent(dropped.location[0].Extent)
		actual, failedIndexes := readInBulk(c, slices.Concat(first.location, dropped.location, last.location), 1<<20)
		require.Equal(t, []int{1}, failedIndexes)
		require.True(t, bytes.Equal(first.data, actual[0]) && bytes.Equal(last.data, actual[2]))
	})
}

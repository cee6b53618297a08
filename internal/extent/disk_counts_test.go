package extent

import (
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/record"
)

// countShardReads counts the reads of shard files on all drives. Each takes latency.
func (c *testCluster) countShardReads(getLatency func() time.Duration) *atomic.Int64 {
	var count atomic.Int64
	c.setFaultHooks(func(operation drivetest.Operation, name string) error {
		if operation == drivetest.OperationRead && strings.HasPrefix(name, format.ShardsDirectory) {
			count.Add(1)
			time.Sleep(getLatency())
		}
		return nil
	})
	return &count
}

func getZeroLatency() time.Duration { return 0 }

// writeBulk stores size bytes as a move does.
func (c *testCluster) writeBulk(size int) storedBody {
	writer, data := c.writer.NewWriter(c.test.Context(), testSet, allSlots, int64(size)), c.generateData(size)
	defer writer.Close()
	_, err := writer.Write(data)
	require.NoError(c.test, err)
	location, err := writer.Finish()
	require.NoError(c.test, err)
	require.NoError(c.test, writer.Verify())
	c.commitBody(data, location)
	return storedBody{data, location}
}

func (c *testCluster) requireSlice(body storedBody, offset, length int) {
	actual, err := c.reader.ReadBody(c.test.Context(), testSet, body.location.Slice(int64(offset), int64(length)))
	require.NoError(c.test, err)
	require.True(c.test, string(body.data[offset:offset+length]) == string(actual))
}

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

func TestHedgesAddAtMostFivePercentOfReads(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		body := c.writeBulk(1 << 20)
		var sequence atomic.Int64
		readCount := c.countShardReads(func() time.Duration {
			if sequence.Add(1)%7 == 0 {
				return 10 * minInteractiveHedge
			}
			return 0
		})
		const requestCount = 4000
		for index := range requestCount {
			c.requireSlice(body, index%256*format.PayloadBytes, 100)
		}
		require.Greater(t, readCount.Load(), int64(requestCount))
		require.LessOrEqual(t, readCount.Load(), int64(requestCount*105/100+maxHedgeBurst*6))
	})
}

func TestStallOfAllDrivesCausesNoHedge(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		body := c.writeBulk(1 << 20)
		readCount := c.countShardReads(func() time.Duration { return 100 * time.Millisecond })
		c.requireSlice(body, 0, 100)
		require.EqualValues(t, 1, readCount.Load())
	})
}

func TestStripeAboveSixteenMiBIsRebuilt(t *testing.T) {
	skipIfShort(t)
	runCluster(t, 12, 4, func(t *testing.T, c *testCluster) {
		body := c.writeBulk(20 << 20)
		require.Equal(t, record.Location{{Extent: 1, Length: 20 << 20}}, body.location)
		require.Greater(t, c.registry.listExtents()[0].Layout.GetStripeBytes(), int64(1<<24))
		c.restartMember(0, drivetest.NewFS())
		awaitReconnection()
		c.requireRepair(RepairEnds)
		c.requireBodiesWithout(1, 2, 3, 4)
	})
}

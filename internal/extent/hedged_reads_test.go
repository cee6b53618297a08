package extent

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
)

func TestReadsStopWaitingForAMemberThatIsRepeatedlyLate(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		location, err := c.streamBody(1024, func() {})
		require.NoError(t, err)
		expected, err := c.reader.ReadBody(t.Context(), testSet, location)
		require.NoError(t, err)
		journal := getAddress(int(c.registry.listExtents()[0].Layout.Members[0]))
		var durations []time.Duration
		for range 2 * minLateReads {
			c.Pause(journal)
			start := time.Now()
			actual, err := c.reader.ReadBody(t.Context(), testSet, location)
			durations = append(durations, time.Since(start))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			c.Resume(journal)
			time.Sleep(20 * time.Millisecond)
		}
		require.GreaterOrEqual(t, durations[0], minInteractiveHedge)
		require.Less(t, durations[len(durations)-1], minInteractiveHedge)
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

func TestReadsStopWaitingForAHungDrive(t *testing.T) {
	skipIfShort(t)
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		_, err := c.streamBody(2<<20, nil)
		require.NoError(t, err)
		resumed := make(chan struct{})
		defer close(resumed)
		var blockedCount atomic.Int64
		c.drives[c.registry.listExtents()[0].Layout.Members[0]].SetFaultHook(func(drivetest.Operation, string) error {
			blockedCount.Add(1)
			<-resumed
			return nil
		})
		for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
			c.requireBodies(c.reader)
		}
		startTime, countBefore := time.Now(), blockedCount.Load()
		c.requireBodies(c.reader)
		require.Zero(t, time.Since(startTime))
		require.Equal(t, countBefore, blockedCount.Load())
	})
}

func TestSmallReadIsHedgedAroundAPausedDrive(t *testing.T) {
	runCluster(t, 4, 2, func(t *testing.T, c *testCluster) {
		_, err := c.streamBody(1024, nil)
		require.NoError(t, err)
		c.Pause(getAddress(int(c.registry.listExtents()[0].Layout.Members[0])))
		startTime := time.Now()
		c.requireBodies(c.reader)
		require.LessOrEqual(t, time.Since(startTime), 2*minInteractiveHedge, "simulated time of two reads")

		time.Sleep(time.Second)
		startTime = time.Now()
		c.requireBodies(c.reader)
		require.Zero(t, time.Since(startTime), "a drive that is known to be down is not waited for")
	})
}

package members_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/extenttest"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
)

func TestReadsStopWaitingForAMemberThatIsRepeatedlyLate(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		location, err := c.StreamBody(1024, func() {})
		require.NoError(t, err)
		expected, err := c.Reader.ReadBody(t.Context(), extenttest.SetID, location)
		require.NoError(t, err)
		journal := extenttest.GetAddress(int(c.Registry.ListExtents()[0].Layout.Members[0]))
		var durations []time.Duration
		for range 2 * members.MinLateReads {
			c.Pause(journal)
			start := time.Now()
			actual, err := c.Reader.ReadBody(t.Context(), extenttest.SetID, location)
			durations = append(durations, time.Since(start))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
			c.Resume(journal)
			time.Sleep(20 * time.Millisecond)
		}
		require.GreaterOrEqual(t, durations[0], members.MinInteractiveHedge)
		require.Less(t, durations[len(durations)-1], members.MinInteractiveHedge)
	})
}

func TestHedgesAddAtMostFivePercentOfReads(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		body := c.WriteBulk(1 << 20)
		var sequence atomic.Int64
		readCount := c.CountShardReads(func() time.Duration {
			if sequence.Add(1)%7 == 0 {
				return 10 * members.MinInteractiveHedge
			}
			return 0
		})
		const requestCount = 4000
		for index := range requestCount {
			c.RequireSlice(body, index%256*format.PayloadBytes, 100)
		}
		require.Greater(t, readCount.Load(), int64(requestCount))
		require.LessOrEqual(t, readCount.Load(), int64(requestCount*105/100+members.MaxHedgeBurst*6))
	})
}

func TestStallOfAllDrivesCausesNoHedge(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		body := c.WriteBulk(1 << 20)
		readCount := c.CountShardReads(func() time.Duration { return 100 * time.Millisecond })
		c.RequireSlice(body, 0, 100)
		require.EqualValues(t, 1, readCount.Load())
	})
}

func TestReadsStopWaitingForAHungDrive(t *testing.T) {
	extenttest.SkipIfShort(t)
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		_, err := c.StreamBody(2<<20, nil)
		require.NoError(t, err)
		resumed := make(chan struct{})
		defer close(resumed)
		var blockedCount atomic.Int64
		c.Drives[c.Registry.ListExtents()[0].Layout.Members[0]].SetFaultHook(func(drivetest.Operation, string) error {
			blockedCount.Add(1)
			<-resumed
			return nil
		})
		for startTime := time.Now(); time.Since(startTime) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
			c.RequireBodies(c.Reader)
		}
		startTime, countBefore := time.Now(), blockedCount.Load()
		c.RequireBodies(c.Reader)
		require.Zero(t, time.Since(startTime))
		require.Equal(t, countBefore, blockedCount.Load())
	})
}

func TestSmallReadIsHedgedAroundAPausedDrive(t *testing.T) {
	extenttest.RunCluster(t, 4, 2, func(t *testing.T, c *extenttest.Cluster) {
		_, err := c.StreamBody(1024, nil)
		require.NoError(t, err)
		c.Pause(extenttest.GetAddress(int(c.Registry.ListExtents()[0].Layout.Members[0])))
		startTime := time.Now()
		c.RequireBodies(c.Reader)
		require.LessOrEqual(t, time.Since(startTime), 2*members.MinInteractiveHedge, "simulated time of two reads")

		time.Sleep(time.Second)
		startTime = time.Now()
		c.RequireBodies(c.Reader)
		require.Zero(t, time.Since(startTime), "a drive that is known to be down is not waited for")
	})
}

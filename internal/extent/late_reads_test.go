package extent

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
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

func TestNoMemberIsAvoidedAfterOnePauseOrWhileSeveralAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var late lateReads
		for range 100 {
			late.recordLateRead(0)
		}
		for index := range 100 {
			require.False(t, late.isAvoided(0) || late.isAvoided(1))
			late.recordLateRead(uint8(index % 2))
			time.Sleep(10 * time.Millisecond)
		}
	})
}

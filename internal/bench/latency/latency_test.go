package latency

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBucketsBoundLatencyWithinTwoPercent(t *testing.T) {
	for latency := time.Microsecond; latency < time.Hour; latency += latency / 37 {
		bound := getUpperBound(getBucket(latency))
		require.Greater(t, bound, latency)
		require.LessOrEqual(t, bound, latency+latency/50+time.Microsecond)
	}
}

func TestMergedTimelinesGiveQuantilesOfAllRequests(t *testing.T) {
	var recorders [2]Recorder
	for index := 1; index <= 1000; index++ {
		recorders[index%2].Record("put", time.Unix(int64(index-1)/500, 0), time.Duration(index)*time.Millisecond, 2,
			index == 7)
	}
	timeline := recorders[0].GetTimeline()
	timeline.Merge(recorders[1].GetTimeline())

	total := timeline.Summarize(nil).GetTotal()
	require.Equal(t, []int64{1000, 1, 2000}, []int64{total.Count, total.ErrorCount, total.Units})
	require.InEpsilon(t, 990*time.Millisecond, total.GetQuantile(0.99), 0.02)
	firstSecond := timeline.Summarize(func(second int64) bool { return second == 0 })
	require.InEpsilon(t, 500*time.Millisecond, firstSecond["put"].GetQuantile(1), 0.02)
}

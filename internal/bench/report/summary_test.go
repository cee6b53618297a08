package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/hdd"
)

// newSteadyPhase waits for 20 s, moves 62.5 MB and 625 versions a second for 160 s, and takes 20 s to end.
// Like a real one, it is sampled four times for each change of its totals.
func newSteadyPhase() Phase {
	start := time.Unix(1000, 0)
	phase := Phase{Interval: Interval{Name: "rebalance", Start: start, End: start.Add(200 * time.Second)}}
	for quarter := range int64(4*200 + 1) {
		movingSeconds := min(max(quarter/4-20, 0), 160)
		phase.Samples = append(phase.Samples, Progress{
			Time: start.Add(time.Duration(quarter) * time.Second / 4), Versions: 625 * movingSeconds, Bytes: 62.5e6 * movingSeconds,
		})
	}
	return phase
}

func TestSustainedRateOfBatchesThatFinishTogetherCountsTheirWait(t *testing.T) {
	// Disks copy 100 bytes a second. The first batches all finish after 40 s, and later ones every 10 s.
	start := time.Unix(1000, 0)
	phase := Phase{Interval: Interval{Start: start, End: start.Add(100 * time.Second)}}
	for seconds := int64(10); seconds <= 100; seconds += 10 {
		sample := Progress{Time: start.Add(time.Duration(seconds) * time.Second)}
		if seconds >= 40 {
			sample.Bytes = 100 * seconds
		}
		phase.Samples = append(phase.Samples, sample)
	}
	_, byteRate := phase.getSustainedRates()
	require.InDelta(t, 9000.0/80, byteRate, 0.01)
}

func TestSummaryOfAKnownMove(t *testing.T) {
	phase := newSteadyPhase()
	phase.PredictedSeconds = 150
	for index, limit := range []string{"pool-3 hard disk", "pool-1 CPU", "pool-3 hard disk", "pool-3 hard disk"} {
		phase.Samples[index].Limit = limit
	}
	phase.Cost = &Cost{
		CPUSeconds: 105, FollowUpCPUSeconds: 7, FollowUpSeconds: 10, BaselineCores: 0.5,
		SourceReadBytes: 140e9, PeakMemoryBytes: 700 << 20, RooflineBytesPerSecond: 250e6, RemainingBytesPerSecond: 125e6,
		Disks: Disks{
			{Pool: "pool-1", Stats: hdd.Stats{ReadBytes: 4e9, Seeks: 3000, BusySeconds: 40}},
			{Pool: "pool-2", Stats: hdd.Stats{ReadBytes: 6e9, Seeks: 2000, BusySeconds: 60}},
			{Pool: "pool-3", IsTarget: true, Stats: hdd.Stats{ReadBytes: 14e9, WriteBytes: 14e9, Seeks: 4000, BusySeconds: 180}},
		},
	}
	document := Document{Phases: []Phase{phase}}
	require.Equal(t, `
summary                                    rebalance
versions, GB                            100000, 10.0
seconds                                        200.0
  predicted by the dry run                     150.0
versions/s: whole, sustained                500, 625
MB/s: whole, sustained                    50.0, 62.5
roofline, MB/s                                 250.0
  share: whole, sustained                   20%, 25%
roofline that clients leave, MB/s              125.0
  share: whole, sustained                   40%, 50%
MB for each seek: source, target          2.00, 7.00
busy: source, target                        25%, 90%
CPU us for each version                         70.0
  of that, after the move                       20.0
source reads for each byte                     14.00
peak memory of a node, MiB                       700
rebalance, limit that status named: pool-3 hard disk 75%, pool-1 CPU 25%
`, document.formatSummary(document.divideRun()))
}

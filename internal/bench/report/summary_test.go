package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench/hdd"
)

// newSteadyPhase waits for 20 s, moves 100 MB and 1,000 versions a second for 100 s, and takes 80 s to end.
// Like a real one, it is sampled four times for each change of its totals.
func newSteadyPhase() Phase {
	start := time.Unix(1000, 0)
	phase := Phase{Interval: Interval{Name: "rebalance", Start: start, End: start.Add(200 * time.Second)}}
	for quarter := range int64(4*200 + 1) {
		movingSeconds := min(max(quarter/4-20, 0), 100)
		phase.Samples = append(phase.Samples, Progress{
			Time: start.Add(time.Duration(quarter) * time.Second / 4), Versions: 1000 * movingSeconds, Bytes: 100e6 * movingSeconds,
		})
	}
	return phase
}

func TestSustainedRateLeavesOutTheStartTheEndAndPauses(t *testing.T) {
	phase := newSteadyPhase()
	require.InDelta(t, 100e6, phase.GetSustainedRate(Progress.GetBytes), 1)
	phase.Pauses = []Interval{{Start: phase.Start.Add(40 * time.Second), End: phase.Start.Add(80 * time.Second)}}
	require.InDelta(t, 200e6, phase.GetSustainedRate(Progress.GetBytes), 1)

	phase.Samples = phase.Samples[len(phase.Samples)-1:]
	require.Zero(t, phase.GetSustainedRate(Progress.GetBytes), "one step separates nothing")
	phase.Samples = nil
	require.Zero(t, phase.GetSustainedRate(Progress.GetBytes))
}

func TestSummaryOfAKnownMove(t *testing.T) {
	phase := newSteadyPhase()
	phase.PredictedSeconds = 150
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
versions/s: whole, sustained               500, 1000
MB/s: whole, sustained                   50.0, 100.0
roofline, MB/s                                 250.0
  share: whole, sustained                   20%, 40%
roofline that clients leave, MB/s              125.0
  share: whole, sustained                   40%, 80%
MB for each seek: source, target          2.00, 7.00
busy: source, target                        25%, 90%
CPU us for each version                         70.0
  of that, after the move                       20.0
source reads for each byte                     14.00
peak memory of a node, MiB                       700
`, document.formatSummary(document.divideRun()))
}

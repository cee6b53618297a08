package control

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// rateWindow is the longest history from which rates and the ETA are computed.
	rateWindow = 10 * time.Minute
	// versionCostBytes is how many body bytes cost as much to move as one record.
	versionCostBytes = 4096
	// stallTimeout is how long a run may wait for something before it counts as stalled.
	stallTimeout = 5 * time.Second
)

func getMoveCost(tally clustermap.Tally) float64 {
	return float64(tally.Bytes) + versionCostBytes*float64(tally.Versions)
}

type progressSample struct {
	time      time.Time
	processed clustermap.Tally // moved or deleted
}

// progressTracker holds the leader's recent observations of the last run.
type progressTracker struct {
	run          clustermap.RunID
	throttle     clustermap.Throttle
	samples      []progressSample
	blocker      string // why a finished walk's pool is not retired yet
	blockedSince time.Time
}

func (t *progressTracker) addSample(run *RunRecord, throttle clustermap.Throttle, now time.Time) {
	if t.run != run.ID {
		*t = progressTracker{run: run.ID}
	}
	sample := progressSample{time: now, processed: run.Total.Moved}
	sample.processed.Add(run.Total.Deleted)
	if t.throttle != throttle { // the rate under another throttle predicts nothing
		t.throttle, t.samples = throttle, nil
	}
	for len(t.samples) > 1 && now.Sub(t.samples[1].time) > rateWindow {
		t.samples = t.samples[1:]
	}
	if len(t.samples) == 0 || getMoveCost(sample.processed) > getMoveCost(t.samples[len(t.samples)-1].processed) {
		t.samples = append(t.samples, sample)
	}
}

// measureWindow returns the recent progress, the time that it took, and the time since.
// Batches finish in bursts, so the window ends at a recent one: a rate measured up to
// now would swing with each. A longer gap than stallTimeout does lower the rate.
func (t *progressTracker) measureWindow(now time.Time) (processed clustermap.Tally, seconds, secondsSince float64) {
	if len(t.samples) < 2 {
		return processed, 0, 0
	}
	first, last := t.samples[0], t.samples[len(t.samples)-1]
	// A sample misses the work on unfinished batches, so the recent one with the highest rate is the most exact.
	for _, sample := range slices.Backward(t.samples[1:]) {
		if last.time.Sub(sample.time) > min(stallTimeout, last.time.Sub(first.time)/2) {
			break
		}
		sample.processed.Subtract(first.processed)
		if elapsed := sample.time.Sub(first.time).Seconds(); getMoveCost(sample.processed)*seconds >= getMoveCost(processed)*elapsed {
			processed, seconds = sample.processed, elapsed
		}
	}
	since := min(now.Sub(last.time), stallTimeout)
	return processed, seconds + (now.Sub(last.time) - since).Seconds(), since.Seconds()
}

func (t *progressTracker) setBlocker(blocker string, now time.Time) {
	if t.blocker == "" {
		t.blockedSince = now
	}
	t.blocker = blocker
}

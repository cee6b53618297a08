package control

import (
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
	// Neither the rate under another throttle nor the time to fill the pipeline predicts the future.
	if t.throttle != throttle || len(t.samples) == 1 && t.samples[0].processed == (clustermap.Tally{}) {
		t.throttle, t.samples = throttle, nil
	}
	for len(t.samples) > 0 && now.Sub(t.samples[0].time) > rateWindow {
		t.samples = t.samples[1:]
	}
	t.samples = append(t.samples, sample)
}

// measureWindow returns the recent progress and the time that it took. It leaves
// out the oldest quarter of the samples, in which the walk was still speeding up.
func (t *progressTracker) measureWindow() (processed clustermap.Tally, seconds float64) {
	if len(t.samples) < 2 {
		return processed, 0
	}
	first, last := t.samples[len(t.samples)/4], t.samples[len(t.samples)-1]
	last.processed.Subtract(first.processed)
	return last.processed, last.time.Sub(first.time).Seconds()
}

func (t *progressTracker) setBlocker(blocker string, now time.Time) {
	if t.blocker == "" {
		t.blockedSince = now
	}
	t.blocker = blocker
}

package catalogserver

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// A leader reports its load after loadWindowCount busy windows, which outlast a cold cache and a handoff.
	loadWindowDuration = 2 * time.Second
	loadWindowCount    = 15
	// reportedWindowCount outlasts a compaction. A transfer takes only about 40 ms, so a longer wait gains little.
	reportedWindowCount = 3
	// minWindowSampleCount gives a window's latency to about 15%.
	minWindowSampleCount = 32
	// maxWindowCommitCount leaves at least 12 samples above a window's 90th percentile.
	maxWindowCommitCount = 256
)

// loadMeter measures the sampled key operations of a leader. The zero value is ready.
type loadMeter struct {
	mutex   sync.Mutex
	windows [loadWindowCount + 1]loadWindow // by number, modulo their count
}

type loadWindow struct {
	number      int64
	sampleCount int
	// logSum gives the geometric mean, which a few very slow operations do not decide.
	logSum float64
	// commitLatencies has every commitStride-th of the window's commitCount samples.
	commitLatencies           []time.Duration
	commitCount, commitStride int
}

func (m *loadMeter) getWindow(now time.Time, age int64) *loadWindow {
	number := now.UnixNano()/int64(loadWindowDuration) - age
	window := &m.windows[uint64(number)%uint64(len(m.windows))]
	if window.number != number {
		*window = loadWindow{number: number, commitLatencies: window.commitLatencies[:0], commitStride: 1}
	}
	return window
}

func (m *loadMeter) recordSample(now time.Time, latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	window := m.getWindow(now, 0)
	window.sampleCount++
	window.logSum += math.Log(float64(max(latency, time.Microsecond)))
}

func (m *loadMeter) recordCommit(now time.Time, latency time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	window := m.getWindow(now, 0)
	if window.commitCount%window.commitStride == 0 {
		window.commitLatencies = append(window.commitLatencies, latency)
	}
	window.commitCount++
	if samples := window.commitLatencies; len(samples) == maxWindowCommitCount {
		for index := range len(samples) / 2 {
			samples[index] = samples[2*index]
		}
		window.commitLatencies, window.commitStride = samples[:len(samples)/2], 2*window.commitStride
	}
}

// computeCommitTail returns the median of the completed windows' 90th percentiles, or zero if most have too few commits.
func (m *loadMeter) computeCommitTail(now time.Time) time.Duration {
	var percentiles [loadWindowCount]time.Duration
	for age := range int64(loadWindowCount) {
		if samples := m.getWindow(now, age+1).commitLatencies; len(samples) >= minWindowSampleCount {
			slices.Sort(samples)
			percentiles[age] = samples[len(samples)*9/10]
		}
	}
	slices.Sort(percentiles[:])
	return percentiles[loadWindowCount/2]
}

// summarizeWindows returns the zero value unless each of the completed windows has enough samples.
func (m *loadMeter) summarizeWindows(now time.Time) clustermap.LeaderLoad {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	load := clustermap.LeaderLoad{MinLatency: math.MaxInt64}
	for age := range int64(loadWindowCount) {
		window := m.getWindow(now, age+1)
		if window.sampleCount < minWindowSampleCount {
			return clustermap.LeaderLoad{}
		}
		if age >= reportedWindowCount {
			continue
		}
		latency := time.Duration(math.Exp(window.logSum / float64(window.sampleCount)))
		load.MinLatency, load.MeanLatency = min(load.MinLatency, latency), load.MeanLatency+latency/reportedWindowCount
		load.RequestRate += float64(window.sampleCount*stageSampleDivisor) / (reportedWindowCount * loadWindowDuration).Seconds()
	}
	load.CommitTailLatency = m.computeCommitTail(now)
	return load
}

package catalogserver

import (
	"math"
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
}

func (m *loadMeter) getWindow(now time.Time, age int64) *loadWindow {
	number := now.UnixNano()/int64(loadWindowDuration) - age
	window := &m.windows[uint64(number)%uint64(len(m.windows))]
	if window.number != number {
		*window = loadWindow{number: number}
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
	return load
}

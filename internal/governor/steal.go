package governor

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	stealSampleInterval = 500 * time.Millisecond
	// A host's contention lasts from seconds to minutes, and often returns within half a minute.
	recentStealPeriod = 2 * time.Second
	peakStealPeriod   = 30 * time.Second
	// minDemandedCores keeps the few clock ticks of an idle machine from showing a large share.
	minDemandedCores = 0.25
)

// StealMeter measures the share of the CPU time that this virtual machine has demanded and its host has withheld.
// The zero value has measured none.
type StealMeter struct {
	mutex        sync.Mutex
	hasSample    bool
	recent, peak float64
}

// Run samples the kernel's counters until ctx ends. It returns at once on a system without them.
func (m *StealMeter) Run(ctx context.Context) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return
	}
	previous, previousErr := filesystem.Stat()
	for previousTime := time.Now(); wait.Sleep(ctx, stealSampleInterval) == nil; previousTime = time.Now() {
		current, err := filesystem.Stat() // fails while the process has no free descriptor
		if err == nil && previousErr == nil {
			m.addSample(time.Since(previousTime), previous.CPUTotal, current.CPUTotal)
		}
		previous, previousErr = current, err
	}
}

func (m *StealMeter) addSample(elapsed time.Duration, previous, current procfs.CPUStat) {
	sumDemand := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ + s.Steal }
	demandedSeconds := max(sumDemand(current)-sumDemand(previous), minDemandedCores*elapsed.Seconds())
	share := min(max(current.Steal-previous.Steal, 0)/demandedSeconds, 1)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.hasSample { // A restarted node must not seem quieter than its machine is.
		m.recent, m.hasSample = share, true
	}
	m.recent = share + (m.recent-share)*math.Exp(-elapsed.Seconds()/recentStealPeriod.Seconds())
	m.peak = max(m.recent, share+(m.peak-share)*math.Exp(-elapsed.Seconds()/peakStealPeriod.Seconds()))
}

// GetShares returns the moving average over recentStealPeriod, and its peak, which decays over peakStealPeriod. Both are between 0 and 1.
func (m *StealMeter) GetShares() (recent, peak float64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.recent, m.peak
}

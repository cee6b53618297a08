package replica

import (
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
)

// The constants of background.go were measured on machines with referenceProcessors, whose leaders applied one unit
// of cost in referenceUnitTime. Every voter spends about as long on flushes and compactions, so the applier's time
// stands for the work of the whole set, and a set admits more where it measures less. See journal/log-admission.md.
const (
	referenceUnitTime   = 3 * time.Microsecond
	referenceProcessors = 4
	// maxUnitTime keeps one stalled entry from holding the next ones back, and so leaves a quarter of the floor.
	maxUnitTime = 4 * referenceUnitTime
	// meteredCost is the cost over which the measurement is averaged: 16 imports.
	meteredCost = 16 * MaxBackgroundCost
)

// costMeter measures the time in which a leader applies background commands. The zero value has measured the reference.
type costMeter struct {
	mutex sync.Mutex
	// excess is a moving average of the time of one unit of cost, relative to referenceUnitTime, less 1.
	excess float64
}

// recordTask takes the time in which task was applied, if it has only background commands.
func (m *costMeter) recordTask(task *applyTask, duration time.Duration) {
	cost := 0
	for _, batch := range task.batches {
		if cost += batch.backgroundCost; !batch.isBackground() {
			return
		}
	}
	if duration <= 0 || len(task.batches) != len(task.entries) { // a simulated clock stands still
		return
	}
	sample := float64(min(duration, time.Duration(cost)*maxUnitTime)) / float64(time.Duration(cost)*referenceUnitTime)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.excess += (sample - 1 - m.excess) * float64(cost) / float64(cost+meteredCost)
}

func (m *costMeter) getRelativeTime() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return 1 + m.excess
}

// scaleRoundCost returns the cost that this leader applies in the time that the reference takes for referenceCost.
func (g *Group) scaleRoundCost(referenceCost int) int {
	return int(float64(referenceCost) / g.costs.getRelativeTime())
}

// newLogResource shortens unseenDelay on a node with more processors, from whose clients the same work takes a smaller
// share. The delay that is measured keeps its weight, because a set has one applier on any machine.
func newLogResource(processorCount int) admission.Resource {
	return admission.Resource{
		Name: admission.ResourceLog, QueuedCost: queuedBackgroundCost, MinRate: minBackgroundRate,
		UnseenDelay: unseenDelay * referenceProcessors / time.Duration(max(processorCount, referenceProcessors)),
	}
}

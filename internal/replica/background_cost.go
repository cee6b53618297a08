package replica

import (
	"cmp"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
)

// A set's gate admits the time of its leader's applier, which the leader measures. That time stands for the work of the
// whole set: each voter spends about three times as long with transfers, flushes and compactions. See journal/log-admission.md.
const (
	// queuedApplyTime admits 10% of the applier's time on up to eight processors, when a commit and its apply queue for 2 ms together.
	queuedApplyTime = time.Millisecond
	// sharedMachineFactor scales it where all voters and the clients use the cores of one machine.
	sharedMachineFactor = 0.75
	// unseenProcessorTime, divided by the node's processors, stands for the CPU time and packets that the records take
	// from clients on other machines. The measured delay keeps its weight, because a set has one applier on any machine.
	unseenProcessorTime = 64 * time.Millisecond
	minProcessorCount   = 8
	// minApplierShare empties a set of 500 million records in 18 hours, at 1.5 µs each.
	minApplierShare = 0.012
	// initialUnitTime applies until the first measurement. It is twice the time of an imported record on four-core machines.
	initialUnitTime = 3 * time.Microsecond
	// maxUnitTime keeps one stalled entry from holding the next ones back.
	maxUnitTime = 12 * time.Microsecond
	// meteredCost is the cost over which the measurement is averaged: 16 imports.
	meteredCost = 16 * MaxBackgroundCost
)

// costMeter measures the time in which a leader applies background commands. The zero value is ready.
type costMeter struct {
	mutex       sync.Mutex
	unitSeconds float64 // a moving average, or zero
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
	sample, mean := min(duration.Seconds()/float64(cost), maxUnitTime.Seconds()), m.getUnitSeconds()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.unitSeconds = mean + (sample-mean)*float64(cost)/float64(cost+meteredCost)
}

// getUnitSeconds returns the time of one unit of cost.
func (m *costMeter) getUnitSeconds() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return cmp.Or(m.unitSeconds, initialUnitTime.Seconds())
}

// estimateCost returns the cost that the leader applies in duration.
func (m *costMeter) estimateCost(duration time.Duration) int {
	return int(duration.Seconds() / m.getUnitSeconds())
}

// newLogResource has a second of the applier as its unit.
func newLogResource(processorCount int, sharesMachine bool) admission.Resource {
	resource := admission.Resource{
		Name: admission.ResourceLog, QueuedCost: queuedApplyTime.Seconds(), MinRate: minApplierShare,
		UnseenDelay: unseenProcessorTime / time.Duration(max(processorCount, minProcessorCount)),
	}
	if sharesMachine {
		resource.QueuedCost *= sharedMachineFactor
	}
	return resource
}

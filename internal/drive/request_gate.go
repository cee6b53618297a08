package drive

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/trial"
)

// deviceResource is the reads or the writes of a drive that is not a hard disk. Its unit is the request.
// A volume with a limited rate answers at once until the limit, and then stalls everyone.
var deviceResource = admission.Resource{
	Name: "drive",
	// Requests are stalled for this fraction of the time.
	QueuedCost: 0.02,
	// Reads and writes together get three fifths of what a hard disk or a small cloud volume serves.
	MinRate: 45,
}

// fullStallTime is the delay from which a request counts in full. A delay d costs the requests that arrive during it
// a total wait in proportion to d², so the jitter of a busy SSD or of a virtual machine weighs little beside a stall.
const fullStallTime = 20 * time.Millisecond

// requestGate admits the background reads or the background writes of a drive that is not a hard disk. Some volumes
// limit the two separately. On the others, a stall delays both kinds of request, so both gates notice it.
type requestGate struct {
	*admission.Gate
	budget *admission.Gate
	// locks keeps one request of each gated class in the device. The gate learns of a stall only when it ends,
	// and of a read through the page cache only afterwards. Without the locks, a second of requests could queue meanwhile.
	locks [admission.ClassCount]chan struct{}
}

// VolumeLimit is the declared limit of the device that holds a drive. With the zero value, its stalls reveal the limit.
type VolumeLimit struct {
	// RequestsPerSecond covers reads and writes together.
	RequestsPerSecond float64
	// ReadRequestCount returns the device's total, for all processes. It may be nil.
	ReadRequestCount func() float64
}

func newRequestGates(nodeGate *admission.Gate, limit VolumeLimit) (readGate, writeGate *requestGate) {
	if limit.RequestsPerSecond == 0 {
		return newRequestGate(nodeGate.NewSibling(deviceResource)), newRequestGate(nodeGate.NewSibling(deviceResource))
	}
	shared := nodeGate.NewBudgetSibling(admission.Budget{
		Name: deviceResource.Name, Capacity: limit.RequestsPerSecond, ReadUsage: limit.ReadRequestCount,
	})
	trial.OnChange(func() {
		if count := trial.Get("iops"); count > 0 {
			shared.SetCapacity(count)
		}
	})
	readGate, writeGate = newRequestGates(nodeGate, VolumeLimit{})
	readGate.budget, writeGate.budget = shared, shared
	return readGate, writeGate
}

func newRequestGate(rateGate *admission.Gate) *requestGate {
	gate := &requestGate{Gate: rateGate}
	for class := range gate.locks {
		gate.locks[class] = make(chan struct{}, 1)
	}
	return gate
}

// recordRequest takes a transfer of any class that has just ended. Its delay is the time by which it outlasted an SSD's.
func (g *requestGate) recordRequest(startTime time.Time, byteCount int) {
	delay := max(time.Since(startTime)-fastLatency-getTransferTime(int64(byteCount), fastBytesPerSecond), 0)
	g.RecordDelay(delay * min(delay, fullStallTime) / fullStallTime)
}

// Wait uses the budget unless the trial says otherwise.
func (g *requestGate) Wait(ctx context.Context, cost float64) error {
	if g.budget != nil && trial.Get("stalls") == 0 {
		return g.budget.Wait(ctx, cost)
	}
	return g.Gate.Wait(ctx, cost)
}

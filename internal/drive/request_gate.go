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
	budget, shared *admission.Gate
	// locks keeps one request of each gated class in the device. The gate learns of a stall only when it ends,
	// and of a read through the page cache only afterwards. Without the locks, a second of requests could queue meanwhile.
	locks [admission.ClassCount]chan struct{}
}

// VolumeLimit is the declared limit of the device that holds a drive. With the zero value, its stalls reveal the limit.
type VolumeLimit struct {
	// ReadsPerSecond and WritesPerSecond are both set, or neither.
	ReadsPerSecond, WritesPerSecond float64
	// IsShared means that the two are equal, and are one limit on the sum of reads and writes.
	IsShared bool
	// CountRequests returns the device's totals, for all processes. It is set with the limits.
	CountRequests func() (readCount, writeCount float64)
}

func newRequestGates(nodeGate *admission.Gate, limit VolumeLimit) (readGate, writeGate *requestGate) {
	if limit.ReadsPerSecond == 0 {
		return newRequestGate(nodeGate.NewSibling(deviceResource)), newRequestGate(nodeGate.NewSibling(deviceResource))
	}
	newBudget := func(capacity, readWeight, writeWeight float64) *admission.Gate {
		gate := nodeGate.NewBudgetSibling(admission.Budget{Name: deviceResource.Name, Capacity: capacity, ReadUsage: func() float64 {
			readCount, writeCount := limit.CountRequests()
			return readWeight*readCount + writeWeight*writeCount
		}})
		trial.OnChange(func() {
			if count := trial.Get("iops"); count > 0 {
				gate.SetCapacity(count)
			}
		})
		return gate
	}
	readGate, writeGate = newRequestGates(nodeGate, VolumeLimit{})
	shared := newBudget(limit.ReadsPerSecond, 1, 1)
	readGate.shared, writeGate.shared = shared, shared
	readGate.budget, writeGate.budget = newBudget(limit.ReadsPerSecond, 1, 0), newBudget(limit.WritesPerSecond, 0, 1)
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
	if g.shared != nil && trial.Get("shared") > 0 {
		return g.shared.Wait(ctx, cost)
	}
	if g.budget != nil && trial.Get("stalls") == 0 {
		return g.budget.Wait(ctx, cost)
	}
	return g.Gate.Wait(ctx, cost)
}

package drive

import (
	"time"

	"github.com/poolstore/poolstore/internal/admission"
)

// deviceResource is the reads or the writes of a drive that is not a hard disk, and has no VolumeLimit. Its unit is the request.
// A volume with a limited rate answers at once until the limit, and then stalls everyone.
var deviceResource = admission.Resource{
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
	newGate := func(name string, capacity, readWeight, writeWeight float64) *admission.Gate {
		if resource := deviceResource; capacity == 0 {
			resource.Name = name
			return nodeGate.NewSibling(resource)
		}
		return nodeGate.NewBudgetSibling(admission.Budget{Name: name, Capacity: capacity, ReadUsage: func() float64 {
			readCount, writeCount := limit.CountRequests()
			return readWeight*readCount + writeWeight*writeCount
		}})
	}
	if limit.IsShared {
		shared := newGate(admission.ResourceDrive, limit.ReadsPerSecond, 1, 1)
		return newRequestGate(shared), newRequestGate(shared)
	}
	return newRequestGate(newGate(admission.ResourceDriveReads, limit.ReadsPerSecond, 1, 0)),
		newRequestGate(newGate(admission.ResourceDriveWrites, limit.WritesPerSecond, 0, 1))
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

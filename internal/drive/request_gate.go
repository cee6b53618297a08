package drive

import (
	"time"

	"github.com/poolstore/poolstore/internal/admission"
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
	// locks keeps one request of each gated class in the device. The gate learns of a stall only when it ends,
	// and of a read through the page cache only afterwards. Without the locks, a second of requests could queue meanwhile.
	locks [admission.ClassCount]chan struct{}
}

func newRequestGate(nodeGate *admission.Gate) *requestGate {
	gate := &requestGate{Gate: nodeGate.NewSibling(deviceResource)}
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

package admission

import "time"

const (
	// StallDuration is twice the p99 of the slowest healthy clusters: virtual machines that lose half of their CPU time.
	StallDuration = 200 * time.Millisecond
	// stalledRequestsPerNode keep a hard disk, or a link of 1 Gbit/s, busy.
	stalledRequestsPerNode = 4
	// Fewer than saturatingRequestsPerProcessor leave a cluster capacity, even if each is followed by the next at once.
	saturatingRequestsPerProcessor = 2
	minBacklogProcessorCount       = 4
)

// Backlog counts the requests at a gateway that wait for the cluster, and show that its clients need more than they get.
// Neither CPU time nor latency shows that: batches grow until the cores are full, and a client with a limit of
// connections keeps its backlog to itself. See journal/bugs/bug-move-overload.md.
type Backlog struct {
	// StalledCount requests have transferred nothing for StallDuration.
	StalledCount float64
	// SaturatingCount other requests come from clients that have no spare connection.
	SaturatingCount float64
}

// GetPressure returns the number of nodes, each with processorCount processors, that b keeps fully busy.
func (b Backlog) GetPressure(processorCount int) float64 {
	return b.StalledCount/stalledRequestsPerNode +
		b.SaturatingCount/float64(saturatingRequestsPerProcessor*max(processorCount, minBacklogProcessorCount))
}

// SetPressureMeter sets the function that returns the Backlog.GetPressure of the node's S3 endpoint.
func (n *nodeState) SetPressureMeter(measure func() float64) { n.pressureMeter.Store(&measure) }

// MeasurePressure returns zero on a node without a meter.
func (n *nodeState) MeasurePressure() float64 {
	if measure := n.pressureMeter.Load(); measure != nil {
		return (*measure)()
	}
	return 0
}

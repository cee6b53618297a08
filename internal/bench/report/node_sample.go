package report

import (
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/queuewait"
)

// Keys of NodeSample.Counters. The others are the names of the node's Prometheus counters.
const (
	MachineCPUSeconds = "machine_cpu_seconds"
	KernelCPUSeconds  = "machine_kernel_seconds" // a part of MachineCPUSeconds
	IdleCPUSeconds    = "machine_idle_seconds"
	CPUWaitSeconds    = "machine_cpu_wait_seconds" // in which some task was runnable and had no core
	IOWaitSeconds     = "machine_io_wait_seconds"  // in which some task waited for a disk
	Retransmissions   = "machine_tcp_retransmissions"
	StolenCPUSeconds  = "machine_stolen_seconds"
	SentBytes         = "machine_sent_bytes"
	ReceivedBytes     = "machine_received_bytes"
	Packets           = "machine_packets"
	DiskBusySeconds   = "disk_busy_seconds"
	DiskOperations    = "disk_operations"
	DiskBytes         = "disk_bytes"
	ProcessCPUSeconds = "process_cpu_seconds_total"
)

// NodeSample is what the node Interval.Name and its machine did in one interval.
type NodeSample struct {
	Interval
	Counters    map[string]float64 `json:"counters"`
	Gauges      map[string]float64 `json:"gauges"`
	Queues      map[string]Waits   `json:"queues"`
	MemoryBytes float64            `json:"memory_bytes"`
}

// TrimScheme returns the host:port of an endpoint that may be a URL.
func TrimScheme(endpoint string) string {
	return strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(endpoint, "http://"), "https://"), "/")
}

// Subtract turns two readings of totals into the sample between them.
func (s NodeSample) Subtract(before NodeSample) NodeSample {
	queues := map[string]Waits{}
	for name, waits := range s.Queues {
		if counts := subtractValues(waits.Counts, before.Queues[name].Counts); len(counts) > 0 {
			queues[name] = Waits{roundValue(waits.Seconds - before.Queues[name].Seconds), counts}
		}
	}
	s.Start, s.Counters, s.Queues = before.End, subtractValues(s.Counters, before.Counters), queues
	return s
}

func subtractValues[Key comparable](after, before map[Key]float64) map[Key]float64 {
	differences := map[Key]float64{}
	for key, value := range after {
		if value > before[key] {
			differences[key] = roundValue(value - before[key])
		}
	}
	return differences
}

// roundValue drops the digits below a microsecond, which would double the size of a result file.
func roundValue(value float64) float64 { return math.Round(value*1e6) / 1e6 }

// Waits is a histogram of the waits in one queue.
type Waits struct {
	Seconds float64           `json:"seconds"`
	Counts  map[int64]float64 `json:"counts"` // by the bucket's upper bound in microseconds
}

func (w Waits) add(other Waits) Waits {
	if w.Counts == nil {
		w.Counts = map[int64]float64{}
	}
	w.Seconds += other.Seconds
	for bound, count := range other.Counts {
		w.Counts[bound] += count
	}
	return w
}

// countAbove counts the waits in the buckets that end above milliseconds.
func (w Waits) countAbove(milliseconds float64) (total float64) {
	for bound, count := range w.Counts {
		if float64(bound) > milliseconds*1000 {
			total += count
		}
	}
	return total
}

// getMilliseconds interpolates a quantile within its bucket.
func (w Waits) getMilliseconds(quantile float64) float64 {
	remaining := quantile * w.countAbove(0)
	for _, bound := range slices.Sorted(maps.Keys(w.Counts)) {
		if remaining -= w.Counts[bound]; remaining <= 0 {
			return float64(bound) / 1000 * math.Pow(queuewait.BucketFactor, remaining/w.Counts[bound])
		}
	}
	return 0
}

// Package queuewait measures how long the work of S3 clients waits in each queue of
// the process. Background work must not be observed.
package queuewait

import (
	"runtime/metrics"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// MetricName is the name of the histogram. Its label "queue" has the queue's name.
const MetricName = "poolstore_client_queue_wait_seconds"

// BucketFactor is the ratio of adjacent bucket bounds. It resolves a change of a quarter after interpolation.
const BucketFactor = 1.5

const (
	metricHelp = "Time that client work waited, by queue."
	// schedulerQueue is the Go runtime's run queue. The runtime samples goroutines of every class.
	schedulerQueue = "go_scheduler"
)

var (
	bucketBounds = prometheus.ExponentialBuckets(0.0001, BucketFactor, 29) // 0.1 ms to 8.5 s
	waits        = prometheus.NewHistogramVec(prometheus.HistogramOpts{Name: MetricName, Help: metricHelp, Buckets: bucketBounds}, []string{"queue"})
	description  = prometheus.NewDesc(MetricName, metricHelp, []string{"queue"}, nil)
)

// Queue is the histogram of one queue. It is safe for concurrent use.
type Queue struct{ observer prometheus.Observer }

// NewQueue returns the queue with the given snake_case name. Equal names share a histogram.
func NewQueue(name string) *Queue { return &Queue{waits.WithLabelValues(name)} }

// Observe records one wait. Record waits of zero too, so that quantiles cover all client work.
func (q *Queue) Observe(wait time.Duration) { q.observer.Observe(wait.Seconds()) }

// ObserveSince records a wait from start until now.
func (q *Queue) ObserveSince(start time.Time) { q.Observe(time.Since(start)) }

// Collector exports all queues of the process.
type Collector struct{}

// Describe implements prometheus.Collector.
func (Collector) Describe(descriptions chan<- *prometheus.Desc) { waits.Describe(descriptions) }

// Collect implements prometheus.Collector.
func (Collector) Collect(collected chan<- prometheus.Metric) {
	waits.Collect(collected)
	collected <- readSchedulerWaits()
}

// readSchedulerWaits converts the runtime's finer histogram to bucketBounds.
func readSchedulerWaits() prometheus.Metric {
	samples := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(samples)
	histogram := samples[0].Value.Float64Histogram()
	cumulativeCounts := make(map[float64]uint64, len(bucketBounds))
	var totalCount uint64
	var totalSeconds float64
	for index, count := range histogram.Counts {
		seconds := max(histogram.Buckets[index], 0)
		totalCount += count
		totalSeconds += seconds * float64(count)
		for _, bound := range bucketBounds {
			if seconds < bound {
				cumulativeCounts[bound] += count
			}
		}
	}
	return prometheus.MustNewConstHistogram(description, totalCount, totalSeconds, cumulativeCounts, schedulerQueue)
}

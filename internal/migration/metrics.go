package migration

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// step is one of the five steps of a batch.
type step string

const (
	stepCopy          step = "copy"
	stepVerifyData    step = "verify_data"
	stepImport        step = "import"
	stepVerifyRecords step = "verify_records"
	stepRemove        step = "remove"
)

// TestHookAfterStep lets a test program hold a worker after a step, which it gets by
// the name that the step has in metrics. It must be set before any Service exists.
var TestHookAfterStep func(step string)

type metrics struct {
	stepSeconds     *prometheus.CounterVec
	stepRecords     *prometheus.CounterVec
	copiedBytes     prometheus.Counter
	rewrittenBytes  prometheus.Counter
	scannedRecords  prometheus.Counter
	retries         prometheus.Counter
	recordsInFlight prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	describe := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Namespace: "poolstore", Subsystem: "migration", Name: name, Help: help}
	}
	newCounter := func(name, help string) prometheus.Counter { return factory.NewCounter(describe(name, help)) }
	newStepCounters := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(describe(name, help), []string{"step"})
	}
	return &metrics{
		stepSeconds: newStepCounters("step_seconds_total", "Time that this node's workers spent in each step."),
		stepRecords: newStepCounters("step_records_total", "Records that this node's workers took through each step."),
		copiedBytes: newCounter("copied_bytes_total",
			"Body bytes that this node's workers copied, repeated copies included."),
		rewrittenBytes: newCounter("rewritten_bytes_total",
			"Body bytes that stay on a source and were rewritten to free the space of moved ones."),
		scannedRecords: newCounter("scanned_records_total",
			"Records that this node read from a source's catalog to order their bodies by position."),
		retries: newCounter("retries_total", "Batches that this node dispatched again after a failure."),
		recordsInFlight: factory.NewGauge(prometheus.GaugeOpts(describe("records_in_flight",
			"Records in the unfinished batches that this node has dispatched."))),
	}
}

// finishStep records that recordCount records have completed a step that began at start.
func (m *metrics) finishStep(finished step, start time.Time, recordCount int) {
	m.stepSeconds.WithLabelValues(string(finished)).Add(time.Since(start).Seconds())
	m.stepRecords.WithLabelValues(string(finished)).Add(float64(recordCount))
	if TestHookAfterStep != nil {
		TestHookAfterStep(string(finished))
	}
}

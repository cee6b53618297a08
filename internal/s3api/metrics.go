package s3api

import (
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	requests      *prometheus.CounterVec
	durations     *prometheus.HistogramVec
	errors        *prometheus.CounterVec
	receivedBytes atomic.Int64
	sentBytes     atomic.Int64
	series        sync.Map // of seriesKey to *requestSeries; it avoids hashing the labels of every request
}

type seriesKey struct {
	route  *route
	status int
}

type requestSeries struct {
	count    prometheus.Counter
	duration prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer, admission *admission) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		requests: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "poolstore_s3_requests_total", Help: "S3 requests by operation and HTTP status.",
		}, []string{"operation", "status"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "poolstore_s3_request_duration_seconds", Help: "Duration of S3 requests, including the transfer of bodies.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		}, []string{"operation"}),
		errors: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "poolstore_s3_errors_total", Help: "Failed S3 requests by S3 error code.",
		}, []string{"code"}),
	}
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "poolstore_s3_received_bytes_total", Help: "Bytes of S3 request bodies.",
	}, func() float64 { return float64(m.receivedBytes.Load()) })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "poolstore_s3_sent_bytes_total", Help: "Bytes of S3 response bodies.",
	}, func() float64 { return float64(m.sentBytes.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "poolstore_s3_requests_in_flight", Help: "S3 requests in progress.",
	}, func() float64 {
		return float64(admission.slots.getUsed() + admission.waitSlots.getUsed() + admission.formCount.Load())
	})
	return m
}

func (m *metrics) observeRequest(r *request, duration time.Duration) {
	cached, found := m.series.Load(seriesKey{r.route, r.status})
	if !found {
		cached = &requestSeries{
			count:    m.requests.WithLabelValues(r.route.operation, strconv.Itoa(r.status)),
			duration: m.durations.WithLabelValues(r.route.operation),
		}
		m.series.Store(seriesKey{r.route, r.status}, cached)
	}
	series := cached.(*requestSeries)
	series.count.Inc()
	series.duration.Observe(duration.Seconds())
	m.receivedBytes.Add(r.receivedBytes)
	m.sentBytes.Add(r.sentBytes)
}

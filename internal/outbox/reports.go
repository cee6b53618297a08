package outbox

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

type metrics struct {
	service                            *Service
	delivered, dropped, failedRequests *prometheus.CounterVec
	delay                              *prometheus.HistogramVec
	backlog, age, isFull               *prometheus.Desc
}

type targetMetrics struct {
	delivered, dropped, failedRequests prometheus.Counter
	delay                              prometheus.Observer
}

func newMetrics(registerer prometheus.Registerer, service *Service) *metrics {
	factory, labels := promauto.With(registerer), []string{"target", "set"}
	newCounter := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, labels[:1])
	}
	m := &metrics{
		service:        service,
		delivered:      newCounter("poolstore_outbox_delivered_total", "Events that a target has acknowledged."),
		dropped:        newCounter("poolstore_outbox_dropped_total", "Events discarded on an operator's command."),
		failedRequests: newCounter("poolstore_outbox_failed_requests_total", "Requests to a target that failed. Their events are sent again."),
		delay: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "poolstore_outbox_delivery_seconds", Help: "Time from a change to the target's acknowledgement of its event.",
			Buckets: []float64{0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 15, 60, 600, 3600},
		}, labels[:1]),
		backlog: prometheus.NewDesc("poolstore_outbox_backlog", "Undelivered events in a set that this node leads.", labels, nil),
		age:     prometheus.NewDesc("poolstore_outbox_backlog_age_seconds", "Age of the oldest of them.", labels, nil),
		isFull:  prometheus.NewDesc("poolstore_outbox_backlog_full", "1 while a bucket's backlog makes the set refuse its writes.", labels, nil),
	}
	if registerer != nil {
		registerer.MustRegister(m)
	}
	return m
}

func (m *metrics) getTargetMetrics(target string) targetMetrics {
	return targetMetrics{
		m.delivered.WithLabelValues(target), m.dropped.WithLabelValues(target), m.failedRequests.WithLabelValues(target),
		m.delay.WithLabelValues(target),
	}
}

func (m *targetMetrics) recordDelivery(records []catalog.OutboxRecord, now time.Time) {
	m.delivered.Add(float64(len(records)))
	for index := range records {
		m.delay.Observe(time.Duration(now.UnixNano() - records[index].CommitTime).Seconds())
	}
}

// Describe implements prometheus.Collector.
func (m *metrics) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- m.backlog
	descriptions <- m.age
	descriptions <- m.isFull
}

// Collect implements prometheus.Collector.
func (m *metrics) Collect(collected chan<- prometheus.Metric) {
	isListed := map[string]bool{} // the next term of a set can begin before the last has ended
	for _, o := range m.service.listSets() {
		set := strconv.Itoa(int(o.set.ID()))
		if o.ctx.Err() != nil || isListed[set] {
			continue
		}
		isListed[set] = true
		sums := map[string]catalog.Backlog{}
		for name := range settings.Targets.List(m.service.config.View.GetSettings()) {
			sums[name] = catalog.Backlog{}
		}
		addByTarget(sums, o.listBacklogs())
		for target, sum := range sums {
			fullValue := 0.0
			if sum.IsFull {
				fullValue = 1
			}
			collected <- prometheus.MustNewConstMetric(m.backlog, prometheus.GaugeValue, float64(sum.Count), target, set)
			collected <- prometheus.MustNewConstMetric(m.age, prometheus.GaugeValue, sum.Age.Seconds(), target, set)
			collected <- prometheus.MustNewConstMetric(m.isFull, prometheus.GaugeValue, fullValue, target, set)
		}
	}
}

func addByTarget(sums map[string]catalog.Backlog, backlogs []catalog.Backlog) {
	for _, backlog := range backlogs {
		sum := sums[backlog.GetLabel()]
		sum.OutboxQueue = backlog.OutboxQueue
		sum.Add(backlog)
		sums[backlog.GetLabel()] = sum
	}
}

// isReportable is false for the copying of existing versions while it works, however long it takes.
func isReportable(backlog catalog.Backlog) bool {
	return backlog.IsFull || backlog.Age >= reportedAge && (backlog.Kind != record.KindResync || backlog.LastError != "")
}

// reportFaults reports each target's old or full backlogs, over all sets that the node leads.
func (s *Service) reportFaults() {
	sums := map[string]catalog.Backlog{}
	for _, o := range s.listSets() {
		addByTarget(sums, o.listBacklogs())
	}
	for target, sum := range sums {
		if !isReportable(sum) {
			continue
		}
		report := fault.Report{
			Kind: fault.EventBacklog, Subject: "target " + target, IsAdvice: !sum.IsFull,
			Cause: fmt.Sprintf("%d events wait in the sets that this node leads, the oldest for %v", sum.Count, sum.Age.Round(time.Second)),
			Remedy: fmt.Sprintf("repair the receiver, or correct the target with `poolstore target add %[1]s`; `poolstore target list` "+
				"shows each backlog, and `poolstore target drop-backlog %[1]s` discards it", target),
		}
		if sum.Kind != record.KindEvent {
			report.Kind, report.Subject = fault.ReplicationBacklog, "bucket "+sum.Target
			report.Cause = strings.Replace(report.Cause, "events", "changes", 1)
			report.Remedy = fmt.Sprintf("see `poolstore replication status %s`; deleting the bucket's replication configuration discards the backlog", sum.Target)
		}
		if sum.IsFull {
			report.Cause += ", and writes that would add one get SlowDown"
		}
		if sum.LastError != "" {
			report.Cause += "; the last request failed: " + sum.LastError
		}
		s.config.Faults.SetReportFor(3*reportInterval, report)
	}
}

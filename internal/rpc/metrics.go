package rpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	messages                                     []prometheus.Counter // by the method's high byte
	writes                                       prometheus.Counter
	sentBytes                                    prometheus.Counter
	backgroundSentBytes, backgroundReceivedBytes prometheus.Counter
	dialFailures                                 prometheus.Counter
	refusedConnections                           prometheus.Counter
	connections                                  prometheus.Gauge
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	m := &metrics{
		writes:             newCounter("poolstore_rpc_write_batches_total", "Batches of frames written to other nodes."),
		sentBytes:          newCounter("poolstore_rpc_sent_bytes_total", "Bytes sent to other nodes, before encryption."),
		dialFailures:       newCounter("poolstore_rpc_dial_failures_total", "Failed attempts to connect to another node."),
		refusedConnections: newCounter("poolstore_rpc_refused_connections_total", "Incoming connections that failed the handshake."),
		connections:        factory.NewGauge(prometheus.GaugeOpts{Name: "poolstore_rpc_connections", Help: "Open node-to-node connections, incoming and outgoing."}),
	}
	backgroundBytes := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "poolstore_link_background_bytes_total", Help: "Bytes of background work exchanged with other nodes, before encryption.",
	}, []string{"direction"})
	m.backgroundSentBytes, m.backgroundReceivedBytes = backgroundBytes.WithLabelValues("sent"), backgroundBytes.WithLabelValues("received")
	messages := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "poolstore_rpc_messages_total", Help: "Requests and one-way messages sent to other nodes.",
	}, []string{"service"})
	for _, service := range []string{"other", "replica", "extent", "catalog", "control", "objects", "migration", "repair", "lifecycle", "node", "admin"} {
		m.messages = append(m.messages, messages.WithLabelValues(service))
	}
	return m
}

func (m *metrics) countMessage(method Method) {
	index := int(method >> 8)
	if index >= len(m.messages) {
		index = 0
	}
	m.messages[index].Inc()
}

func registerLinkMetrics(registerer prometheus.Registerer, link *Link) {
	factory := promauto.With(registerer)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "poolstore_link_admitted_bytes_per_second", Help: "Rate at which the node may send background work, and receive it, while it has clients.",
	}, link.GetBudget)
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "poolstore_link_queue_delay_seconds", Help: "Recent excess of a round trip to other nodes over the shortest one.",
	}, func() float64 { return link.meanDelay.getValue().Seconds() })
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "poolstore_link_limited_seconds_total", Help: "Time in which the node's link held background work back, summed over both directions.",
	}, func() float64 {
		return (link.sendGate.GetStatistics().LimitedTime + link.receiveGate.GetStatistics().LimitedTime).Seconds()
	})
}

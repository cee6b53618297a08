package extent

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// clientMetrics has the counters of all users of a memberClient.
type clientMetrics struct {
	recoveredBytes, decodedBytes, narrowExtents, failovers, repairedBytes prometheus.Counter
}

func newClientMetrics(registerer prometheus.Registerer) clientMetrics {
	return clientMetrics{
		recoveredBytes: protocol.NewCounter(
			registerer,
			"recovered_bytes_total",
			"Bytes that readers took from parity or a tail journal.",
		),
		decodedBytes: protocol.NewCounter(
			registerer,
			"decoded_bytes_total",
			"Bytes that moves decoded from parity, in place of a read of a busy or absent drive.",
		),
		narrowExtents: protocol.NewCounter(
			registerer,
			"narrow_extents_total",
			"Extents opened without some drives of their set.",
		),
		failovers: protocol.NewCounter(
			registerer,
			"failovers_total",
			"Extents that a writer left after a drive failure.",
		),
		repairedBytes: protocol.NewCounter(registerer, "repaired_bytes_total", "Shard bytes rewritten by repair."),
	}
}

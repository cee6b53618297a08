package members

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/extent/protocol"
)

// Metrics has the counters of all users of a Client.
type Metrics struct {
	RecoveredBytes, DecodedBytes, narrowExtents, Failovers, RepairedBytes prometheus.Counter
}

func newClientMetrics(registerer prometheus.Registerer) Metrics {
	return Metrics{
		RecoveredBytes: protocol.NewCounter(
			registerer,
			"recovered_bytes_total",
			"Bytes that readers took from parity or a tail journal.",
		),
		DecodedBytes: protocol.NewCounter(
			registerer,
			"decoded_bytes_total",
			"Bytes that moves decoded from parity, in place of a read of a busy or absent drive.",
		),
		narrowExtents: protocol.NewCounter(
			registerer,
			"narrow_extents_total",
			"Extents opened without some drives of their set.",
		),
		Failovers: protocol.NewCounter(
			registerer,
			"failovers_total",
			"Extents that a writer left after a drive failure.",
		),
		RepairedBytes: protocol.NewCounter(registerer, "repaired_bytes_total", "Shard bytes rewritten by repair."),
	}
}

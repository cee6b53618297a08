package drivestore

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/extent/protocol"
)

type serverMetrics struct {
	writtenBytes, readBytes, journalBytes, syncs, corruptReads prometheus.Counter
}

func newServerMetrics(registerer prometheus.Registerer) serverMetrics {
	return serverMetrics{
		writtenBytes: protocol.NewCounter(registerer, "written_bytes_total", "Bytes written to shard files."),
		readBytes:    protocol.NewCounter(registerer, "read_bytes_total", "Bytes read from shard files."),
		journalBytes: protocol.NewCounter(registerer, "journal_bytes_total", "Bytes written to tail journals."),
		syncs:        protocol.NewCounter(registerer, "syncs_total", "Syncs of shard files and tail journals."),
		corruptReads: protocol.NewCounter(
			registerer,
			"corrupt_reads_total",
			"Reads that found a corrupt or unreadable frame.",
		),
	}
}

func (s *Server) registerStagedBytes() {
	options := prometheus.GaugeOpts{
		Name: "poolstore_extent_staged_bytes",
		Help: "Bytes in this node's journals that wait for their stripes.",
	}
	promauto.With(s.config.Registerer).NewGaugeFunc(options, func() float64 { return float64(s.GetStagedBytes()) })
}

// GetStagedBytes returns the live bytes of all journals.
func (s *Server) GetStagedBytes() (total int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, attached := range s.stores {
		for _, journal := range attached.journal.journals {
			total += journal.GetLiveBytes()
		}
	}
	return total
}

package extent

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type serverMetrics struct {
	writtenBytes, readBytes, journalBytes, syncs, corruptReads prometheus.Counter
}

type clientMetrics struct {
	recoveredBytes, narrowExtents, failovers, repairedBytes prometheus.Counter
}

func newCounter(registerer prometheus.Registerer, name, help string) prometheus.Counter {
	return promauto.With(registerer).NewCounter(prometheus.CounterOpts{Namespace: "poolstore", Subsystem: "extent", Name: name, Help: help})
}

func newServerMetrics(registerer prometheus.Registerer) serverMetrics {
	return serverMetrics{
		writtenBytes: newCounter(registerer, "written_bytes_total", "Bytes written to shard files."),
		readBytes:    newCounter(registerer, "read_bytes_total", "Bytes read from shard files."),
		journalBytes: newCounter(registerer, "journal_bytes_total", "Bytes written to tail journals."),
		syncs:        newCounter(registerer, "syncs_total", "Syncs of shard files and tail journals."),
		corruptReads: newCounter(registerer, "corrupt_reads_total", "Reads that found a corrupt or unreadable frame."),
	}
}

func newClientMetrics(registerer prometheus.Registerer) clientMetrics {
	return clientMetrics{
		recoveredBytes: newCounter(registerer, "recovered_bytes_total", "Bytes that readers took from parity or a tail journal."),
		narrowExtents:  newCounter(registerer, "narrow_extents_total", "Extents opened without some drives of their set."),
		failovers:      newCounter(registerer, "failovers_total", "Extents that a writer left after a drive failure."),
		repairedBytes:  newCounter(registerer, "repaired_bytes_total", "Shard bytes rewritten by repair."),
	}
}

func (s *Server) registerStagedBytes() {
	options := prometheus.GaugeOpts{Name: "poolstore_extent_staged_bytes", Help: "Bytes in this node's journals that wait for their stripes."}
	promauto.With(s.config.Registerer).NewGaugeFunc(options, func() (total float64) {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		for _, attached := range s.stores {
			for _, journal := range attached.journal.journals {
				total += float64(journal.GetLiveBytes())
			}
		}
		return total
	})
}

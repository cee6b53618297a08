package repair

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// Status describes the health of one set's extents.
type Status struct {
	// OfflineMembers holds indexes into the set's members.
	OfflineMembers []int
	// IsChecking is true while the files of a new or restarted drive are being checked and rebuilt.
	IsChecking bool
	// IncompleteMembers holds the indexes of the members that are offline or unchecked, or
	// that have not recorded their shard of an extent as complete and synced, if a record references it or still can.
	IncompleteMembers []int
	// UncheckedMembers are in IncompleteMembers only because this leader has not finished its first inventory of them.
	UncheckedMembers []int
	// PendingExtents counts the extents that are known to need repair.
	PendingExtents int
	// UnrecoverableExtents lists the first of the UnrecoverableCount extents
	// with a stripe that has lost more than its parity.
	UnrecoverableCount   int
	UnrecoverableExtents []record.ExtentID
	// HasKeptExtents is set from an override or a rollback until the operator releases its extents.
	HasKeptExtents bool
	// RepairedBytes counts the shard bytes rewritten under the current leader.
	RepairedBytes int64
	Extents       ExtentTotals
	Scrub         ScrubStatus
}

// ExtentTotals sums a set's extent table. Sizes are logical.
type ExtentTotals struct {
	Count int
	Open  int
	// Narrow counts the extents that were written without some of the set's drives.
	Narrow      int
	StoredBytes int64
	LiveBytes   int64
	// DeadBytes is what a rewrite of all closed extents would free. Their record lists are neither live nor dead.
	DeadBytes int64
}

// ScrubStatus describes the running or last scrub. Times are zero if there was none.
type ScrubStatus struct {
	IsRunning bool
	// IsRequested distinguishes an operator's scrub from the slower periodic one.
	IsRequested        bool
	StartTime, EndTime time.Time
	CheckedExtents     int
	// CheckedBytes and TotalBytes are logical.
	CheckedBytes, TotalBytes int64
	// CorruptShards counts the shards found missing or corrupt, RepairedShards those then rebuilt.
	CorruptShards, RepairedShards int
	// SkippedShards counts the shards on drives that did not respond.
	SkippedShards        int
	UnrecoverableExtents int
}

type metrics struct {
	droppedExtents, compactedBytes, scrubbedBytes prometheus.Counter
	extents                                       *prometheus.GaugeVec
}

func newMetrics(registerer prometheus.Registerer) metrics {
	factory := promauto.With(registerer)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "poolstore_repair_" + name, Help: help})
	}
	return metrics{
		droppedExtents: newCounter("dropped_extents_total", "Unreferenced extents dropped."),
		compactedBytes: newCounter("compacted_bytes_total", "Logical bytes rewritten by compaction and widening."),
		scrubbedBytes:  newCounter("scrubbed_bytes_total", "Logical bytes checked by the scrubber."),
		extents: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "poolstore_repair_extents", Help: "Extents that need attention, in the sets that this node leads.",
		}, []string{"set", "state"}),
	}
}

func (m metrics) recordStatus(set clustermap.SetID, status Status) {
	for state, count := range map[string]int{
		"pending": status.PendingExtents, "narrow": status.Extents.Narrow, "unrecoverable": status.UnrecoverableCount,
	} {
		m.extents.WithLabelValues(strconv.Itoa(int(set)), state).Set(float64(count))
	}
}

func (m metrics) forgetSet(set clustermap.SetID) {
	m.extents.DeletePartialMatch(prometheus.Labels{"set": strconv.Itoa(int(set))})
}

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
	// Drives has, by member, the drive that the other fields describe, or 0 if it is offline. The leader's map may be stale.
	Drives []clustermap.DriveID `json:"Drives,omitempty"`
	// OfflineMembers holds indexes into the set's members.
	OfflineMembers []int `json:"OfflineMembers"`
	// IsChecking is true while the files of a new or restarted drive are being checked and rebuilt.
	IsChecking bool `json:"IsChecking"`
	// IncompleteMembers holds the indexes of the members that are offline or unchecked, or
	// that have not recorded their shard of an extent as complete and synced, if a record references it or still can.
	IncompleteMembers []int `json:"IncompleteMembers"`
	// UncheckedMembers are in IncompleteMembers only because this leader has not finished its first inventory of them.
	UncheckedMembers []int `json:"UncheckedMembers"`
	// PendingExtents counts the extents that are known to need repair.
	PendingExtents int `json:"PendingExtents"`
	// BlockedExtents counts those of them that are complete on every member except OfflineMembers.
	BlockedExtents int `json:"BlockedExtents,omitempty"`
	// UnrecoverableExtents lists the first of the UnrecoverableCount extents
	// with a stripe that has lost more than its parity.
	UnrecoverableCount   int               `json:"UnrecoverableCount"`
	UnrecoverableExtents []record.ExtentID `json:"UnrecoverableExtents"`
	// UnsalvagedCount counts those of them whose readable bodies, which have no redundancy, are not yet copied to other extents.
	UnsalvagedCount int `json:"UnsalvagedCount,omitempty"`
	// HasRetainedExtents is set from an override or a rollback until the operator releases its extents.
	HasRetainedExtents bool `json:"HasKeptExtents"`
	// RepairedBytes counts the shard bytes that the current leader has rewritten in the current rebuild, or else in the last one.
	RepairedBytes int64        `json:"RepairedBytes"`
	Extents       ExtentTotals `json:"Extents"`
	Scrub         ScrubStatus  `json:"Scrub"`
}

// hasRepairWork ignores the extents that wait for an offline member or cannot be recovered.
func (s *Status) hasRepairWork() bool {
	return s.IsChecking || s.PendingExtents > s.BlockedExtents+s.UnrecoverableCount
}

// ExtentTotals sums a set's extent table. Sizes are logical.
type ExtentTotals struct {
	Count int `json:"Count"`
	Open  int `json:"Open"`
	// Narrow counts the extents that were written without some of the set's drives.
	Narrow      int   `json:"Narrow"`
	StoredBytes int64 `json:"StoredBytes"`
	LiveBytes   int64 `json:"LiveBytes"`
	// DeadBytes is what a rewrite of all closed extents would free. Their record lists are neither live nor dead.
	DeadBytes int64 `json:"DeadBytes"`
}

// ScrubStatus describes the running or last scrub. Times are zero if there was none.
type ScrubStatus struct {
	IsRunning bool `json:"IsRunning"`
	// IsRequested distinguishes an operator's scrub from the slower periodic one.
	IsRequested    bool      `json:"IsRequested"`
	StartTime      time.Time `json:"StartTime"`
	EndTime        time.Time `json:"EndTime"`
	CheckedExtents int       `json:"CheckedExtents"`
	// CheckedBytes and TotalBytes are logical.
	CheckedBytes int64 `json:"CheckedBytes"`
	TotalBytes   int64 `json:"TotalBytes"`
	// CorruptShards counts the shards found missing or corrupt, RepairedShards those then rebuilt.
	CorruptShards  int `json:"CorruptShards"`
	RepairedShards int `json:"RepairedShards"`
	// SkippedShards counts the shards on drives that did not respond.
	SkippedShards        int `json:"SkippedShards"`
	UnrecoverableExtents int `json:"UnrecoverableExtents"`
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

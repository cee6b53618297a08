package recovery

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The marks lag, and none shows that only the hard disks were rolled back. Both can be seen only in a catalog that has
// applied its whole log, so a leader checks them once in each term, before it opens, closes or repairs an extent.

// ClusterVersion is the newest map and settings that a catalog or a node knows.
type ClusterVersion struct {
	Epoch            clustermap.Epoch
	SettingsRevision uint64
}

// TermEvidence is what a new leader of a set knows.
type TermEvidence struct {
	// NextExtentID is the catalog's. HighestStoredID is the highest under which any of all but m drives holds bytes.
	NextExtentID, HighestStoredID uint64
	// Applied is from the catalog, and View from the node, whose drives store it.
	Applied, View ClusterVersion

	// FollowsColdStart means that the replica leads for the first time since a Decision with IsColdStart.
	FollowsColdStart  bool
	AreDrivesRestored bool // of that Decision
	// HasQuarantined and HasReleased mean that an entry since that cold start has quarantined or released extents.
	HasQuarantined, HasReleased bool
}

// TermDecision lists the entries that the leader must log first.
type TermDecision struct {
	// WaitReason, unless empty, forbids any write to the drives. It ends with a newer view, as from
	// the original drives, or with an override of the control group.
	WaitReason string
	// KeepsUnknownExtents means that the catalog has lost the entries that opened extents. It holds during a wait too.
	KeepsUnknownExtents bool
	// KeepsStagedBodies means that repair would write them to copies, and release the pieces that the original drives need.
	KeepsStagedBodies bool
	// SkipsExtentIDs covers the m drives that may hold unacknowledged pieces under IDs which a rollback has lost.
	SkipsExtentIDs bool
	// QuarantinesExtents means that a rollback may have lost records of the open extents, and left no trace.
	QuarantinesExtents bool
}

// DecideTerm returns what must precede a leader's first write to the drives.
func DecideTerm(e TermEvidence) TermDecision {
	decision := TermDecision{KeepsUnknownExtents: e.HighestStoredID >= max(e.NextExtentID, 1)}
	if e.View.Epoch < e.Applied.Epoch || e.View.SettingsRevision < e.Applied.SettingsRevision {
		decision.WaitReason = fmt.Sprintf("map epoch %d and settings revision %d, which the control group has not confirmed",
			e.Applied.Epoch, e.Applied.SettingsRevision)
		return decision
	}
	decision.KeepsStagedBodies = e.FollowsColdStart && e.AreDrivesRestored && !e.HasReleased
	decision.SkipsExtentIDs, decision.QuarantinesExtents = e.FollowsColdStart, e.FollowsColdStart && !e.HasQuarantined
	return decision
}

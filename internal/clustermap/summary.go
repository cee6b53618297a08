package clustermap

import (
	"sort"
	"time"
)

// SetSummary is what a set's leader reports to the control group. Its size does not depend on the stored data.
type SetSummary struct {
	Epoch            Epoch  `json:"Epoch"` // the newest map epoch applied in the set's log
	Run              RunID  `json:"Run"`   // the run applied with that epoch, or zero
	SettingsRevision uint64 `json:"SettingsRevision"`
	SettingsDigest   uint64 `json:"SettingsDigest,omitempty"` // as in settings.Version
	Leader           NodeID `json:"Leader"`
	AppliedIndex     uint64 `json:"AppliedIndex"`
	Generation       uint64 `json:"Generation,omitempty"` // as in CommitMark
	// IntactParent is the generation that Generation continues, if its override has kept a quorum.
	IntactParent uint64        `json:"IntactParent,omitempty"`
	Stored       VersionCounts `json:"Stored"` // every record in the set, sealed slots included
	Sealed       VersionCounts `json:"Sealed"` // the part of Stored that is in sealed slots
	Walk         WalkReport    `json:"Walk"`
	// CatalogFull means that the set refuses new records, because its voters' filesystems are full.
	CatalogFull bool `json:"CatalogFull"`
	// CatalogAvailableBytes is the least room that a voter has for new records.
	CatalogAvailableBytes int64        `json:"CatalogAvailableBytes"`
	WalkActivity          WalkActivity `json:"WalkActivity"`
	// CatalogBytes estimates the leader's tables without their deleted records. It needs format version 6.
	CatalogBytes int64 `json:"CatalogBytes,omitempty"`
	// IsStagingBlocked means that the set refuses new bodies, because too few of its journals take them.
	IsStagingBlocked bool       `json:"IsStagingBlocked,omitempty"`
	Load             LeaderLoad `json:"Load,omitzero"`
	// PositionSkips is at least as new as AppliedIndex.
	PositionSkips PositionSkips `json:"PositionSkips,omitempty"`
	Position      uint64        `json:"Position,omitempty"` // as in CommitMark
	// AbandonmentEpoch is that of the last abandonment whose fence the set has applied.
	AbandonmentEpoch Epoch `json:"AbandonmentEpoch,omitempty"`
	// IsUnverified is set only by the release of format version 4, which serves before it has heard the witnesses.
	// No mark advances to such a summary, because that would refuse the original drives.
	IsUnverified bool `json:"IsUnverified,omitempty"`
	// Archive is nil unless the set archives its catalog.
	Archive *ArchiveSummary `json:"Archive,omitempty"`
	// UnheldLoss is nil unless the set has lost changes for which the control leader has not confirmed a deletion hold.
	// It points to the zero value while the set has yet to log an override.
	UnheldLoss *CatalogLoss `json:"UnheldLoss,omitempty"`
}

// CatalogLoss is a loss of acknowledged changes that a set has detected in its own log. It needs format version 6.
type CatalogLoss struct {
	// Position is that of the entry which has recorded the loss.
	Position uint64 `json:"Position"`
	// HasLostEntries means that the set's log lacks entries. Epoch is the newest map epoch that it had applied then.
	HasLostEntries bool  `json:"HasLostEntries,omitempty"`
	Epoch          Epoch `json:"Epoch,omitempty"`
	// HasLostSettings means that an overridden control group has replaced the set's settings by older ones.
	HasLostSettings bool `json:"HasLostSettings,omitempty"`
}

// LeaderLoad describes a leader's key operations in the last seconds. It is zero unless it has been busy for a while.
type LeaderLoad struct {
	// MeanLatency is their typical duration on the leader, and MinLatency that of the best two seconds.
	MeanLatency time.Duration `json:"MeanLatency"`
	MinLatency  time.Duration `json:"MinLatency"`
	RequestRate float64       `json:"RequestRate"` // per second
	// CommitTailLatency is the usual 90th percentile of the commits in the last 30 s. It is zero if they are few.
	CommitTailLatency time.Duration `json:"CommitTailLatency,omitempty"`
}

// SlotCounts counts the records that one set holds for one slot.
type SlotCounts struct {
	Slot Slot
	VersionCounts
}

// SetUsage is a set's input to the planner.
type SetUsage struct {
	Slots  []SlotCounts // owned and sealed slots that are not empty, in order
	Sealed []SlotRange  // slots for which the set is a source
}

// listSlots returns the part of Slots that is within slots.
func (u SetUsage) listSlots(slots SlotRange) []SlotCounts {
	first := sort.Search(len(u.Slots), func(index int) bool { return u.Slots[index].Slot >= slots.First })
	end := sort.Search(len(u.Slots), func(index int) bool { return u.Slots[index].Slot > slots.Last })
	return u.Slots[first:end]
}

package clustermap

import (
	"slices"
	"time"
)

// ArchiveSummary describes the copy of a set's catalog on its hard disks. It is zero while a new leader looks for it.
type ArchiveSummary struct {
	// RecoveryPoint precedes every request that a restore would lose. Staged bodies may be older.
	RecoveryPoint time.Time `json:"RecoveryPoint,omitzero"`
	// SettingsRevision is at most the revision that a restore would find.
	SettingsRevision uint64 `json:"SettingsRevision,omitempty"`
	Bytes            int64  `json:"Bytes,omitempty"` // without parity
}

// IsSkipped reports whether position can only be that of a state which the catalog has lost.
func (s PositionSkips) IsSkipped(position uint64) bool {
	return slices.ContainsFunc(s, func(skip PositionSkip) bool { return skip.Position-skip.Count <= position && position < skip.Position })
}

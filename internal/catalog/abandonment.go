package catalog

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// The opcodes with which an operator gives up what is lost. They need format version 5.
const (
	OpFenceAbandonedSets Opcode = 232 + iota
	OpMarkBodyLost
	// OpDropLostPart deletes a part of an open upload whose body a restore has lost.
	OpDropLostPart
	OpRestoreAliases
	// OpConfirmHold and the opcodes after it need format version 6.
	OpConfirmHold
	// OpCheckRemoteDelete is a key read. Its payload is the Task of a pending delete, and its reply one RemoteDeleteVerdict.
	OpCheckRemoteDelete
	// OpPurgeUnreachable is a guarded key write that deletes a version of a bucket that does not exist, or the parts of an upload that does not.
	OpPurgeUnreachable
	// OpRenewLostCopy queues the restore of a tiered version again, whose restored copy a set has lost.
	OpRenewLostCopy
	// OpListDamagedExtents returns the leader's ExtentDamage.
	OpListDamagedExtents
)

// ExtentDamage names the extents of a set in which a body may be unreadable.
type ExtentDamage struct {
	// Extents lack more shards than their parity, or have a stripe that a repair could not decode. They ascend.
	Extents []record.ExtentID `json:"Extents,omitempty"`
	// IsTruncated means that any extent above the last of Extents may be damaged too.
	IsTruncated bool `json:"IsTruncated,omitempty"`
	// IsChecking means that the leader has not compared every drive that answers with the catalog yet.
	IsChecking bool `json:"IsChecking,omitempty"`
}

// Affects reports whether a range of location is in an extent that may be damaged.
func (d *ExtentDamage) Affects(location record.Location) bool {
	return slices.ContainsFunc(location, func(span record.Range) bool {
		index, isFound := slices.BinarySearch(d.Extents, span.Extent)
		return isFound || d.IsTruncated && index == len(d.Extents)
	})
}

// Override describes the catalog from which a generation has continued.
type Override struct {
	Generation uint64           `json:"Generation"`
	Epoch      clustermap.Epoch `json:"Epoch"`
	// LastWriteTime is that of its last key write, in Unix nanoseconds.
	LastWriteTime int64           `json:"LastWriteTime"`
	NextExtent    record.ExtentID `json:"NextExtent"`
}

// ConfirmHoldCommand is the payload of OpConfirmHold. It ends the clustermap.CatalogLoss with Position, and no later one.
type ConfirmHoldCommand struct {
	Position uint64 `json:"Position"`
	// SettingsRevision has the deletion hold. The set must have reached it.
	SettingsRevision uint64 `json:"SettingsRevision"`
}

// RemoteDeleteVerdict is the owner's decision about a pending delete.
type RemoteDeleteVerdict byte

// The verdicts.
const (
	// RemoteDeleteFinished means that the task does not exist.
	RemoteDeleteFinished RemoteDeleteVerdict = iota
	// RemoteDeleteAllowed means that no set's record of the version names the object, and none ever will.
	RemoteDeleteAllowed
	// RemoteDeleteDeferred means that a deletion hold covers the key, or that a source's record still names the object.
	RemoteDeleteDeferred
	// RemoteDeleteCancelled means that the live version names the object, because a set has lost the change that queued the task.
	RemoteDeleteCancelled
)

// LossID changes whenever a set learns that any set has lost changes.
type LossID struct {
	SettingsRevision uint64           `json:"SettingsRevision"` // that has recorded the last loss
	AbandonmentEpoch clustermap.Epoch `json:"AbandonmentEpoch"` // until whose fence a lost target's receipts could still remove aliases
}

// RestoreAliasesCommand is the payload of OpRestoreAliases. It stores each of Aliases that the set lacks although it has the version.
type RestoreAliasesCommand struct {
	Aliases []record.Key `json:"Aliases,omitempty"`
	// CheckedAfter, unless it is zero, states that a scan which began after this loss has ended.
	CheckedAfter LossID `json:"CheckedAfter,omitzero"`
	// Progress, unless it is nil, lets the next leader resume the scan. It needs format version 6.
	Progress *AliasScanProgress `json:"Progress,omitempty"`
}

// AliasScanProgress states that a scan which began after Loss has restored the aliases of the versions up to LastKey.
type AliasScanProgress struct {
	Loss    LossID     `json:"Loss"`
	LastKey record.Key `json:"LastKey"`
}

// FenceAbandonedSetsCommand is the payload of OpFenceAbandonedSets. It removes Sets from every source list, voids
// their receipts, and refuses each later seal or acquisition of an epoch up to Epoch. It may be repeated.
type FenceAbandonedSetsCommand struct {
	Epoch clustermap.Epoch   `json:"Epoch"`
	Sets  []clustermap.SetID `json:"Sets"` // every set that was abandoned up to Epoch
	// SettingsRevision has the deletion holds of Sets. The set must have reached it.
	SettingsRevision uint64 `json:"SettingsRevision"`
}

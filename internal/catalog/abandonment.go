package catalog

import (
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
	// OpConfirmHold and OpCheckRemoteDelete need format version 6.
	OpConfirmHold
	// OpCheckRemoteDelete is a key read. Its payload is the Task of a pending delete, and its reply one RemoteDeleteVerdict.
	OpCheckRemoteDelete
)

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
}

// FenceAbandonedSetsCommand is the payload of OpFenceAbandonedSets. It removes Sets from every source list, voids
// their receipts, and refuses each later seal or acquisition of an epoch up to Epoch. It may be repeated.
type FenceAbandonedSetsCommand struct {
	Epoch clustermap.Epoch   `json:"Epoch"`
	Sets  []clustermap.SetID `json:"Sets"` // every set that was abandoned up to Epoch
	// SettingsRevision has the deletion holds of Sets. The set must have reached it.
	SettingsRevision uint64 `json:"SettingsRevision"`
}

package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// setState is the rarely changing part of a set's state. A published value is immutable.
type setState struct {
	Epoch         clustermap.Epoch       `json:"Epoch"`
	Run           clustermap.RunID       `json:"Run"` // zero while no run is active
	Slots         catalog.SlotTable      `json:"Slots"`
	DivertedSlots []clustermap.SlotRange `json:"KeptSlots,omitempty"` // as in catalog.EpochCommand

	RetainedExtents catalog.RetainedExtents `json:"KeptExtents,omitzero"`
	ReleaseIndex    uint64                  `json:"ReleaseIndex,omitempty"` // of the last release of RetainedExtents, from format version 4
	// QuarantineIndex is that of the last catalog.OpQuarantineExtents.
	QuarantineIndex uint64 `json:"QuarantineIndex,omitempty"`

	PositionSkips clustermap.PositionSkips `json:"PositionSkips,omitempty"`

	// RetryHorizon is at or after the signing time of each attempt that a stored retry supersedes. It is zero before the first.
	RetryHorizon int64 `json:"RetryHorizon,omitempty"`
	// HasArchive is set by catalog.OpStartArchive. catalog.OpSuspendArchive replaces it by IsArchiveSuspended.
	HasArchive         bool `json:"HasArchive,omitempty"`
	IsArchiveSuspended bool `json:"IsArchiveSuspended,omitempty"`

	// AbandonmentEpoch and AbandonedSets are those of the last catalog.FenceAbandonedSetsCommand.
	AbandonmentEpoch clustermap.Epoch   `json:"AbandonmentEpoch,omitempty"`
	AbandonedSets    []clustermap.SetID `json:"AbandonedSets,omitempty"`
	// AliasesCheckedAfter is that of the last catalog.RestoreAliasesCommand that had one.
	AliasesCheckedAfter catalog.LossID `json:"AliasesCheckedAfter,omitzero"`
	// AliasScan is the Progress of the last such command that had one, until the scan ends.
	AliasScan *catalog.AliasScanProgress `json:"AliasScan,omitempty"`
	// UnheldLoss lasts until a catalog.ConfirmHoldCommand. LastOverride is the last that has recorded one.
	UnheldLoss   clustermap.CatalogLoss `json:"UnheldLoss,omitzero"`
	LastOverride catalog.Override       `json:"LastOverride,omitzero"`

	settings *settings.Settings
	// committed is non-nil while the batch that produced this state is being
	// written, and is closed afterwards.
	committed chan struct{}
}

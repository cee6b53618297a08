package catalog

import "github.com/poolstore/poolstore/internal/clustermap"

// The opcodes with which an operator gives up what is lost. They need format version 5.
const (
	OpFenceAbandonedSets Opcode = 232 + iota
	OpMarkBodyLost
	// OpDropLostPart deletes a part of an open upload whose body a restore has lost.
	OpDropLostPart
)

// FenceAbandonedSetsCommand is the payload of OpFenceAbandonedSets. It removes Sets from every source list, voids
// their receipts, and refuses each later seal or acquisition of an epoch up to Epoch. It may be repeated.
type FenceAbandonedSetsCommand struct {
	Epoch clustermap.Epoch   `json:"Epoch"`
	Sets  []clustermap.SetID `json:"Sets"` // every set that was abandoned up to Epoch
	// SettingsRevision has the deletion holds of Sets. The set must have reached it.
	SettingsRevision uint64 `json:"SettingsRevision"`
}

package catalog

import "github.com/poolstore/poolstore/internal/clustermap"

// ResetSlotsCommand repeats the handoffs that an override has removed from a set's log.
type ResetSlotsCommand struct {
	// Stale is the set's state of some slots. The command has no effect if that has changed.
	Stale SlotState `json:"Stale"`
	// SealEpoch is that with which the slots' holder lists the set as a source, and Sources follow it in that list.
	// It is zero if the holder does not list the set: its records were then moved or deleted, and are discarded.
	SealEpoch clustermap.Epoch    `json:"SealEpoch"`
	Sources   []clustermap.Source `json:"Sources"`
}

// PurgeAbsentCommand deletes some of the records that a ResetSlotsCommand has discarded.
type PurgeAbsentCommand struct {
	// Slot names the partition, and Cursor the first key in it to visit. The reply is the next cursor, or nil at the end.
	Slot   clustermap.Slot `json:"Slot"`
	Cursor []byte          `json:"Cursor"`
}

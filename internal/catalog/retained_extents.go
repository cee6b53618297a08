package catalog

import (
	"slices"

	"github.com/poolstore/poolstore/internal/record"
)

// ExtentIDRange is the extent IDs from First to Last, inclusive.
type ExtentIDRange struct {
	First record.ExtentID `json:"First"`
	Last  record.ExtentID `json:"Last"`
}

// RetainedExtents names the shard files that may hold the bodies of log entries which a set has
// lost. They are neither deleted nor truncated until an operator releases them, or those in Deferred until their time.
type RetainedExtents struct {
	// Unknown has the IDs that the lost entries may have assigned.
	Unknown []ExtentIDRange `json:"Unknown"`
	// Unfinished has the extents that were open, to which the lost entries may have added bodies. It is sorted.
	Unfinished []record.ExtentID `json:"Unfinished"`
	// KeepsAllBodies stops compaction and the dropping of extents, and keeps all pieces of Unfinished:
	// for the originals of restored drives, or for diverged catalogs.
	KeepsAllBodies bool `json:"AreDrivesRestored,omitempty"`
	// RestoreTime is when the set last started on restored drives, in Unix milliseconds. It and Deferred need format version 5.
	RestoreTime int64         `json:"RestoreTime,omitempty"`
	Deferred    DeletionQueue `json:"Deferred,omitempty"`
}

// IsEmpty reports whether a release would change nothing.
func (k RetainedExtents) IsEmpty() bool { return len(k.Unknown) == 0 && len(k.Deferred) == 0 }

// IsUnknown reports whether id is in Unknown.
func (k RetainedExtents) IsUnknown(id record.ExtentID) bool { return containsExtent(k.Unknown, id) }

func containsExtent(ranges []ExtentIDRange, id record.ExtentID) bool {
	return slices.ContainsFunc(ranges, func(ids ExtentIDRange) bool { return ids.First <= id && id <= ids.Last })
}

// IsUnfinished reports whether id is in Unfinished.
func (k RetainedExtents) IsUnfinished(id record.ExtentID) bool {
	_, isFound := slices.BinarySearch(k.Unfinished, id)
	return isFound
}

// Contains reports whether the files of id are kept.
func (k RetainedExtents) Contains(id record.ExtentID) bool {
	return k.IsUnknown(id) || k.IsUnfinished(id) || k.Deferred.Contains(id)
}

// KeepExtentsCommand adds to a set's RetainedExtents, if it is for an override or the set has not assigned HighestStoredID.
type KeepExtentsCommand struct {
	// HighestStoredID is the highest ID under which a drive holds a shard or a piece.
	HighestStoredID record.ExtentID `json:"HighestStoredID"`
	IsOverride      bool            `json:"IsOverride"`
	// KeepsAllBodies and RestoreTime set those fields of RetainedExtents.
	KeepsAllBodies bool  `json:"AreDrivesRestored,omitempty"`
	RestoreTime    int64 `json:"RestoreTime,omitempty"`
	// HasLostEntries records a clustermap.CatalogLoss, once for each Generation that is not zero. Both need format version 6.
	HasLostEntries bool   `json:"HasLostEntries,omitempty"`
	Generation     uint64 `json:"Generation,omitempty"`
}

// SkipPositionsCommand advances a set's position past those of lost entries, whose version IDs clients may hold.
type SkipPositionsCommand struct {
	Count uint64 `json:"Count"`
}

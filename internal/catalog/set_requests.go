package catalog

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// CopyQuery asks a replica that has applied Position commands for its value of Key.
type CopyQuery struct {
	Key      record.Key `json:"Key"`
	Position uint64     `json:"Position"`
}

// PlaceholderCommand is the payload of OpStorePlaceholder.
type PlaceholderCommand struct {
	Key   record.Key      `json:"Key"`
	Value []byte          `json:"Value"` // the proposer's copy, so that all replicas derive the same placeholder
	Slot  clustermap.Slot `json:"Slot"`
	Now   int64           `json:"Now"`
}

// SlotCounters counts what a set stores for a slot.
type SlotCounters struct {
	clustermap.VersionCounts
	Records    int64 // of every kind, tombstones included
	Tombstones int64
}

// AddCounters adds other to c.
func (c *SlotCounters) AddCounters(other SlotCounters) {
	c.Add(other.VersionCounts)
	c.Records += other.Records
	c.Tombstones += other.Tombstones
}

// AppendSlotCounters appends the encoding of a slot and its counters.
func AppendSlotCounters(dst []byte, slot clustermap.Slot, c *SlotCounters) []byte {
	dst = codec.AppendUint16(dst, uint16(slot))
	for _, count := range [...]int64{c.Versions, c.Markers, c.Tiered, c.Bytes, c.Records, c.Tombstones} {
		dst = codec.AppendVarint(dst, count)
	}
	return dst
}

// ReadSlotCounters reads what AppendSlotCounters wrote.
func ReadSlotCounters(r *codec.Reader) (clustermap.Slot, SlotCounters) {
	slot := clustermap.Slot(r.Uint16())
	counts := clustermap.VersionCounts{Versions: r.Varint(), Markers: r.Varint(), Tiered: r.Varint(), Bytes: r.Varint()}
	return slot, SlotCounters{counts, r.Varint(), r.Varint()}
}

// CloseExtentCommand is the payload of OpCloseExtent.
type CloseExtentCommand struct {
	ID        record.ExtentID `json:"ID"`
	Length    int64           `json:"Length"`
	ListBytes int64           `json:"ListBytes,omitempty"`
}

// ListExtentsQuery is the payload of OpListExtents.
type ListExtentsQuery struct {
	After record.ExtentID `json:"After"`
	Last  record.ExtentID `json:"Last,omitempty"` // if not 0, the highest ID to list
	Limit int             `json:"Limit"`
}

// ExtentPage is the reply to OpListExtents.
type ExtentPage struct {
	Extents []extent.Descriptor `json:"Extents"`
	NextID  record.ExtentID     `json:"NextID"`
}

// EpochCommand is the payload of OpApplyEpoch.
type EpochCommand struct {
	Epoch clustermap.Epoch `json:"Epoch"`
	Run   clustermap.RunID `json:"Run"`
	// DivertedSlots are no part of Run, also if they are sealed: their data is where it belongs.
	DivertedSlots []clustermap.SlotRange `json:"KeptSlots,omitempty"`
}

// SealCommand is the payload of OpSeal.
type SealCommand struct {
	Epoch clustermap.Epoch       `json:"Epoch"`
	Slots []clustermap.SlotRange `json:"Slots"`
}

// SealRequest is the payload of OpSealInGeneration. The leader logs Command as OpSeal if the catalog has Generation.
type SealRequest struct {
	Generation uint64      `json:"Generation"`
	Command    SealCommand `json:"Command"`
}

// CheckGeneration returns ErrFenced unless generation, that of set, is the expected one. Zero means the first.
func (r SealRequest) CheckGeneration(set clustermap.SetID, generation uint64) error {
	if max(generation, 1) != max(r.Generation, 1) {
		return fmt.Errorf("%w: set %d has generation %d, and the seal at epoch %d expects generation %d",
			ErrFenced, set, generation, r.Command.Epoch, r.Generation)
	}
	return nil
}

// AcquireCommand is the payload of OpAcquire.
type AcquireCommand struct {
	Epoch    clustermap.Epoch `json:"Epoch"`
	Handoffs []Handoff        `json:"Handoffs"`
}

// ValidateSlotRange returns ErrInvalidRequest if slots is reversed.
func ValidateSlotRange(slots clustermap.SlotRange) error {
	if slots.First > slots.Last {
		return fmt.Errorf("%w: slot range %v is reversed", ErrInvalidRequest, slots)
	}
	return nil
}

// PinInterval is how often a reader calls PinExtents. A shorter read needs no pin.
const PinInterval = time.Second

package catalog

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// BodyID names the body of a record that a walk copies in segments.
type BodyID struct {
	Slot clustermap.Slot `json:"Slot"`
	Key  record.Key      `json:"Key"`
}

// GetBodyID returns the name of the body of entry.
func GetBodyID(entry WalkEntry) BodyID { return BodyID{entry.Value.Slot(), entry.Key} }

// Segment is a part of a body that is copied to a target and verified there. While the target stores it,
// it references its extents as a record does, so they are repaired and not dropped. No reader sees it.
type Segment struct {
	Offset   int64           `json:"Offset"` // in the body
	CRC      uint64          `json:"CRC"`    // of the bytes at Location
	Location record.Location `json:"Location"`
}

// GetEnd returns the offset in the body that follows the segment.
func (s *Segment) GetEnd() int64 { return s.Offset + s.Location.Size() }

// SegmentRequest is the payload of OpSaveSegment, OpListSegments and OpDropSegments. Only the first has a Segment.
type SegmentRequest struct {
	Fence   Fence   `json:"Fence"`
	Body    BodyID  `json:"Body"`
	Segment Segment `json:"Segment,omitzero"`
}

// Validate checks what does not depend on a set's state.
func (r SegmentRequest) Validate() error {
	if err := r.Body.Key.Validate(); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidRequest, err)
	}
	isValid := r.Fence.Slots.Contains(r.Body.Slot) && r.Segment.Offset >= 0
	for _, span := range r.Segment.Location {
		isValid = isValid && span.Offset >= 0 && span.Length > 0
	}
	if !isValid {
		return fmt.Errorf("%w: segment %+v of slot %d is invalid under fence %+v", ErrInvalidRequest, r.Segment,
			r.Body.Slot, r.Fence)
	}
	return nil
}

// SegmentList is the reply to OpListSegments.
type SegmentList struct {
	Segments  []Segment `json:"Segments"`  // disjoint and in order
	IsDeleted bool      `json:"IsDeleted"` // the target has a tombstone for the record
}

package catalog

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// FailedSpan says why the records of Slots from First to Last, inclusive, stay on
// their source. The failure list stores spans, so a batch that differs on its target costs one
// row; the versions are named from the records themselves.
type FailedSpan struct {
	Slots       clustermap.SlotRange   `json:"Slots"`
	Target      clustermap.SetID       `json:"Target"`
	First       record.Key             `json:"First"`
	Last        record.Key             `json:"Last"`
	RecordCount int                    `json:"RecordCount"`
	Kind        clustermap.FailureKind `json:"Kind,omitempty"`
	Cause       string                 `json:"Cause"`
}

// RecordFailuresCommand is the payload of OpRecordFailures.
type RecordFailuresCommand struct {
	Run   clustermap.RunID `json:"Run"`
	Spans []FailedSpan     `json:"Spans"`
}

// ListFailuresQuery is the payload of OpListWalkFailures.
type ListFailuresQuery struct {
	Cursor string `json:"Cursor"`
	Limit  int    `json:"Limit"`
}

// FailurePage is the reply to OpListWalkFailures.
type FailurePage struct {
	Failures   []clustermap.WalkFailure `json:"Failures"`
	NextCursor string                   `json:"NextCursor"`
}

// FinishWalkCommand is the payload of OpFinishWalk.
type FinishWalkCommand struct {
	Run             clustermap.RunID `json:"Run"`
	FailedSlotCount int              `json:"FailedSlotCount"`
}

package catalog

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// FailedSpan says why the records of Slots from First to Last, inclusive, stay on
// their source. The failure list stores spans, so a batch that differs on its target costs one
// row; the versions are named from the records themselves.
type FailedSpan struct {
	Slots       clustermap.SlotRange
	Target      clustermap.SetID
	First, Last record.Key
	RecordCount int
	Kind        clustermap.FailureKind `json:",omitempty"`
	Cause       string
}

// RecordFailuresCommand is the payload of OpRecordFailures.
type RecordFailuresCommand struct {
	Run   clustermap.RunID
	Spans []FailedSpan
}

// ListFailuresQuery is the payload of OpListWalkFailures.
type ListFailuresQuery struct {
	Cursor string
	Limit  int
}

// FailurePage is the reply to OpListWalkFailures.
type FailurePage struct {
	Failures   []clustermap.WalkFailure
	NextCursor string
}

// FinishWalkCommand is the payload of OpFinishWalk.
type FinishWalkCommand struct {
	Run             clustermap.RunID
	FailedSlotCount int
}

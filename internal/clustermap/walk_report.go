package clustermap

import "time"

// VersionCounts counts versions. Markers and Tiered are included in Versions; Bytes
// counts local bodies, without parity, including the parts of open uploads.
type VersionCounts struct {
	Versions int64 `json:"Versions"`
	Markers  int64 `json:"Markers"`
	Tiered   int64 `json:"Tiered"`
	Bytes    int64 `json:"Bytes"`
}

// Add adds other to the counts.
func (t *VersionCounts) Add(other VersionCounts) {
	t.Versions += other.Versions
	t.Markers += other.Markers
	t.Tiered += other.Tiered
	t.Bytes += other.Bytes
}

// Subtract subtracts other from the counts.
func (t *VersionCounts) Subtract(other VersionCounts) {
	t.Add(VersionCounts{-other.Versions, -other.Markers, -other.Tiered, -other.Bytes})
}

// GetExcess returns by how much each count exceeds that of other, or zero where it does not.
func (t VersionCounts) GetExcess(other VersionCounts) VersionCounts {
	t.Subtract(other)
	return VersionCounts{max(t.Versions, 0), max(t.Markers, 0), max(t.Tiered, 0), max(t.Bytes, 0)}
}

// MoveCounts sums WalkReport.Moved and WalkReport.Received over the runs of one set. Only an override lowers it.
type MoveCounts struct {
	Moved    VersionCounts `json:"Moved,omitzero"`
	Received VersionCounts `json:"Received,omitzero"`
}

// WalkReport is one source set's replicated account of one run. The account
// balances when Sealed = Moved + Deleted + Remaining and the digests are equal.
type WalkReport struct {
	Run            RunID         `json:"Run"`
	Sealed         VersionCounts `json:"Sealed"`    // in sealed slots when the set began the run
	Moved          VersionCounts `json:"Moved"`     // removed on a receipt for an equivalent version
	Deleted        VersionCounts `json:"Deleted"`   // removed on a receipt for a tombstone
	Remaining      VersionCounts `json:"Remaining"` // in sealed slots now, failed versions included
	FailedVersions int64         `json:"FailedVersions"`
	// Bodiless is the part of Moved whose bodies an operator has given up, and DeletedPartBytes the part of Deleted.Bytes
	// in the parts of uploads. Both need format version 6.
	Bodiless         VersionCounts `json:"Bodiless,omitzero"`
	DeletedPartBytes int64         `json:"DeletedPartBytes,omitempty"`
	// UnreadableVersions is the part of FailedVersions that has the kind FailureUnreadable.
	UnreadableVersions int64  `json:"UnreadableVersions,omitempty"`
	SourceDigest       uint64 `json:"SourceDigest"` // sum over moved records, computed by the source
	TargetDigest       uint64 `json:"TargetDigest"` // the same sum, computed by the targets from their catalogs
	// Received is what the set has imported as a target, and did not count before.
	Received VersionCounts `json:"Received,omitzero"`
	// IsReceivedCounted is set if the set began the run at format version 4 or later.
	IsReceivedCounted bool `json:"IsReceivedCounted,omitempty"`
	// Earlier covers the set's runs before this one. It is zero unless IsReceivedCounted.
	Earlier MoveCounts `json:"Earlier,omitzero"`
	// Finished is set when every sealed slot is released or holds only failed records.
	Finished bool `json:"Finished"`
	// UnusedStallReason is always empty. Format version 1 stored it, and all replicas must store equal bytes.
	UnusedStallReason string `json:"StallReason"`
}

// SumMoveCounts returns Earlier with the counts of this run.
func (r WalkReport) SumMoveCounts() MoveCounts {
	r.Earlier.Moved.Add(r.Moved)
	r.Earlier.Received.Add(r.Received)
	return r.Earlier
}

// HasSameSourceAccount compares everything except Received, which goes on changing after Finished.
func (r WalkReport) HasSameSourceAccount(other WalkReport) bool {
	other.Received = r.Received
	return r == other
}

// ProgressDeadline is the time without progress after which a run reports failure. It outlasts the reboot of a set.
const ProgressDeadline = 5 * time.Minute

// WalkActivity is what a source's leader knows about its walk beyond the WalkReport. It is not replicated.
type WalkActivity struct {
	// CopiedBytes is the work that is done on bodies whose records the source still stores.
	CopiedBytes int64 `json:"CopiedBytes"`
	// StallReason says what the walk waits for. It is empty while the walk advances.
	StallReason string `json:"StallReason"`
	// IsOverdue is set while a part of the walk has made no progress for ProgressDeadline.
	IsOverdue       bool  `json:"IsOverdue"`
	WaitingVersions int64 `json:"WaitingVersions"` // for that part
	// Flows has an element for each target of the walk. It is empty while no walk is running.
	Flows []WalkFlow `json:"Flows,omitempty"`
}

// WalkFlow is the work that a source has left for one target. Bytes leaves out WalkActivity.CopiedBytes.
type WalkFlow struct {
	Target  SetID `json:"Target"`
	Records int64 `json:"Records"`
	Bytes   int64 `json:"Bytes"`
}

// FailureKind says which side keeps a version from moving.
type FailureKind string

// The first two kinds need an operator. Failures that format version 1 stored have no kind.
const (
	FailureUnreadable FailureKind = "source_unreadable"
	FailureUnverified FailureKind = "target_differs"
	FailureWaiting    FailureKind = "waiting"
)

// WalkFailure names a version that stayed on its source.
type WalkFailure struct {
	Source    SetID       `json:"Source"`
	Target    SetID       `json:"Target"`
	Bucket    BucketID    `json:"Bucket"`
	Key       string      `json:"Key"`
	VersionID string      `json:"VersionID"`
	UploadID  string      `json:"UploadID"` // replaces VersionID for an open upload or one of its parts
	Kind      FailureKind `json:"Kind"`
	Cause     string      `json:"Cause"`
}

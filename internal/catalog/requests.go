package catalog

import (
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// MaxSmallBodyBytes is the protocol's size limit of a body that travels with its record.
	MaxSmallBodyBytes = 64 << 10
	// MaxInlineBodyBytes is the size up to which clients' bodies do travel with their records, through the set's
	// leader. They then share packets, but the leader sends each of them m times. See journal/leaders-and-bodies.md.
	MaxInlineBodyBytes = 4<<10 + encryption.StreamOverheadBytes
)

// MaxReadRecordsBytes ends the reply of OpReadRecords, well below the limit of one message.
const MaxReadRecordsBytes = 4 << 20

// Target names the object key of a request and the credential that signed it.
type Target struct {
	Bucket    clustermap.BucketID
	Key       string
	AccessKey string // the access key ID or other principal; empty for the cluster's own requests
	// Authorizer is nil for the cluster's own requests, and at the owner.
	Authorizer Authorizer `json:"-"`
}

// Selector picks one version of a key. The zero value picks the latest.
type Selector struct {
	Null       bool
	Sequence   record.Sequence // ignored if Null is set
	ExternalID string          // of an imported version; excludes the other fields
	// IsNotNull keeps Sequence from selecting a null version, whose ID it is not.
	IsNotNull bool
}

// IsLatest reports whether the selector names no particular version.
func (s Selector) IsLatest() bool { return s == Selector{} }

// ParseSelector parses an S3 version ID. An empty ID selects the latest version.
func ParseSelector(versionID string) (selector Selector, ok bool) {
	if versionID == "" || versionID == record.NullVersionID {
		return Selector{Null: versionID != ""}, true
	}
	selector.Sequence, ok = record.ParseID(versionID)
	return selector, ok && !selector.Sequence.IsZero()
}

// Conditions are tested, when a write is applied, against the selected version
// (for a put, the latest). A zero field is not tested. A condition that fails
// gives ErrPreconditionFailed; IfMatch on an absent key gives ErrNoSuchKey.
type Conditions struct {
	IfMatch     string // a list for MatchesETag
	IfNoneMatch string // likewise
	IfSize      *int64
	IfModTime   *int64 // Unix seconds

	IfSequence    record.Sequence  // the version has this sequence
	IfRevision    *record.Sequence // its mutable part has this revision
	MinNewerCount int              // the key has at least this many newer versions and markers
	IfOnlyVersion bool             // the key has no other version
}

// MatchesETag reports whether a comma-separated list has etag or an asterisk, quoted or not. A weak entity tag never matches.
// Replicas call it when they apply a log entry, so its results must not change.
func MatchesETag(list, etag string) bool {
	for candidate := range strings.SplitSeq(list, ",") {
		if candidate = strings.Trim(candidate, " \t\""); candidate == "*" || candidate == etag {
			return true
		}
	}
	return false
}

// Body is the body of a write: either Data, which the owner's leader appends to a
// shared extent, or a durable Location in the extents of Set. The zero value is empty.
type Body struct {
	Data     []byte // at most MaxSmallBodyBytes
	Set      clustermap.SetID
	Location record.Location
}

// PutRequest creates a version.
type PutRequest struct {
	Target
	// The owner sets ModTime and Null, and applies the bucket's default retention.
	Immutable  record.Immutable
	Mutable    record.Mutable
	Body       Body
	Conditions Conditions
}

// DeleteRequest permanently deletes the selected version. With the zero Selector,
// it adds a marker or, if versioning is off, deletes the null version.
type DeleteRequest struct {
	Target
	Version          Selector
	Conditions       Conditions
	BypassGovernance bool
}

// Retention is an Object Lock retention period. The zero value means none.
type Retention struct {
	Mode        clustermap.RetentionMode
	RetainUntil int64 // Unix milliseconds
}

// UpdateRequest replaces the non-nil fields in the mutable part of a version.
type UpdateRequest struct {
	Target
	Version          Selector
	Tags             *[]clustermap.Pair
	Retention        *Retention
	LegalHold        *bool
	BypassGovernance bool
}

// WriteResult describes the version that a write created, changed or deleted.
// Sequence is zero if a delete found nothing to delete, which is not an error.
type WriteResult struct {
	Sequence   record.Sequence
	Null       bool
	Marker     bool
	ModTime    int64                 // Unix nanoseconds
	Versioning clustermap.Versioning // the bucket's state when the write was applied
	ExternalID string                // of an imported version
}

// VersionID returns the S3 version ID of a result with a nonzero Sequence.
func (r WriteResult) VersionID() string {
	return record.FormatVersionID(r.Sequence, r.Null, r.ExternalID)
}

// GetRequest reads one version.
type GetRequest struct {
	Target
	Version Selector
	// WithBody asks for Version.Body if the body is local and at most MaxInlineBodyBytes.
	WithBody bool
	// AllowsPlaceholder asks for what a placeholder has kept of its version, instead of record.ErrCorrupt.
	AllowsPlaceholder bool
	// AvoidedBodySet, unless zero, asks for the body of another set, if the owner or a source has one.
	AvoidedBodySet clustermap.SetID
	// WithReplicationStatus asks for Version.ReplicationStatus. It needs format version 5.
	WithReplicationStatus bool
}

// Version is a record merged over the owner and its sources. It may be a marker.
type Version struct {
	record.Record
	BodySet clustermap.SetID // the set whose extents Location points into
	Body    []byte           // the whole body, or nil if the caller must read Location

	ReplicationStatus string // the value of x-amz-replication-status, or empty
}

// Handoff is the output of Seal for one slot range, and the input of Acquire.
type Handoff struct {
	Slots            clustermap.SlotRange `json:"Slots"`
	Sources          []clustermap.Source  `json:"Sources"`          // the sealed set first, then its own sources
	SettingsRevision uint64               `json:"SettingsRevision"` // the new owner must have applied it
	// FormatVersion, which is zero below 3, must have been reached too. A read that began at the old owner
	// relies on the sequences in the new owner's receipts.
	FormatVersion clustermap.FormatVersion `json:"FormatVersion,omitempty"`
	RetrySources  []RetrySource            `json:"RetrySources,omitempty"` // from format version 5
}

// GetHandoffFormat returns Handoff.FormatVersion for a seal at format version active.
func GetHandoffFormat(active clustermap.FormatVersion) clustermap.FormatVersion {
	if active < clustermap.FormatVersion3 {
		return 0
	}
	return active
}

// SlotStatus is a set's relation to a slot.
type SlotStatus uint8

// The slot statuses.
const (
	SlotAbsent SlotStatus = iota // never owned, or released after the walk
	SlotOwned
	SlotSealed
)

// SlotState is a set's state for a range of slots.
type SlotState struct {
	Slots  clustermap.SlotRange `json:"Slots"`
	Status SlotStatus           `json:"Status"`
	// Epoch is the ownership epoch of owned slots, otherwise the last seal epoch.
	// It never decreases.
	Epoch clustermap.Epoch `json:"Epoch"`
	// Sources only shrinks while Epoch is unchanged. For sealed slots it is the
	// list at the time of the seal. It must not be modified in place.
	Sources []clustermap.Source `json:"Sources"`
	// RetrySources is a subset of Sources, from format version 5. It must not be modified in place.
	RetrySources []RetrySource `json:"RetrySources,omitempty"`
}

// Relocation replaces the location of one stored record if it still equals Old.
type Relocation struct {
	Key      record.Key
	Old, New record.Location
}

// Package record defines catalog records, their encoding and Merge. It performs no I/O.
package record

import "github.com/poolstore/poolstore/internal/clustermap"

// Sequence orders the records and revisions of a key without a clock.
type Sequence struct {
	Epoch    clustermap.Epoch `json:"Epoch"`    // the slot's ownership epoch
	Position uint64           `json:"Position"` // increases with the owner's log
}

// Kind is the type of a record. Every kind moves with its key's slot.
type Kind uint8

// The record kinds.
const (
	KindVersion       Kind = iota + 1 // an object version or a delete marker
	KindUpload                        // an open multipart upload
	KindPart                          // a part of an open upload
	KindIntent                        // a transition that may have written a remote object
	KindPendingDelete                 // a remote object that must be deleted
	KindRestore                       // a local copy of a tiered body that must be made or freed
	KindAlias                         // leads from the external ID of an imported version to its sequence
	KindEvent                         // a notification that awaits its delivery, from format version 5
	KindChange                        // a change that the other site lacks, likewise
	KindResync                        // a key whose versions the other site may lack, likewise
	KindFence                         // the highest position among the messages that a replica has applied to a key, likewise
	lastKind          = Kind(iota)
)

// Identity names a record. Upload and PartNumber are set only for KindPart, AliasHash only for KindAlias.
type Identity struct {
	Slot       clustermap.Slot // derived from Bucket and Key
	Kind       Kind
	Bucket     clustermap.BucketID
	Key        string
	Upload     Sequence
	PartNumber uint16
	AliasHash  uint64
	Sequence   Sequence
}

// ChecksumAlgorithm is an S3 checksum algorithm.
type ChecksumAlgorithm uint8

// The checksum algorithms.
const (
	ChecksumNone ChecksumAlgorithm = iota
	ChecksumCRC32
	ChecksumCRC32C
	ChecksumCRC64NVME
	ChecksumSHA1
	ChecksumSHA256
	ChecksumSHA512
	ChecksumMD5
	ChecksumXXHash64
	ChecksumXXHash3
	ChecksumXXHash128
)

// Checksum is a client-visible checksum. Value is binary.
type Checksum struct {
	Algorithm ChecksumAlgorithm
	Composite bool
	Value     []byte
}

// Part describes one part of a completed multipart version.
type Part struct {
	Number   uint16
	Size     int64 // of the plain bytes
	Checksum []byte
	Salt     Salt // zero unless the version HasEncryptedParts
}

// Immutable is the part of a record that never changes.
type Immutable struct {
	ModTime   int64 // Unix nanoseconds; never used for ordering
	Marker    bool
	Null      bool
	Size      int64  // of the plain bytes; see GetStoredSize
	BodyCRC   uint64 // CRC64NVME of all stored bytes, computed at upload
	Transform Transform
	MD5       [16]byte // the ETag, which has the suffix -len(Parts) if there are parts
	Checksum  Checksum
	Headers   []clustermap.Pair // lowercase names, user metadata (x-amz-meta-*) included
	Parts     []Part
	// Origin is the upload that produced a multipart version, or the version of an intent, a restore or a pending delete.
	Origin   Sequence
	External External
}

// Remote names an object in a tier. The zero value means no object.
type Remote struct {
	Tier   string `json:"Tier"`
	Object string `json:"Object"`
}

// Mutable is the part of a record that a higher Revision replaces as a whole.
type Mutable struct {
	Revision      Sequence // zero until the first change
	Tags          []clustermap.Pair
	RetentionMode clustermap.RetentionMode
	RetainUntil   int64 // Unix milliseconds
	LegalHold     bool
	// IsLegalHoldReleased distinguishes a hold that was set to OFF from one that was never set.
	IsLegalHoldReleased bool
	Remote              Remote
	RestoreOngoing      bool
	RestoreExpiry       int64 // Unix milliseconds; with RestoreOngoing false, nonzero means a local copy exists
	// IsBodyLost means that an operator has given up the damaged body. It needs format version 5.
	IsBodyLost bool
}

// ExtentID identifies an extent within one set. It is never reused there.
type ExtentID uint64

// Range is a span of an extent's logical bytes, which exclude parity and framing.
type Range struct {
	Extent ExtentID `json:"Extent"`
	Offset int64    `json:"Offset"`
	Length int64    `json:"Length"`
}

// Location lists the ranges that hold a body. It is valid in one set only.
type Location []Range

// Record is a decoded record. A tombstone has only an Identity.
type Record struct {
	Identity
	Tombstone bool
	Immutable
	Mutable
	Location Location
}

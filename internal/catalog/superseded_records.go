package catalog

import (
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// The queries about the records of a source that their owner has deleted or superseded. They need format version 6.
const (
	// OpListRevisions takes a RevisionQuery, and replies with a RevisionPage.
	OpListRevisions Opcode = 130 + iota
	// OpCountSupersededBytes takes a bucket's ID, and replies with SupersededBytes.
	OpCountSupersededBytes
	// OpMeasureRecords takes the sorted input of DecodeKeys, and replies with what those records add to BucketUsage.CountBytes,
	// and then with the index of each key that has a tombstone.
	OpMeasureRecords
	// OpFindFirstKeys takes a bucket's ID. It replies with the keys of that bucket's first version and first part in each partition.
	OpFindFirstKeys
)

// SupersededBytes is what a set's sources add to BucketUsage.CountBytes of one bucket, although the set has replaced those records.
type SupersededBytes struct {
	// The set has tombstones for DeletedBytes, and counts its own records for CopiedBytes. That also has the bytes
	// of its own records whose tombstones are at a source, as after a stop that has returned their slots.
	DeletedBytes int64 `json:"DeletedBytes"`
	CopiedBytes  int64 `json:"CopiedBytes"`
	// IsPartial means that there may be more: the count has timed out, or a slot has two sources with records of the bucket.
	IsPartial bool `json:"IsPartial"`
	// IsSource means that the set has sealed slots too.
	IsSource bool `json:"IsSource"`
}

// RevisionQuery asks an owner for its tiered or empty revisions of versions that a source still counts.
type RevisionQuery struct {
	Fence Fence      `json:"Fence"`
	After record.Key `json:"After"`
}

// RevisionPage has the owner's records without their locations.
type RevisionPage struct {
	Entries []WalkEntry
	// After continues the query. It is empty at the end.
	After record.Key
	// HasOneSource means that the slots of the fence have no source but the fence's.
	HasOneSource bool
}

// Encode returns the reply to a query with fence.
func (p *RevisionPage) Encode(fence Fence) []byte {
	return append(codec.AppendBool(codec.AppendBytes(nil, p.After), p.HasOneSource), EncodeWalkRequest(fence, p.Entries)...)
}

// DecodeRevisionPage reads what RevisionPage.Encode wrote. The result aliases reply.
func DecodeRevisionPage(reply []byte) (RevisionPage, error) {
	r := codec.NewReader(reply)
	page := RevisionPage{After: r.Bytes(), HasOneSource: r.Bool()}
	page.Entries = ReadWalkEntries(r, ReadFence(r))
	return page, r.Finish()
}

package catalog

import (
	"cmp"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// OpcodeBaseImport is the first opcode of imports.
const OpcodeBaseImport Opcode = 176

// The opcodes with which an import changes its bucket.
const (
	OpAppendForeign = OpcodeBaseImport + iota
	OpChangeForeign
)

// The errors of a bucket that is being imported.
var (
	ErrBucketImporting = rpc.NewError("catalog.bucket_importing", "bucket takes no writes until its import is finished")
	ErrImportFenced    = rpc.NewError("catalog.import_fenced", "import pass was stopped or replaced")
)

// ForeignAppend makes an imported version the latest of its key. The version keeps its time, its null
// flag and its locks. The request fails with ErrPreconditionFailed if the key has changed since it was read.
type ForeignAppend struct {
	Target
	// Latest is the sequence of the key's latest version, or zero if it has none.
	Latest record.Sequence
	// Replaced, unless zero, is an older copy of the version, which is deleted in the same entry.
	Replaced record.Sequence
	// Version has no identity and no location. Its Foreign.Pass must be the bucket's active pass.
	Version record.Record
	Body    Body
}

// Encode returns the payload of OpAppendForeign.
func (a *ForeignAppend) Encode() []byte {
	const typicalBytes = 256
	return a.Version.AppendValue(record.AppendSequence(record.AppendSequence(make([]byte, 0, typicalBytes), a.Latest),
		a.Replaced))
}

// ForeignChange replaces the tags and locks of an imported version, or deletes it. Object Lock does not restrict it.
type ForeignChange struct {
	Target
	Pass    uint32
	Version record.Sequence
	Mutable *record.Mutable // nil deletes the version
}

// Encode returns the payload of OpChangeForeign.
func (c *ForeignChange) Encode() []byte {
	dst := record.AppendSequence(codec.AppendUvarint(nil, c.Pass), c.Version)
	if c.Mutable == nil {
		return dst
	}
	return (&record.Record{Mutable: *c.Mutable}).AppendValue(dst)
}

// DecodeForeignChange reads what ForeignChange.Encode wrote. The result has no Target.
func DecodeForeignChange(payload []byte) (ForeignChange, error) {
	r := codec.NewReader(payload)
	change := ForeignChange{Pass: uint32(r.Uvarint()), Version: record.ReadSequence(r)}
	if r.Len() == 0 {
		return change, r.Err()
	}
	value, err := record.ParseNewValue(r.Rest())
	if err != nil {
		return change, err
	}
	mutable, err := value.DecodeMutable()
	change.Mutable = &mutable
	return change, cmp.Or(r.Err(), err)
}

// ParseBucketSelector is ParseSelector for a version ID in bucket. In an imported bucket,
// every ID that the bucket cannot have assigned itself is a foreign one.
func ParseBucketSelector(bucket *clustermap.Bucket, versionID string) (selector Selector, ok bool) {
	selector, ok = ParseSelector(versionID)
	isNative := ok && (selector.Sequence.IsZero() || bucket.Import == nil ||
		selector.Sequence.Position-bucket.Import.SequenceBase < clustermap.ImportSequenceSpan)
	if isNative || bucket.Import == nil {
		return selector, ok
	}
	return Selector{ForeignID: versionID}, len(versionID) <= record.MaxForeignIDBytes
}

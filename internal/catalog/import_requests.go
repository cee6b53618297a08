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

// MaxForeignVersions bounds a ForeignAppend, and so the time for which it holds the log.
const MaxForeignVersions = 256

// ForeignVersion is an imported version. It keeps its time, its null flag and its locks.
type ForeignVersion struct {
	// Record has no identity and no location. Its Foreign.Pass must be the bucket's active pass.
	record.Record
	// Replaced, unless zero, is an older copy of the version, which is deleted in the same entry.
	Replaced record.Sequence
}

// ForeignAppend makes imported versions the latest of their key. They get consecutive sequences, of which
// the result has the first. The request fails with ErrPreconditionFailed if the key has changed since it was read.
type ForeignAppend struct {
	Target
	// Latest is the sequence of the key's latest version, or zero if it has none.
	Latest   record.Sequence
	Versions []ForeignVersion // oldest first
	Body     Body             // their bodies, one after another
}

// Encode returns the payload of OpAppendForeign.
func (a *ForeignAppend) Encode() []byte {
	const typicalVersionBytes = 192
	dst := record.AppendSequence(make([]byte, 0, typicalVersionBytes*len(a.Versions)), a.Latest)
	for index := range a.Versions {
		version := &a.Versions[index]
		dst = codec.AppendBytes(record.AppendSequence(dst, version.Replaced), version.Encode().Bytes())
	}
	return dst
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

// ParseBucketSelector is ParseSelector for a version ID in bucket. In an imported or mirrored bucket,
// every ID that the bucket cannot have assigned itself is a foreign one.
func ParseBucketSelector(bucket *clustermap.Bucket, versionID string) (selector Selector, ok bool) {
	selector, ok = ParseSelector(versionID)
	base, hasForeignIDs := bucket.GetSequenceBase()
	isNative := ok && (selector.Sequence.IsZero() || selector.Sequence.Position-base < clustermap.ImportSequenceSpan)
	if isNative || !hasForeignIDs {
		return selector, ok
	}
	return Selector{ForeignID: versionID}, len(versionID) <= record.MaxForeignIDBytes
}

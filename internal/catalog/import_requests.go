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
	OpAppendExternal = OpcodeBaseImport + iota
	OpChangeExternal
)

// The errors of a bucket that is being imported.
var (
	ErrBucketImporting = rpc.NewError("catalog.bucket_importing", "bucket takes no writes until its import is finished")
	ErrImportFenced    = rpc.NewError("catalog.import_fenced", "import pass was stopped or replaced")
)

// MaxExternalVersions bounds a ExternalAppend, and so the time for which it holds the log.
const MaxExternalVersions = 256

// ExternalVersion is an imported version. It keeps its time, its null flag and its locks.
type ExternalVersion struct {
	// Record has no identity and no location. Its External.Pass must be the bucket's active pass.
	record.Record
	// Replaced, unless zero, is an older copy of the version, which is deleted in the same entry.
	Replaced record.Sequence
}

// ExternalAppend makes imported versions the latest of their key. They get consecutive sequences, of which
// the result has the first. The request fails with ErrPreconditionFailed if the key has changed since it was read.
type ExternalAppend struct {
	Target
	// Latest is the sequence of the key's latest version, or zero if it has none.
	Latest   record.Sequence
	Versions []ExternalVersion // oldest first
	Body     Body              // their bodies, one after another
}

// Encode returns the payload of OpAppendExternal.
func (a *ExternalAppend) Encode() []byte {
	const typicalVersionBytes = 192
	dst := record.AppendSequence(make([]byte, 0, typicalVersionBytes*len(a.Versions)), a.Latest)
	for index := range a.Versions {
		version := &a.Versions[index]
		dst = codec.AppendBytes(record.AppendSequence(dst, version.Replaced), version.Encode().Bytes())
	}
	return dst
}

// ExternalChange replaces the tags and locks of an imported version, or deletes it. Object Lock does not restrict it.
type ExternalChange struct {
	Target
	Pass    uint32
	Version record.Sequence
	Mutable *record.Mutable // nil deletes the version
}

// Encode returns the payload of OpChangeExternal.
func (c *ExternalChange) Encode() []byte {
	dst := record.AppendSequence(codec.AppendUvarint(nil, c.Pass), c.Version)
	if c.Mutable == nil {
		return dst
	}
	return (&record.Record{Mutable: *c.Mutable}).AppendValue(dst)
}

// DecodeExternalChange reads what ExternalChange.Encode wrote. The result has no Target.
func DecodeExternalChange(payload []byte) (ExternalChange, error) {
	r := codec.NewReader(payload)
	change := ExternalChange{Pass: uint32(r.Uvarint()), Version: record.ReadSequence(r)}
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
// every ID that the bucket cannot have assigned itself is an external one.
func ParseBucketSelector(bucket *clustermap.Bucket, versionID string) (selector Selector, ok bool) {
	selector, ok = ParseSelector(versionID)
	base, hasExternalIDs := bucket.GetSequenceBase()
	isNative := ok && (selector.Sequence.IsZero() || selector.Sequence.Position-base < clustermap.ImportSequenceSpan)
	if isNative || !hasExternalIDs {
		return selector, ok
	}
	return Selector{ExternalID: versionID}, len(versionID) <= record.MaxExternalIDBytes
}

package record

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/codec"
)

// MaxExternalIDBytes is S3's limit for a version ID.
const MaxExternalIDBytes = 1024

// External holds what an imported version brings from its source. It is zero, and takes no space, for any other.
type External struct {
	Pass uint32 // the import pass that copied the version; at least 1
	// ID replaces the version ID of the sequence. It is empty for a null version.
	ID string
	// OpaqueETag replaces an ETag that MD5 and the part count cannot express.
	OpaqueETag string
	// IsUnchecked is set if the source gave no ETag or checksum that could be recomputed from the body.
	IsUnchecked bool
}

// NativePass is the Pass of a replica's copy of a version that the other site has not imported.
const NativePass = math.MaxUint32

// HasExternalTime reports whether the version's time is that of another store, whose listings had milliseconds.
func (f *External) HasExternalTime() bool { return f.Pass != 0 && f.Pass != NativePass }

// IsImported reports whether v has an External.
func (v Value) IsImported() bool { return v.hasFlag(flagImported) }

// AppendTo appends the encoding of f.
func (f *External) AppendTo(dst []byte) []byte {
	dst = codec.AppendString(codec.AppendUvarint(dst, f.Pass), f.ID)
	return codec.AppendBool(codec.AppendString(dst, f.OpaqueETag), f.IsUnchecked)
}

// ReadExternal reads what External.AppendTo wrote.
func ReadExternal(reader *codec.Reader) External {
	return External{uint32(reader.Uvarint()), reader.String(), reader.String(), reader.Bool()}
}

// HashExternalID returns the Identity.AliasHash of an external version ID. Hashes may
// collide, so a reader compares the ID of the version that an alias leads to.
func HashExternalID(id string) uint64 { return xxh3.HashString(id) }

// FormatVersionID returns the S3 version ID of the record with this value, which may be corrupt.
func (v Value) FormatVersionID(sequence Sequence) string {
	var externalID string
	if v.IsImported() && v.IsLive() {
		externalID = v.DecodeSummary().External.ID
	}
	return FormatVersionID(sequence, v.IsNull(), externalID)
}

package record

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
)

// PlaceholderFields is what a set knows about a corrupt record from other sources than its value.
type PlaceholderFields struct {
	Slot          clustermap.Slot
	Null          bool
	HasObjectLock bool  // of the record's bucket
	Now           int64 // Unix nanoseconds
}

// IsPlaceholder reports whether v replaces a record of which no intact copy was left.
func (v Value) IsPlaceholder() bool { return v.hasFlag(flagPlaceholder) }

// NewPlaceholder returns an intact value that replaces corrupt. It can be listed, moved
// and deleted, but Decode returns ErrCorrupt. It keeps the location and each section that
// matches its digest. An unknown Object Lock state becomes unlimited governance retention.
func NewPlaceholder(corrupt Value, fields PlaceholderFields) Value {
	salvaged := Record{Identity: Identity{Slot: fields.Slot}, Location: corrupt.Location()}
	if section := corrupt.getImmutableSection(); matchesDigest(corrupt.data, section) {
		salvaged.Immutable = corrupt.readImmutableFields(codec.NewReader(section[digestBytes:]))
	} else {
		// The walk checks BodyCRC against the body, so a wrong one cannot pass unnoticed.
		salvaged.Immutable = Immutable{
			ModTime: fields.Now, Marker: corrupt.IsMarker() && corrupt.size == 0,
			Size: corrupt.size, BodyCRC: corrupt.DecodeSummary().BodyCRC,
		}
	}
	if matchesDigest(corrupt.data, corrupt.getMutableSection()) {
		salvaged.Mutable, _ = corrupt.readMutableFields() // an intact section decodes
	} else if fields.HasObjectLock {
		salvaged.RetentionMode = clustermap.RetentionGovernance
		salvaged.RetainUntil = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	}
	if salvaged.Null = fields.Null; corrupt.HasLocation() || !salvaged.IsTiered() {
		salvaged.Size = salvaged.Location.Size()
	}
	return mustParse(salvaged.appendLiveValue(nil, flagPlaceholder))
}

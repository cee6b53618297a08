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
	// MayBeTransformed is false below format version 5, where that flag can only be damage.
	MayBeTransformed bool
}

// IsPlaceholder reports whether v replaces a record of which no intact copy was left.
func (v Value) IsPlaceholder() bool { return v.hasFlag(flagPlaceholder) }

// NewPlaceholder returns an intact value that replaces corrupt. It can be listed, moved
// and deleted, but Decode returns ErrCorrupt. It keeps the location and each section that
// matches its digest. An unknown Object Lock state becomes unlimited governance retention.
func NewPlaceholder(corrupt Value, fields PlaceholderFields) Value {
	if corrupt.IsTransformed() && !fields.MayBeTransformed {
		corrupt = corrupt.Clone()
		corrupt.data[1] &^= flagTransformed
	}
	salvaged := Record{Identity: Identity{Slot: fields.Slot}, Location: corrupt.Location()}
	if section := corrupt.getImmutableSection(); matchesDigest(corrupt.data, section) {
		salvaged.Immutable = corrupt.readImmutableFields(codec.NewReader(section[digestBytes:]))
	} else {
		// The walk checks BodyCRC against the body, so a wrong one cannot pass unnoticed.
		summary := corrupt.DecodeSummary()
		salvaged.Immutable = Immutable{
			ModTime: fields.Now, Marker: corrupt.IsMarker() && corrupt.StoredSize() == 0,
			Size: corrupt.PlainSize(), BodyCRC: summary.BodyCRC, Transform: summary.Transform,
		}
	}
	if matchesDigest(corrupt.data, corrupt.getMutableSection()) {
		salvaged.Mutable, _ = corrupt.readMutableFields() // an intact section decodes
	} else if fields.HasObjectLock {
		salvaged.retainIndefinitely()
	}
	salvaged.Null = fields.Null
	storedSize := salvaged.GetStoredSize()
	if corrupt.HasLocation() || !salvaged.IsTiered() {
		storedSize = salvaged.Location.Size()
	}
	if salvaged.IsTransformed() && !salvaged.Marker {
		salvaged.Transform.StoredSize = storedSize
	} else {
		salvaged.Size, salvaged.Transform = storedSize, Transform{}
	}
	return mustParse(salvaged.appendLiveValue(nil, flagPlaceholder))
}

// retainIndefinitely stands for an Object Lock state that was lost.
func (m *Mutable) retainIndefinitely() {
	m.RetentionMode = clustermap.RetentionGovernance
	m.RetainUntil = time.Date(9999, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
}

// SalvageMutable returns a copy of corrupt whose mutable section matches its digest, if that is possible,
// so that a placeholder still names the remote object and its deletion still deletes that.
//
// If one byte of the header or the section is wrong, the 64-bit digest identifies it. Otherwise only
// the remote object is kept, if isTier accepts its tier. Object names are random, so a damaged one names
// no other object.
func SalvageMutable(corrupt Value, hasObjectLock bool, isTier func(name string) bool) Value {
	v := corrupt.Clone()
	section := v.getMutableSection()
	if matchesDigest(v.data, section) {
		return v
	}
	for _, span := range [...][]byte{v.data[1:headerBytes], section} {
		for index := range span {
			for range 256 { // the last step restores the byte
				span[index]++
				if matchesDigest(v.data, section) {
					return v
				}
			}
		}
	}
	damaged, _ := v.readMutableFields() // the fields before the damage are still returned
	if !isTier(damaged.Remote.Tier) || damaged.Remote.Object == "" {
		return v
	}
	salvaged := Mutable{Remote: damaged.Remote}
	if hasObjectLock {
		salvaged.retainIndefinitely()
	}
	return v.WithMutable(&salvaged)
}

package catalog

import "github.com/poolstore/poolstore/internal/codec"

// SourceReply is the reply to OpReadSource.
type SourceReply struct {
	Page     []byte
	Position uint64 // that the source's replica has applied
	// IsCovered means that the slot is unchanged since its seal in the queried range,
	// except for removals at or before the query's safe position.
	IsCovered bool
}

// Encode returns the encoding of r.
func (r SourceReply) Encode() []byte {
	return append(codec.AppendBool(codec.AppendUvarint(make([]byte, 0, 16+len(r.Page)), r.Position), r.IsCovered),
		r.Page...)
}

// DecodeSourceReply reads what SourceReply.Encode returned.
func DecodeSourceReply(data []byte) (SourceReply, error) {
	r := codec.NewReader(data)
	return SourceReply{Position: r.Uvarint(), IsCovered: r.Bool(), Page: r.Rest()}, r.Err()
}

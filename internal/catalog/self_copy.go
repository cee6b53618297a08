package catalog

import (
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrSourceChanged means that a SourceCondition does not hold. The operation had no effect.
var ErrSourceChanged = rpc.NewError("catalog.source_changed", "source version of the copy has changed since it was read")

// SourceCondition is what a copy of a key onto itself has read. It holds while that version exists with that revision.
type SourceCondition struct {
	Sequence, Revision record.Sequence
	IsLatest           bool // the version must also be the key's latest
}

// GetSelector returns the selector of the version that Matches must accept.
func (c SourceCondition) GetSelector() Selector {
	if c.IsLatest {
		return Selector{}
	}
	return Selector{Sequence: c.Sequence}
}

// Matches reports whether a version with sequence and revision is the one that was read.
func (c SourceCondition) Matches(sequence, revision record.Sequence) bool {
	return c.Sequence == sequence && c.Revision == revision
}

// AppendTo appends the encoding of c.
func (c SourceCondition) AppendTo(dst []byte) []byte {
	return codec.AppendBool(record.AppendSequence(record.AppendSequence(dst, c.Sequence), c.Revision), c.IsLatest)
}

// ReadSourceCondition reads what SourceCondition.AppendTo wrote.
func ReadSourceCondition(r *codec.Reader) SourceCondition {
	return SourceCondition{record.ReadSequence(r), record.ReadSequence(r), r.Bool()}
}

package catalog

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// DeleteReply is the reply of OpDeleteByID. In a move, the owner may write the tombstone before it has
// read the source. The version is then deleted, but what it was is still open: see statemachine/unread_delete.go.
type DeleteReply struct {
	// WriteResult describes only the owner's own copy, if any, while IsUnread is true.
	WriteResult
	// UnreadSequence, unless zero, is the ownership epoch and the log position of such a delete.
	UnreadSequence record.Sequence
}

// IsUnread reports whether the source's copy is needed to complete the reply.
func (r DeleteReply) IsUnread() bool { return !r.UnreadSequence.IsZero() }

// Conclude returns the result of an unread delete whose source has not described the version, for the given cause.
// A client learns only whether it has deleted a marker, so the owner's copy of any other version suffices.
func (r DeleteReply) Conclude(cause error) (WriteResult, error) {
	if r.Sequence.IsZero() || r.Marker {
		return WriteResult{}, fmt.Errorf("%w: the version is deleted, but may have been a marker: %v", ErrOutcomeUnknown, cause)
	}
	return r.WriteResult, nil
}

// AppendTo appends the encoding of r, which must end its message.
func (r DeleteReply) AppendTo(dst []byte) []byte {
	return r.WriteResult.AppendTo(record.AppendSequence(dst, r.UnreadSequence))
}

// Encode returns the encoding of r.
func (r DeleteReply) Encode() []byte { return r.AppendTo(make([]byte, 0, 48)) }

// DecodeDeleteReply decodes the reply of OpDeleteByID or OpDescribeDeleted, unless err is set.
func DecodeDeleteReply(data []byte, err error) (reply DeleteReply, _ error) {
	if err != nil {
		return DeleteReply{}, err
	}
	r := codec.NewReader(data)
	reply.UnreadSequence, reply.WriteResult = record.ReadSequence(r), readWriteResult(r)
	return reply, r.Finish()
}

// IsTieredVersion reports whether value, which may be the zero Value, is a version with a usable pointer to a remote object.
func IsTieredVersion(key record.Key, value record.Value) bool {
	return key.Kind() == record.KindVersion && value.IsLive() && value.IsTiered() && value.IsIntact()
}

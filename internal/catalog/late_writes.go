package catalog

import (
	"encoding/hex"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/sdkattempt"
)

// The opcodes of the protections against late writes, from format version 5.
const (
	// OpConfirmWrite tells a leader that the client of a queued write still waits. It is sent as a key operation whose
	// payload is the write's ticket, and has the reply of that write.
	OpConfirmWrite Opcode = 200 + iota
	OpReadRetries
	OpMergeRetries
	OpPurgeRetries
)

// ReplyKind is the last byte of the reply to a request with RequestVersionWithConfirmation.
type ReplyKind uint8

// The kinds of replies.
const (
	ReplyResult ReplyKind = iota
	// ReplyTicket follows a ticket(8). The write is queued, and is proposed only after an OpConfirmWrite with that ticket.
	ReplyTicket
)

// StoredRetry is the latest attempt of an SDK's call that has reached the log of a slot's owner.
type StoredRetry struct {
	Slot clustermap.Slot
	sdkattempt.Attempt
}

// RetrySource is a source whose stored retries the owner has not copied yet.
type RetrySource struct {
	Source clustermap.Source `json:"source"`
	// Horizon is the latest signing time of an attempt that one of those retries can supersede.
	Horizon int64 `json:"horizon"`
	// RecentCalls has the GetCallPrefix of each retry that can supersede an attempt signed at RecentSince or later.
	// Both are zero if the source has too many, and before format version 6.
	RecentCalls string `json:"recent_calls,omitempty"`
	RecentSince int64  `json:"recent_since,omitempty"`
}

// GetCallPrefix returns six hexadecimal digits of call.
func GetCallPrefix(call sdkattempt.CallID) string { return hex.EncodeToString(call[:3]) }

// MaySupersede reports whether the source may have a later attempt of attempt's call.
func (s *RetrySource) MaySupersede(attempt sdkattempt.Attempt) bool {
	isListed := s.RecentSince != 0 && attempt.SigningTime >= s.RecentSince
	return attempt.SigningTime <= s.Horizon && (!isListed || strings.Contains(s.RecentCalls, GetCallPrefix(attempt.Call)))
}

// RetryQuery asks a source for up to Limit stored retries of Slots, in the order of slot and call.
type RetryQuery struct {
	Slots     clustermap.SlotRange `json:"slots"`
	FirstCall sdkattempt.CallID    `json:"first_call"` // within Slots.First
	SealEpoch clustermap.Epoch     `json:"seal_epoch"`
	Limit     int                  `json:"limit"`
}

// MergeRetriesCommand stores a page of a source's retries at the owner of Slots.
type MergeRetriesCommand struct {
	Slots   clustermap.SlotRange
	Source  clustermap.Source
	IsLast  bool // the owner has merged all earlier pages
	Retries []StoredRetry
}

// PurgeRetriesCommand deletes the retries that may be forgotten at Time, among a limited number from Cursor on.
// Its reply is the next cursor, which is empty at the end.
type PurgeRetriesCommand struct {
	Time   int64  `json:"time"` // Unix seconds
	Cursor []byte `json:"cursor"`
}

// AppendRetries appends the encoding of retries, which must end its message.
func AppendRetries(dst []byte, retries []StoredRetry) []byte {
	for _, retry := range retries {
		dst = retry.AppendTo(codec.AppendUint16(dst, uint16(retry.Slot)))
	}
	return dst
}

// ReadRetries reads what AppendRetries wrote.
func ReadRetries(r *codec.Reader) (retries []StoredRetry) {
	for r.Len() > 0 && r.Err() == nil {
		retry := StoredRetry{clustermap.Slot(r.Uint16()), sdkattempt.ReadAttempt(r)}
		if !retry.IsRetry() {
			r.Failf("stored retry of slot %d has the attempt number %d", retry.Slot, retry.Number)
		}
		retries = append(retries, retry)
	}
	return retries
}

// Encode returns the payload of OpMergeRetries.
func (c MergeRetriesCommand) Encode() []byte {
	dst := codec.AppendUint16(codec.AppendUint16(nil, uint16(c.Slots.First)), uint16(c.Slots.Last))
	dst = codec.AppendUvarint(codec.AppendUvarint(dst, c.Source.Set), c.Source.SealEpoch)
	return AppendRetries(codec.AppendBool(dst, c.IsLast), c.Retries)
}

// DecodeMergeRetries decodes the payload of OpMergeRetries.
func DecodeMergeRetries(payload []byte) (c MergeRetriesCommand, err error) {
	r := codec.NewReader(payload)
	c.Slots = clustermap.SlotRange{First: clustermap.Slot(r.Uint16()), Last: clustermap.Slot(r.Uint16())}
	c.Source = clustermap.Source{Set: clustermap.SetID(r.Uvarint()), SealEpoch: clustermap.Epoch(r.Uvarint())}
	c.IsLast, c.Retries = r.Bool(), ReadRetries(r)
	if err := r.Finish(); err != nil {
		return c, err
	}
	return c, ValidateSlotRange(c.Slots)
}

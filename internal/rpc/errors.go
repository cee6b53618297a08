package rpc

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"
)

// ErrorCode identifies a sentinel error on the wire. Each package numbers its
// codes from its method base.
type ErrorCode = Method

// The causes of a refusal. The caller's error also matches ErrNotSent.
var (
	ErrProtocolVersion = NewError(1, "unsupported protocol version")
	ErrForeignCluster  = NewError(2, "nodes belong to different clusters")
	// ErrEvicted means that the peer's map no longer has the calling node as a member.
	ErrEvicted       = NewError(3, "calling node was evicted or removed from the cluster")
	ErrWrongNode     = NewError(4, "another node listens on this address")
	ErrUnknownMethod = NewError(5, "no handler is registered")
	ErrOverloaded    = NewError(6, "request queue is full")
)

var (
	errClosed         = errors.New("transport is closed")
	errMalformedFrame = errors.New("malformed frame")
)

// codedError is a sentinel, with one code, or a decoded error, with the code of
// every sentinel that the original wrapped.
type codedError struct {
	codes []ErrorCode
	text  string
}

// NewError returns a sentinel for which errors.Is also works at the caller of a
// handler that returned or wrapped it. No other error keeps its identity.
func NewError(code ErrorCode, text string) error {
	return &codedError{codes: []ErrorCode{code}, text: text}
}

func (e *codedError) Error() string { return e.text }

func (e *codedError) Is(target error) bool {
	sentinel, ok := target.(*codedError)
	return ok && len(sentinel.codes) == 1 && slices.Contains(e.codes, sentinel.codes[0])
}

func collectCodes(codes []ErrorCode, err error) []ErrorCode {
	switch err := err.(type) {
	case *codedError:
		return append(codes, err.codes...)
	case interface{ Unwrap() error }:
		return collectCodes(codes, err.Unwrap())
	case interface{ Unwrap() []error }:
		for _, wrapped := range err.Unwrap() {
			codes = collectCodes(codes, wrapped)
		}
	}
	return codes
}

// encodeError returns | code count u8 | codes u16... | text |.
func encodeError(err error) []byte {
	const maxTextBytes = 1 << 20
	codes := collectCodes(nil, err)
	slices.Sort(codes)
	codes = slices.Compact(codes)
	codes = codes[:min(len(codes), math.MaxUint8)]
	encoded := []byte{byte(len(codes))}
	for _, code := range codes {
		encoded = binary.LittleEndian.AppendUint16(encoded, uint16(code))
	}
	text := err.Error()
	return append(encoded, text[:min(len(text), maxTextBytes)]...)
}

func decodeError(encoded []byte) error {
	if len(encoded) == 0 || len(encoded) < 1+2*int(encoded[0]) {
		return errMalformedFrame
	}
	codes := make([]ErrorCode, encoded[0])
	for index := range codes {
		codes[index] = ErrorCode(binary.LittleEndian.Uint16(encoded[1+2*index:]))
	}
	return &codedError{codes: codes, text: string(encoded[1+2*len(codes):])}
}

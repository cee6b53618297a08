package rpc

import (
	"encoding/binary"
	"errors"
	"math"
	"slices"

	"github.com/zeebo/xxh3"
)

// The causes of a refusal. The caller's error also matches ErrNotSent.
var (
	ErrProtocolVersion = NewError("rpc.protocol_version", "unsupported protocol version")
	ErrForeignCluster  = NewError("rpc.foreign_cluster", "nodes belong to different clusters")
	// ErrEvicted means that the peer's map no longer has the calling node as a member.
	ErrEvicted = NewError("rpc.evicted", "calling node was evicted or removed from the cluster")
	// ErrPeerEvicted means that the caller's map no longer has the called node as a member.
	ErrPeerEvicted   = NewError("rpc.peer_evicted", "called node was evicted or removed from the cluster")
	ErrWrongNode     = NewError("rpc.wrong_node", "another node listens on this address")
	ErrUnknownMethod = NewError("rpc.unknown_method", "no handler is registered")
	ErrOverloaded    = NewError("rpc.overloaded", "request queue is full")
	// ErrDuplicateNode means that two processes have run with one node ID at the same time.
	ErrDuplicateNode = NewError("rpc.duplicate_node", "another server has this node's identity")
)

var (
	errClosed         = errors.New("transport is closed")
	errMalformedFrame = errors.New("malformed frame")
)

// codedError is a sentinel, with one code, or a decoded error, with the code of
// every sentinel that the original wrapped.
type codedError struct {
	codes []uint64
	text  string
}

// NewError returns a sentinel for which errors.Is also works at the caller of a
// handler that returned or wrapped it. No other error keeps its identity.
// code is unique and stable, for example "catalog.no_such_key".
func NewError(code string, text string) error {
	return &codedError{codes: []uint64{xxh3.HashString(code)}, text: text}
}

func (e *codedError) Error() string { return e.text }

func (e *codedError) Is(target error) bool {
	sentinel, ok := target.(*codedError)
	return ok && len(sentinel.codes) == 1 && slices.Contains(e.codes, sentinel.codes[0])
}

func collectCodes(codes []uint64, err error) []uint64 {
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

// encodeError returns | code count u8 | code hashes u64... | text |.
func encodeError(err error) []byte {
	const maxTextBytes = 1 << 20
	codes := collectCodes(nil, err)
	slices.Sort(codes)
	codes = slices.Compact(codes)
	codes = codes[:min(len(codes), math.MaxUint8)]
	encoded := []byte{byte(len(codes))}
	for _, code := range codes {
		encoded = binary.LittleEndian.AppendUint64(encoded, code)
	}
	text := err.Error()
	return append(encoded, text[:min(len(text), maxTextBytes)]...)
}

func decodeError(encoded []byte) error {
	if len(encoded) == 0 || len(encoded) < 1+8*int(encoded[0]) {
		return errMalformedFrame
	}
	codes := make([]uint64, encoded[0])
	for index := range codes {
		codes[index] = binary.LittleEndian.Uint64(encoded[1+8*index:])
	}
	return &codedError{codes: codes, text: string(encoded[1+8*len(codes):])}
}

// Package frame defines the header that precedes every payload on a connection.
//
//	| payload length u32 | kind u8 | hint u8 | method u16 | call ID u64 |
//
// Integers are little-endian.
package frame

import "encoding/binary"

// HeaderBytes is the encoded size of a Header.
const HeaderBytes = 16

// Kind is the type of a frame.
type Kind uint8

// The frame kinds. Only the side that dialled sends requests.
const (
	Hello     Kind = iota + 1 // dialler: its identity, first and whenever that changes
	Request                   // dialler: a call
	Message                   // either side: a one-way message
	Cancel                    // dialler: the caller has stopped waiting
	Reply                     // acceptor: the result of a call, or the acceptance of the first Hello
	Failure                   // acceptor: the handler's error
	Refusal                   // acceptor: the request or Hello was not executed
	Keepalive                 // acceptor: it is receiving or working
	Tunnel                    // dialler: before the first Hello, the relay and the target of a connection around a failed link
	ReplyPart                 // acceptor: the next bytes of a result whose end is a Reply; only to a build that supports format version 6
)

// The bits of the hint of a Reply or Failure.
const (
	// HintUseRelays asks the dialler to send the requests that allow it through a relay.
	HintUseRelays = 1 << iota
	// HintSlow says that the acceptor's round trips take much longer than those of its peers. From format version 5.
	HintSlow
	// HintLeader says that the acceptor serves many requests as a leader. From format version 6.
	HintLeader
	// HintRelay says that the acceptor relays many requests. From format version 6.
	HintRelay
)

// HintStealShift is the first of the bits that hold the acceptor's steal. From format version 6.
const HintStealShift = 4

// Header describes the payload that follows it.
type Header struct {
	Length int
	Kind   Kind
	// Hint affects only timing. In the first Hello it is the connection's admission.Class.
	// In a Reply or Failure it has HintUseRelays and the other bits above.
	Hint   uint8
	Method uint16
	CallID uint64
}

// Encode returns the wire form of the header.
func (h Header) Encode() (encoded [HeaderBytes]byte) {
	binary.LittleEndian.PutUint32(encoded[:], uint32(h.Length))
	encoded[4], encoded[5] = byte(h.Kind), h.Hint
	binary.LittleEndian.PutUint16(encoded[6:], h.Method)
	binary.LittleEndian.PutUint64(encoded[8:], h.CallID)
	return encoded
}

// DecodeHeader parses the first HeaderBytes of encoded.
func DecodeHeader(encoded []byte) Header {
	return Header{
		Length: int(binary.LittleEndian.Uint32(encoded)),
		Kind:   Kind(encoded[4]),
		Hint:   encoded[5],
		Method: binary.LittleEndian.Uint16(encoded[6:]),
		CallID: binary.LittleEndian.Uint64(encoded[8:]),
	}
}

// Package snapshot transfers the state of a leader's state machine to a follower, as a stream of chunks.
//
// The follower pulls: it opens a Session on the leader's Server, gets a Header, and reads the chunks in order through a Reader.
// The package knows neither Raft nor the network. Package replica carries its requests, and decides whether a snapshot may be installed.
//
// # Why this is safe
//
// A Reader returns io.EOF only after every byte of one snapshot, in order. Each request names its session, whose ID is random,
// and the index of its chunk. The server hands out each chunk once, and ends the session at a request for another. So a lost
// reply, a repeated request or a restarted leader fails the stream. The end is an empty chunk, which the server sends only after
// the whole snapshot was read without an error. No error of the transport can pass for it.
package snapshot

import (
	"time"

	"github.com/poolstore/poolstore/internal/replica/recovery"
)

const (
	// ChunkBytes takes longer to transfer than the round trip that asks for it.
	ChunkBytes = 2 << 20
	// ChunkTimeout bounds the wait for one chunk, on both sides.
	ChunkTimeout = 20 * time.Second
)

// OpenRequest asks a leader for a session. The reply is a Header.
type OpenRequest struct {
	ReplicaID uint64 `json:"ReplicaID"`
}

// Header describes the state that a session streams.
type Header struct {
	Session    uint64              `json:"Session"`
	Position   recovery.Position   `json:"Position"`
	Membership recovery.Membership `json:"Membership"`
}

// ReadRequest asks for the next chunk of a session. The reply is its bytes.
type ReadRequest struct {
	ReplicaID  uint64 `json:"ReplicaID"`
	Session    uint64 `json:"Session"`
	ChunkIndex uint64 `json:"ChunkIndex"`
}

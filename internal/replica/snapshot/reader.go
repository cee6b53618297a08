package snapshot

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// FetchFunc sends a request to the leader's Server.ReadChunk.
type FetchFunc func(context.Context, ReadRequest) ([]byte, error)

// Reader reads the chunks of a session. The leader prepares each while the last is consumed.
type Reader struct {
	ctx     context.Context
	fetch   FetchFunc
	request ReadRequest
	chunk   []byte
	err     error
}

// NewReader returns the stream of a session that replicaID has opened. It fails when ctx ends.
func NewReader(ctx context.Context, replicaID, session uint64, fetch FetchFunc) *Reader {
	return &Reader{ctx: ctx, fetch: fetch, request: ReadRequest{ReplicaID: replicaID, Session: session}}
}

// Read repeats its first error.
func (r *Reader) Read(buffer []byte) (int, error) {
	if len(r.chunk) == 0 && r.err == nil {
		ctx, cancel := context.WithTimeout(r.ctx, ChunkTimeout)
		defer cancel()
		r.chunk, r.err = r.fetch(ctx, r.request)
		r.request.ChunkIndex++
		if r.err == nil && len(r.chunk) == 0 {
			r.err = io.EOF
		} else if r.err != nil { // a connection's io.EOF must not pass for the end of the stream
			r.err = fmt.Errorf("read a snapshot chunk: %s", r.err.Error())
		}
	}
	if r.err != nil {
		return 0, r.err
	}
	count := copy(buffer, r.chunk)
	r.chunk = r.chunk[count:]
	return count, nil
}

// HasFailed reports whether Read has returned an error other than io.EOF. That tells a failed transfer from a failed state machine.
func (r *Reader) HasFailed() bool { return r.err != nil && !errors.Is(r.err, io.EOF) }

package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"
)

// Source is a consistent view of a state machine.
type Source interface {
	io.WriterTo
	io.Closer
}

// Server holds at most one session for each follower. Its zero value is empty, and it is safe for concurrent use.
type Server struct {
	sessions sync.Map // of *Session by replica ID
}

// Session is the transfer of one Source.
type Session struct {
	ID        uint64
	server    *Server
	replicaID uint64
	writer    chunkWriter
}

// OpenSession ends the follower's previous session. The new one lasts at most as long as ctx. Serve must follow.
func (s *Server) OpenSession(ctx context.Context, replicaID uint64) *Session {
	session := &Session{ID: rand.Uint64(), server: s, replicaID: replicaID, writer: chunkWriter{chunks: make(chan chunk)}}
	session.writer.ctx, session.writer.cancel = context.WithCancel(ctx)
	if previous, exists := s.sessions.Swap(replicaID, session); exists {
		previous.(*Session).writer.cancel()
	}
	return session
}

// Serve returns when the follower has read source or the session has ended, and closes source.
// An error is one of source: a follower that stops reading causes none.
func (s *Session) Serve(source Source) error {
	defer s.server.sessions.CompareAndDelete(s.replicaID, s)
	defer s.writer.cancel()
	if err := errors.Join(s.writer.sendSource(source), source.Close()); s.writer.ctx.Err() == nil {
		return err
	}
	return nil
}

// ReadChunk answers a follower's request. An error for a live session ends it.
func (s *Server) ReadChunk(ctx context.Context, request ReadRequest) ([]byte, error) {
	value, _ := s.sessions.Load(request.ReplicaID)
	if session, exists := value.(*Session); exists && session.ID == request.Session {
		select {
		case next := <-session.writer.chunks:
			if next.index == request.ChunkIndex {
				return next.data, nil
			}
		case <-session.writer.ctx.Done():
		case <-ctx.Done():
		}
		session.writer.cancel()
	}
	return nil, fmt.Errorf("snapshot session %x has ended before chunk %d", request.Session, request.ChunkIndex)
}

// chunk is a part of the stream. An empty one ends it.
type chunk struct {
	index uint64
	data  []byte
}

// chunkWriter splits what a Source writes into chunks.
type chunkWriter struct {
	ctx        context.Context
	cancel     context.CancelFunc
	chunks     chan chunk
	buffer     bytes.Buffer
	chunkCount uint64
}

func (w *chunkWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count, _ := w.buffer.Write(rest[:min(len(rest), ChunkBytes-w.buffer.Len())]) // never fails
		rest = rest[count:]
		if w.buffer.Len() == ChunkBytes {
			if err := w.sendChunk(); err != nil {
				return len(data) - len(rest), err
			}
		}
	}
	return len(data), nil
}

func (w *chunkWriter) sendChunk() error {
	select {
	case w.chunks <- chunk{w.chunkCount, bytes.Clone(w.buffer.Bytes())}:
		w.chunkCount++
		w.buffer.Reset()
		return nil
	case <-time.After(ChunkTimeout):
		w.cancel()
	case <-w.ctx.Done():
	}
	return errors.New("the follower has stopped reading the snapshot")
}

func (w *chunkWriter) sendSource(source Source) error {
	if _, err := source.WriteTo(w); err != nil {
		return err
	}
	if w.buffer.Len() > 0 {
		if err := w.sendChunk(); err != nil {
			return err
		}
	}
	return w.sendChunk()
}

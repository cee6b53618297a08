package replica

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	// snapshotChunkBytes takes longer to transfer than the round trip that asks for it.
	snapshotChunkBytes = 2 << 20
	// snapshotTimeout bounds the wait for one chunk, on both sides.
	snapshotTimeout = 20 * time.Second
)

// A follower pulls a snapshot: it opens a session on the leader and reads its chunks in order.
type (
	openSnapshotRequest struct {
		ReplicaID uint64 `json:"ReplicaID"`
	}
	snapshotHeader struct {
		Session    uint64     `json:"Session"`
		Position   position   `json:"Position"`
		Membership membership `json:"Membership"`
	}
	readSnapshotRequest struct {
		ReplicaID  uint64 `json:"ReplicaID"`
		Session    uint64 `json:"Session"`
		ChunkIndex uint64 `json:"ChunkIndex"`
	}
)

// snapshotChunk is a piece of the stream. An empty one ends it.
type snapshotChunk struct {
	index uint64
	data  []byte
}

// snapshotSession cuts what a Snapshot writes into chunks.
type snapshotSession struct {
	id         uint64
	ctx        context.Context
	cancel     context.CancelFunc
	chunks     chan snapshotChunk
	buffer     bytes.Buffer
	chunkCount uint64
}

func (s *snapshotSession) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		count, _ := s.buffer.Write(rest[:min(len(rest), snapshotChunkBytes-s.buffer.Len())]) // never fails
		rest = rest[count:]
		if s.buffer.Len() == snapshotChunkBytes {
			if err := s.sendChunk(); err != nil {
				return len(data) - len(rest), err
			}
		}
	}
	return len(data), nil
}

func (s *snapshotSession) sendChunk() error {
	select {
	case s.chunks <- snapshotChunk{s.chunkCount, bytes.Clone(s.buffer.Bytes())}:
		s.chunkCount++
		s.buffer.Reset()
		return nil
	case <-time.After(snapshotTimeout):
		s.cancel()
	case <-s.ctx.Done():
	}
	return errors.New("the follower has stopped reading the snapshot")
}

func (s *snapshotSession) stream(snapshot Snapshot) error {
	if _, err := snapshot.WriteTo(s); err != nil {
		return err
	}
	if s.buffer.Len() > 0 {
		if err := s.sendChunk(); err != nil {
			return err
		}
	}
	return s.sendChunk()
}

func (g *Group) serveOpenSnapshot(ctx context.Context, request openSnapshotRequest) ([]byte, error) {
	if check := g.config.CheckSnapshotSource; check != nil {
		if err := check(); err != nil {
			return nil, err
		}
	}
	if g.GetLeader() != g.config.Node { // a new leader may need this follower to commit its first entry
		return nil, ErrNotLeader
	}
	result := make(chan snapshotHeader, 1)
	g.applier.tasks.push(applyTask{exclusive: func() error {
		snapshot, err := g.config.StateMachine.OpenSnapshot()
		if err != nil {
			return fmt.Errorf("open a snapshot: %w", err)
		}
		header := snapshotHeader{g.startSnapshotSession(request.ReplicaID, snapshot), g.applier.applied,
			g.applier.membership}
		g.events.push(func() {
			if l := g.loop; l.leadership != nil {
				l.followers.getFollower(request.ReplicaID).snapshotIndex = header.Position.Index
			}
		})
		result <- header
		return nil
	}})
	header, err := receiveResult(ctx, g, result)
	if err != nil {
		return nil, err
	}
	return json.Marshal(header)
}

func (g *Group) startSnapshotSession(replicaID uint64, snapshot Snapshot) uint64 {
	session := &snapshotSession{id: rand.Uint64(), chunks: make(chan snapshotChunk)}
	session.ctx, session.cancel = context.WithCancel(g.ctx)
	if previous, exists := g.snapshots.Swap(replicaID, session); exists {
		previous.(*snapshotSession).cancel()
	}
	g.goroutines.Go(func() {
		defer g.snapshots.CompareAndDelete(replicaID, session)
		defer session.cancel()
		defer g.KeepLeadership()()
		if err := errors.Join(session.stream(snapshot), snapshot.Close()); err != nil && session.ctx.Err() == nil {
			g.Fail(fmt.Errorf("read a snapshot: %w", err))
		}
	})
	return session.id
}

func (g *Group) serveReadSnapshot(ctx context.Context, request readSnapshotRequest) ([]byte, error) {
	value, _ := g.snapshots.Load(request.ReplicaID)
	if session, exists := value.(*snapshotSession); exists && session.id == request.Session {
		select {
		case chunk := <-session.chunks:
			if chunk.index == request.ChunkIndex {
				return chunk.data, nil
			}
		case <-session.ctx.Done():
		case <-ctx.Done():
		}
		session.cancel()
	}
	return nil, fmt.Errorf("snapshot session %x has ended before chunk %d", request.Session, request.ChunkIndex)
}

package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/rpc"
)

// receiveSnapshotOffer handles MsgSnap, which a leader repeats after every
// heartbeat until the follower has the entry at which the leader's log starts.
func (l *raftLoop) receiveSnapshotOffer(m *raftpb.Message) {
	g, base := l.group, position{Term: m.GetLogTerm(), Index: m.GetIndex()}
	if l.restoring {
		return
	}
	isStateMachineEmpty := !l.hasDispatched && g.appliedIndex.Load() == 0
	if base.Index == bootstrapIndex && l.storage.getLast().Index == 0 && isStateMachineEmpty {
		// Only a founding voter replays the log from its start. A state machine that an operator has chosen may not follow from it.
		if members, err := decodeMembership(m.Context); err == nil && members.IsVoter(l.state.id) {
			l.installSnapshot(snapshotHeader{Position: base, Membership: members})
		}
	}
	if base.Index <= l.state.commit || l.storage.contains(base) {
		m.Type, m.Commit = new(raftpb.MsgApp), m.Index
		l.step(m)
		return
	}
	l.restoring = true
	g.goroutines.Go(func() {
		if err := g.fetchSnapshot(peer{g.host.transport, g.config.ID, getNode(m.GetFrom())}, m.GetTo()); err != nil {
			g.logger.Info("snapshot transfer failed", "from", getNode(m.GetFrom()), "error", err)
			select {
			case <-time.After(heartbeatInterval):
			case <-g.ctx.Done():
			}
		}
		g.events.push(func() { l.restoring = false })
	})
}

// resetLog makes the log continue a state machine that is durable at p.
func (l *raftLoop) resetLog(p position) {
	if !l.storage.contains(p) {
		l.appendToLog(p, nil)
	}
	if p.Term > l.state.term {
		l.state.term, l.state.vote = p.Term, 0
	}
	l.state.commit, l.state.restoring = p.Index, position{}
	l.storage.appliedIndex, l.dispatchedIndex, l.truncation.flushedIndex = p.Index, p.Index, p.Index
}

func (l *raftLoop) installSnapshot(header snapshotHeader) {
	l.restartRaft(func() {
		l.resetLog(header.Position)
		l.adoptMembership(header.Membership)
	})
}

// adoptMembership may be called only within restartRaft.
func (l *raftLoop) adoptMembership(members membership) {
	if members.IsNewerThan(l.state.membership) {
		l.state.membership = members
	}
}

// prepareRestore logs the snapshot's position and membership, so that a restart
// after Restore can reset the log. It reports whether Restore may begin. The snapshot is
// committed state past the local commit index, so it contains all that the state it replaces does.
func (l *raftLoop) prepareRestore(header snapshotHeader) bool {
	if generation := header.Membership.Generation; generation > l.state.membership.Generation {
		l.observeGeneration(generation, poll{}) // Otherwise an interrupted restore would leave the old log in that generation.
		return false
	}
	if header.Position.Index <= l.state.commit || l.truncation.flushing ||
		header.Membership.Generation < l.state.membership.Generation {
		return false
	}
	l.restartRaft(func() {
		l.state.restoring = header.Position
		l.adoptMembership(header.Membership)
	})
	return true
}

// clearFailedRestore clears state.restoring once the log has supplied all entries of a snapshot whose transfer
// failed. Until then, state.membership may come from entries that this replica lacks.
func (l *raftLoop) clearFailedRestore() {
	if !l.restoring && l.state.commit >= l.state.restoring.Index {
		l.state.restoring = position{}
	}
}

func (g *Group) fetchSnapshot(leader peer, replicaID uint64) error {
	ctx, cancel := context.WithTimeout(g.ctx, snapshotTimeout/4)
	defer cancel()
	var header snapshotHeader
	if err := leader.callJSON(ctx, methodOpenSnapshot, openSnapshotRequest{replicaID}, &header); err != nil {
		return err
	}
	g.fetchFork(ctx, leader.node, header.Membership.Generation)
	isPrepared, err := queryLoop(g.ctx, g, func(l *raftLoop, reply func(bool)) { reply(l.prepareRestore(header)) })
	if err != nil || !isPrepared {
		return errors.Join(err, errors.New("replica cannot restore this snapshot now"))
	}
	stream := &snapshotStream{
		ctx: g.ctx, leader: leader, request: readSnapshotRequest{ReplicaID: replicaID, Session: header.Session},
	}
	result := make(chan error, 1)
	g.applier.tasks.push(applyTask{exclusive: func() error {
		err := g.applier.restore(header, stream)
		result <- err
		if stream.err != nil && !errors.Is(stream.err, io.EOF) {
			return nil // the state machine has kept its state
		}
		return err
	}})
	restoreErr, err := receiveResult(g.ctx, g, result)
	return errors.Join(restoreErr, err)
}

func (a *applier) restore(header snapshotHeader, stream io.Reader) error {
	g := a.group
	if err := g.config.StateMachine.Restore(stream); err != nil {
		return fmt.Errorf("restore the snapshot at index %d: %w", header.Position.Index, err)
	}
	a.applied, a.membership = header.Position, header.Membership
	g.appliedIndex.Store(a.applied.Index)
	g.events.push(func() {
		if g.loop.state.restoring == header.Position { // otherwise discardLog has run since prepareRestore
			g.loop.installSnapshot(header)
		}
	})
	g.host.metrics.restores.Inc()
	g.logger.Info("restored a snapshot", "index", a.applied.Index)
	return nil
}

// snapshotStream reads the chunks of a session. The leader prepares each while the last is consumed.
type snapshotStream struct {
	ctx     context.Context
	leader  peer
	request readSnapshotRequest
	chunk   []byte
	err     error
}

func (s *snapshotStream) Read(buffer []byte) (int, error) {
	if len(s.chunk) == 0 && s.err == nil {
		ctx, cancel := context.WithTimeout(s.ctx, snapshotTimeout)
		defer cancel()
		s.chunk, s.err = s.leader.call(ctx, rpc.ClassBulk, methodReadSnapshot, s.request)
		s.request.ChunkIndex++
		if s.err == nil && len(s.chunk) == 0 {
			s.err = io.EOF
		} else if s.err != nil { // a connection's io.EOF must not pass for the end of the stream
			s.err = fmt.Errorf("read a snapshot chunk: %s", s.err.Error())
		}
	}
	if s.err != nil {
		return 0, s.err
	}
	count := copy(buffer, s.chunk)
	s.chunk = s.chunk[count:]
	return count, nil
}

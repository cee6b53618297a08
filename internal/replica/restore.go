package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/replica/snapshot"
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
	if base.Index == bootstrapIndex && l.storage.GetLast().Index == 0 && isStateMachineEmpty {
		// Only a founding voter replays the log from its start. A state machine that an operator has chosen may not follow from it.
		if members, err := raftlog.DecodeMembership(m.Context); err == nil && members.IsVoter(l.state.ID) {
			l.installSnapshot(snapshot.Header{Position: base, Membership: members})
		}
	}
	if base.Index <= l.state.Commit || l.storage.Contains(base) {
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
	if !l.storage.Contains(p) {
		l.appendToLog(p, nil)
	}
	if p.Term > l.state.Term {
		l.state.Term, l.state.Vote = p.Term, 0
	}
	l.state.Commit, l.state.Restoring = p.Index, position{}
	l.storage.AppliedIndex, l.dispatchedIndex, l.truncation.flushedIndex = p.Index, p.Index, p.Index
}

func (l *raftLoop) installSnapshot(header snapshot.Header) {
	l.restartRaft(func() {
		l.resetLog(header.Position)
		l.adoptMembership(header.Membership)
	})
}

// adoptMembership may be called only within restartRaft.
func (l *raftLoop) adoptMembership(members membership) {
	if members.IsNewerThan(l.state.Membership) {
		l.state.Membership = members
	}
}

// prepareRestore logs the snapshot's position and membership, so that a restart
// after Restore can reset the log. It reports whether Restore may begin. The snapshot is
// committed state past the local commit index, so it contains all that the state it replaces does.
func (l *raftLoop) prepareRestore(header snapshot.Header) bool {
	if generation := header.Membership.Generation; generation > l.state.Membership.Generation {
		l.observeGeneration(generation, poll{}) // Otherwise an interrupted restore would leave the old log in that generation.
		return false
	}
	if header.Position.Index <= l.state.Commit || l.truncation.flushing ||
		header.Membership.Generation < l.state.Membership.Generation {
		return false
	}
	l.restartRaft(func() {
		l.state.Restoring = header.Position
		l.adoptMembership(header.Membership)
	})
	return true
}

// clearFailedRestore clears state.Restoring once the log has supplied all entries of a snapshot whose transfer
// failed. Until then, state.Membership may come from entries that this replica lacks.
func (l *raftLoop) clearFailedRestore() {
	if !l.restoring && l.state.Commit >= l.state.Restoring.Index {
		l.state.Restoring = position{}
	}
}

func (g *Group) fetchSnapshot(leader peer, replicaID uint64) error {
	ctx, cancel := context.WithTimeout(g.ctx, snapshot.ChunkTimeout/4)
	defer cancel()
	var header snapshot.Header
	if err := leader.callJSON(ctx, methodOpenSnapshot, snapshot.OpenRequest{ReplicaID: replicaID}, &header); err != nil {
		return err
	}
	g.fetchFork(ctx, leader.node, header.Membership.Generation)
	isPrepared, err := queryLoop(g.ctx, g, func(l *raftLoop, reply func(bool)) { reply(l.prepareRestore(header)) })
	if err != nil || !isPrepared {
		return errors.Join(err, errors.New("replica cannot restore this snapshot now"))
	}
	stream := snapshot.NewReader(g.ctx, replicaID, header.Session, func(ctx context.Context, request snapshot.ReadRequest) ([]byte, error) {
		return leader.call(ctx, rpc.ClassBulk, methodReadSnapshot, request)
	})
	result := make(chan error, 1)
	g.applier.tasks.push(applyTask{exclusive: func() error {
		err := g.applier.restore(header, stream)
		result <- err
		if stream.HasFailed() {
			return nil // the state machine has kept its state
		}
		return err
	}})
	restoreErr, err := receiveResult(g.ctx, g, result)
	return errors.Join(restoreErr, err)
}

func (a *applier) restore(header snapshot.Header, stream io.Reader) error {
	g := a.group
	if err := g.config.StateMachine.Restore(stream); err != nil {
		return fmt.Errorf("restore the snapshot at index %d: %w", header.Position.Index, err)
	}
	a.applied, a.membership = header.Position, header.Membership
	g.appliedIndex.Store(a.applied.Index)
	g.events.push(func() {
		if g.loop.state.Restoring == header.Position { // otherwise discardLog has run since prepareRestore
			g.loop.installSnapshot(header)
		}
	})
	g.host.metrics.restores.Inc()
	g.logger.Info("restored a snapshot", "index", a.applied.Index)
	return nil
}

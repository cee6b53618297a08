package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A read barrier needs the leader, so it is as slow as the leader's machine. A majority read needs no leader.
//
// Every committed entry is in the logs of a majority of the voters. So a read of the state at an applied index is
// current if a majority finds no entry after that index that conflicts with it. A change of the membership conflicts
// with every read, because a different majority may have committed what follows. models/majorityread checks this.

// ErrReadUnconfirmed means that a majority read may have missed a committed command.
var ErrReadUnconfirmed = rpc.NewError("replica.read_unconfirmed", "a majority has not confirmed the read")

// confirmRequest asks a voter whether a read of Scope at Index is current.
type confirmRequest struct {
	Generation uint64 `json:"Generation"`
	Index      uint64 `json:"Index"`
	Scope      []byte `json:"Scope"`
}

// logSuffix is a replica's entries after some index.
type logSuffix struct {
	replicaID uint64
	entries   []*raftpb.Entry
	err       error
}

// ReadWithMajority calls read, which must read the local state machine and return a scope for GroupConfig.HasConflict.
// It returns nil if that state had every command of the scope that was committed before the call. It works on any
// voter.
func (g *Group) ReadWithMajority(ctx context.Context, read func() (scope []byte, err error)) error {
	var request confirmRequest
	members, err := queryLoop(ctx, g, func(l *raftLoop, reply func(membership)) {
		request.Generation, request.Index = l.state.Membership.Generation, l.storage.AppliedIndex
		if l.mayConfirmReads() {
			reply(l.state.Membership)
		} else {
			reply(membership{})
		}
	})
	if err != nil {
		return err
	}
	if len(members.Voters) == 0 {
		return fmt.Errorf("%w: the local replica is not a recovered voter", ErrReadUnconfirmed)
	}
	if request.Scope, err = read(); err != nil {
		return err
	}
	localID, err := g.confirmLocally(ctx, request)
	if err != nil {
		return err
	}
	return g.collectConfirmations(ctx, members, localID, request)
}

// collectConfirmations asks every voter except localID, which has confirmed the read.
func (g *Group) collectConfirmations(ctx context.Context, members membership, localID uint64, request confirmRequest) error {
	others := slices.DeleteFunc(slices.Clone(members.Voters), func(id uint64) bool { return id == localID })
	results := make(chan bool, len(others))
	for _, id := range others {
		// A call that outlives the read is not cancelled, which would cost another message.
		peer{g.host.transport, g.config.ID, getNode(id)}.callAsync(methodConfirmRead, request, func(reply []byte, err error) {
			results <- err == nil && codec.NewReader(reply).Uint64() == id
		})
	}
	missingCount := members.GetQuorum() - (len(members.Voters) - len(others))
	for pendingCount := len(others); missingCount > 0; pendingCount-- {
		if pendingCount < missingCount {
			return fmt.Errorf("%w: it lacks %d voters at index %d", ErrReadUnconfirmed, missingCount, request.Index)
		}
		isConfirmed, err := receiveResult(ctx, g, results)
		if err != nil {
			return err
		}
		if isConfirmed {
			missingCount--
		}
	}
	return nil
}

func (g *Group) serveConfirmRead(ctx context.Context, request confirmRequest) ([]byte, error) {
	replicaID, err := g.confirmLocally(ctx, request)
	return codec.AppendUint64(nil, replicaID), err
}

// confirmLocally returns the ID under which this replica confirms the read.
func (g *Group) confirmLocally(ctx context.Context, request confirmRequest) (replicaID uint64, err error) {
	suffix, err := queryLoop(ctx, g, func(l *raftLoop, reply func(logSuffix)) { reply(l.getLogSuffix(request)) })
	if err := errors.Join(err, suffix.err); err != nil {
		return 0, err
	}
	for _, entry := range suffix.entries {
		if g.hasConflict(request.Scope, entry) {
			return 0, fmt.Errorf("%w: entry %d conflicts with it", ErrReadUnconfirmed, entry.GetIndex())
		}
	}
	return suffix.replicaID, nil
}

func (g *Group) hasConflict(scope []byte, entry *raftpb.Entry) bool {
	if entry.GetType() != raftpb.EntryNormal || g.config.HasConflict == nil {
		return true
	}
	for reader := codec.NewReader(entry.Data); reader.Len() > 0; {
		if command := reader.Bytes(); reader.Err() != nil || g.config.HasConflict(scope, command) {
			return true
		}
	}
	return false
}

// mayConfirmReads reports whether the log has all that this voter has acknowledged, and continues its state machine.
func (l *raftLoop) mayConfirmReads() bool {
	return l.isRecovered() && l.state.Membership.IsVoter(l.state.ID) && !l.restoring && l.state.Restoring.Index == 0
}

func (l *raftLoop) getLogSuffix(request confirmRequest) logSuffix {
	storage := l.storage
	if !l.mayConfirmReads() || l.state.Membership.Generation != request.Generation {
		return logSuffix{err: fmt.Errorf("%w: the replica is not a recovered voter of generation %d",
			ErrReadUnconfirmed, request.Generation)}
	}
	if request.Index < storage.GetEvictedIndex() {
		return logSuffix{err: fmt.Errorf("%w: the entry after index %d is not in memory", ErrReadUnconfirmed, request.Index)}
	}
	return logSuffix{replicaID: l.state.ID, entries: storage.ListCachedEntries(request.Index, storage.GetLast().Index)}
}

package replica

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// leaderSample is a leader's state at the start of a read. It is zero if the read must follow its barrier.
type leaderSample struct {
	term      uint64
	unapplied []*raftpb.Entry // that are committed
}

// ReadDuringBarrier passes a read barrier and calls read, which is as in ReadWithMajority, once or twice. The last call
// sees every command of its scope that was committed before, and every command that a leader had applied.
//
// A leader reads while the barrier is in progress. If the barrier then succeeds in the same term, no other leader had
// committed anything when the read began, so only this one's unapplied entries can be missing. If none of those
// conflicts, the quorum's confirmation suffices, and the read does not wait for the applier, which a move keeps busy.
//
// The caller waits for the slowest of many groups. So up to maxUrgentReadRate times a second, the barrier
// starts a round of heartbeats without waiting for other requests to share it.
func (g *Group) ReadDuringBarrier(ctx context.Context, read func() (scope []byte, err error)) error {
	sample, err := queryLoop(ctx, g, func(l *raftLoop, reply func(leaderSample)) { reply(l.sampleLeader()) })
	if err != nil {
		return cmp.Or(ctx.Err(), ErrNotLeader)
	}
	defer urgentBarrierWaits.ObserveSince(time.Now())
	done, confirmed := make(chan error, 1), make(chan struct{})
	g.queueBarrier(func(err error) { done <- err }, confirmed)
	isCurrent := false
	if sample.term != 0 {
		scope, err := read()
		isCurrent = err == nil && !slices.ContainsFunc(sample.unapplied, func(e *raftpb.Entry) bool { return g.hasConflict(scope, e) })
	}
	for isApplied := false; !isApplied; {
		select {
		case <-confirmed:
			confirmed = nil
		case err := <-done:
			if isApplied = true; err != nil {
				return err
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		// A barrier of a later term takes a further iteration of the Raft loop, before which that term is published.
		if isCurrent && g.published.Load().Term == sample.term {
			return nil
		}
	}
	_, err = read()
	return err
}

func (l *raftLoop) sampleLeader() leaderSample {
	storage := l.storage
	if l.getRole() != RoleLeader || storage.AppliedIndex < storage.GetEvictedIndex() {
		return leaderSample{}
	}
	return leaderSample{term: l.state.Term, unapplied: storage.ListCachedEntries(storage.AppliedIndex, l.state.Commit)}
}

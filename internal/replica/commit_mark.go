package replica

import (
	"context"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// GetCommitMark returns the replica's latest commit position that updateCommitMark has accepted, or
// zero. Once the replica has stopped, that covers every entry that it has acknowledged as the leader.
func (g *Group) GetCommitMark(ctx context.Context) (clustermap.CommitMark, error) {
	select {
	case <-g.loopDone:
		return g.loop.commitMark, nil
	default:
		return queryLoop(ctx, g, func(l *raftLoop, reply func(clustermap.CommitMark)) { reply(l.commitMark) })
	}
}

// updateCommitMark takes only an entry that the present leader has written. Any other
// might belong to the log of an earlier generation.
func (l *raftLoop) updateCommitMark() {
	state := l.state
	if mark := (clustermap.CommitMark{Generation: state.Membership.Generation, Index: state.Commit}); mark != l.commitMark &&
		l.isRecovered() && !l.restoring && state.Commit > bootstrapIndex && l.storage.GetPosition(state.Commit).Term == state.Term {
		l.commitMark = mark
	}
}

package replica

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// The voters cannot tell that all of them were rolled back. Two witnesses outside the group's
// storage can: the mark that each node keeps on another device, and the control group's.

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
	if mark := (clustermap.CommitMark{Generation: state.membership.Generation, Index: state.commit}); mark != l.commitMark &&
		l.isRecovered() && !l.restoring && state.commit > bootstrapIndex && l.storage.getPosition(state.commit).Term == state.term {
		l.commitMark = mark
	}
}

// fetchWitnessedCommit updates s.witnessed, which keeps its value after a failure.
func (s *supervisor) fetchWitnessedCommit() error {
	if s.group.config.GetWitnessedCommit == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.group.ctx, 2*pollTimeout)
	defer cancel()
	witnessed, err := s.group.config.GetWitnessedCommit(ctx)
	if err == nil {
		s.witnessed = witnessed
	}
	return err
}

// addWitness takes a mark that has no generation, as at format version 2, for one of assumedGeneration.
func (c *coldStart) addWitness(witnessed clustermap.CommitMark, assumedGeneration uint64) {
	if witnessed.Generation == 0 {
		witnessed.Generation = assumedGeneration
	}
	c.commit.Advance(witnessed)
}

func (c coldStart) isRolledBack() bool {
	return clustermap.CommitMark{Generation: c.generation, Index: c.floor.last.Index}.IsBehind(c.commit)
}

func (c coldStart) describeRollback() string {
	if c.generation < c.commit.Generation {
		return fmt.Sprintf("the best log ends at index %d of generation %d, but an override has started generation %d",
			c.floor.last.Index, c.generation, c.commit.Generation)
	}
	return fmt.Sprintf("the best log ends at index %d, but index %d was committed", c.floor.last.Index, c.commit.Index)
}

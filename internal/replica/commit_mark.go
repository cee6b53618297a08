package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/wait"
)

// The voters cannot tell that all of them were rolled back. Witnesses outside the group's
// storage can: the mark that each node keeps on another device, the control group's, and those of other pools.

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

// fetchWitnessedCommit updates s.witnessed, which keeps its value after a failure. It returns the error of GetWitnessedCommit.
func (s *supervisor) fetchWitnessedCommit() error {
	if s.group.config.GetWitnessedCommit == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(s.group.ctx, 2*pollTimeout)
	defer cancel()
	var peers sync.WaitGroup
	s.fetchedMarks, s.havePeersAnswered = nil, true
	if fetchPeerMarks := s.group.config.FetchPeerMarks; fetchPeerMarks != nil {
		peers.Go(func() { s.fetchedMarks, s.havePeersAnswered = fetchPeerMarks(ctx) })
	}
	witnessed, err := s.group.config.GetWitnessedCommit(ctx)
	peers.Wait()
	if err == nil {
		s.fetchedMarks = append(s.fetchedMarks, witnessed)
		if s.witnessed.Generation == 0 { // An override may have lowered its index.
			s.witnessed = witnessed
		}
	}
	for _, mark := range s.fetchedMarks {
		s.witnessed.Advance(mark)
	}
	return err
}

// contradictsWitness needs a state machine that has applied s.witnessed.
func (s *supervisor) contradictsWitness() bool {
	contradictsMark := s.group.config.ContradictsMark
	return contradictsMark(s.witnessed) || slices.ContainsFunc(s.fetchedMarks, func(mark clustermap.CommitMark) bool {
		return mark.Generation == s.witnessed.Generation && contradictsMark(mark)
	})
}

// verifyColdStart stops the replica if a witness, once it answers, shows that the group's log lacks committed entries.
// A quorum has started without the witness and so stops, and its next cold start waits. s must be a supervisor of its own.
//
// Every replica does this once, because one that joins a running group cannot know how that has started.
func (s *supervisor) verifyColdStart() {
	g := s.group
	for wait.Sleep(g.ctx, maxPollInterval) == nil {
		if status := g.published.Load(); status.Role != RoleFollower && status.Role != RoleLeader {
			continue
		}
		// The witness goes first, or a commit after the poll would pass for a rollback.
		isWitnessSilent := s.fetchWitnessedCommit() != nil
		if len(s.fetchedMarks) == 0 {
			continue
		}
		self, err := queryLoop(g.ctx, g, func(l *raftLoop, reply func(report)) { reply(l.getReport()) })
		if err != nil {
			return
		}
		isComparable := g.config.ContradictsMark != nil && s.witnessed.Generation == self.Membership.Generation
		hasApplied := self.IsRecovered && slices.Contains(self.Membership.Voters, self.ID) && g.appliedIndex.Load() >= s.witnessed.Index
		if isComparable && hasApplied && s.contradictsWitness() {
			s.witnessed.Index = recovery.DivergedIndex
			s.stopIfRolledBack(s.compareWithWitness(self))
			return
		}
		// The best log of a quorum of recovered voters has every committed entry.
		p := s.pollVoters(self, 0)
		if members := p.GetMembership(); self.IsRecovered && self.Membership.Generation == members.Generation &&
			slices.Contains(members.Voters, self.ID) && len(p.GetRecoveredVoters())+1 >= members.GetQuorum() {
			summary := recovery.Summary{Generation: members.Generation, Floor: p.SummarizeColdStart().Floor}
			summary.AddWitness(s.witnessed, 1)
			// A voter that joins a confirmed one does not depend on the other pools.
			isCompared := !isWitnessSilent && (s.havePeersAnswered ||
				slices.ContainsFunc(p.GetRecoveredVoters(), func(r report) bool { return !r.IsLogUnconfirmed }))
			if s.stopIfRolledBack(summary); g.ctx.Err() == nil && isCompared && (hasApplied || !isComparable) {
				close(g.logConfirmed)
				return
			}
		}
	}
}

// WaitUntilLogConfirmed returns nil once the witnesses, if there are any, have shown that the log is no restored copy.
func (g *Group) WaitUntilLogConfirmed(ctx context.Context) error {
	select {
	case <-g.logConfirmed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// IsLogConfirmed reports whether WaitUntilLogConfirmed would return at once.
func (g *Group) IsLogConfirmed() bool {
	select {
	case <-g.logConfirmed:
		return true
	default:
		return false
	}
}

func (s *supervisor) stopIfRolledBack(summary recovery.Summary) {
	if summary.IsRolledBack() {
		s.group.Fail(s.group.recordRollback(s.witnessed, summary))
	}
}

// recordRollback makes the replica's next cold start wait for missing, and returns the error that stops it.
func (g *Group) recordRollback(missing clustermap.CommitMark, summary recovery.Summary) error {
	g.host.missingCommits.Store(g.config.ID, missing)
	return fmt.Errorf("every voter was rolled back: %s", summary.DescribeRollback())
}

// checkColdStartMark fails if the applied entries contradict the mark that the witness gave to this replica's cold start.
// A leader serves only after it has applied an entry of its own term, and so never before this comparison.
func (a *applier) checkColdStartMark() error {
	g := a.group
	mark := g.coldStartMark.Load()
	if mark == nil || a.applied.Index < mark.Index {
		return nil
	}
	if g.coldStartMark.Store(nil); a.membership.Generation != mark.Generation || !g.config.ContradictsMark(*mark) {
		return nil
	}
	missing := clustermap.CommitMark{Generation: mark.Generation, Index: recovery.DivergedIndex}
	return g.recordRollback(missing, recovery.Summary{Generation: mark.Generation, Commit: missing})
}

// compareWithWitness needs a report that is newer than s.witnessed.
func (s *supervisor) compareWithWitness(leader report) recovery.Summary {
	summary := recovery.Summary{Generation: leader.Membership.Generation, Floor: recovery.Floor{Last: leader.Last}}
	summary.AddWitness(s.witnessed, 1)
	return summary
}

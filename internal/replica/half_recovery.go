package replica

import (
	"maps"
	"slices"
	"time"
)

// Every quorum of an even number of voters includes one of any half. So if exactly half have lost their state,
// the best log of the others holds every committed entry, although they are no quorum.
//
// The survivors with the other logs first give up their IDs, durably. The lost voters could then
// not form a quorum without the last survivor, even if their drives returned. That one starts a generation.

// halfRecoveryDelay gives the drives of the lost voters time to be mounted.
const halfRecoveryDelay = 2 * coldStartGracePeriod

// summarizeHalf is summarizeColdStart in which a survivor that has given up its ID still runs. withdrawnCount counts those.
func (p poll) summarizeHalf() (summary coldStart, withdrawnCount int) {
	members := p.getMembership()
	p.reports = maps.Clone(p.reports)
	for node, r := range p.reports {
		if members.isVoter(r.WithdrawnID) {
			r.ID = r.WithdrawnID
			p.reports[node] = r
			withdrawnCount++
		}
	}
	return p.summarizeColdStart(), withdrawnCount
}

// tryHalfRecovery takes this replica's step if exactly half of the voters are lost, and reports whether it has.
func (s *supervisor) tryHalfRecovery(p poll) (hasAdvanced bool) {
	if isAllowed := s.group.config.MayRecoverFromHalf; isAllowed == nil || !isAllowed() || time.Since(s.roleTime) < halfRecoveryDelay {
		return false
	}
	members := p.getMembership()
	summary, withdrawnCount := p.summarizeHalf()
	isBest := summary.bestID == p.self.ID
	if summary.runningCount < 2 || 2*summary.runningCount != len(members.Voters) || !members.isVoter(p.self.ID) ||
		len(summary.lost)+len(summary.failed) != summary.runningCount || summary.isRolledBack() ||
		summary.bestID == 0 || isBest && withdrawnCount != summary.runningCount-1 {
		return false
	}
	hasAdvanced, _ = queryLoop(s.group.ctx, s.group, func(l *raftLoop, reply func(bool)) {
		// Under a later membership, the lost voters may have committed entries without any survivor.
		hasLaterMembership := slices.ContainsFunc(l.listUnappliedMemberships(), func(logged membership) bool {
			return logged.isNewerThan(members)
		})
		if hasLaterMembership || l.state.membership.isNewerThan(members) || l.leaderID != 0 ||
			l.state.id != p.self.ID || l.storage.getLast() != p.self.Last {
			reply(false)
			return
		}
		l.group.logger.Warn("half of the voters have lost their state; continuing from the best log of the others",
			"lost", slices.Concat(summary.lost, summary.failed), "best", getNode(summary.bestID))
		if isBest {
			l.raiseTerm(summary.floor.term)
			l.becomeOnlyVoter(summary.commit.Generation)
		} else {
			l.rejoin("another survivor starts a generation", true)
			l.recovery.withdrawnID = p.self.ID
		}
		reply(true)
	})
	return hasAdvanced
}

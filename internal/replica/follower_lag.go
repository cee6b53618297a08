package replica

import "time"

// maxFollowerLag is how long a follower may lack a committed entry. It exceeds any delay of the leader's held appends.
const maxFollowerLag = 2 * time.Second

// followerLag tells whether writes would stall if they needed this follower's log. It performs no I/O.
type followerLag struct {
	term        uint64
	commitIndex uint64 // the highest that the leader of term has announced
	// targetIndex was commitIndex at targetTime. A busy follower always lacks the newest entries.
	targetIndex uint64
	targetTime  time.Time
	isExcessive bool
}

// recordProgress takes an index that the leader of term has committed, or zero, and the follower's lastIndex.
func (f *followerLag) recordProgress(term, commitIndex, lastIndex uint64, now time.Time) {
	if f.term != term || lastIndex >= max(f.commitIndex, commitIndex) {
		*f = followerLag{term: term}
	}
	f.commitIndex = max(f.commitIndex, commitIndex)
	isLate := f.targetIndex != 0 && now.Sub(f.targetTime) > maxFollowerLag
	if lastIndex >= f.targetIndex {
		f.isExcessive = f.isExcessive && isLate
		f.targetIndex, f.targetTime = f.commitIndex, now
	} else if isLate {
		f.isExcessive = true
	}
}

// isCatchingUp reports whether a voter is too far behind to help a commit, although it may not have restarted.
func (l *raftLoop) isCatchingUp() bool {
	return l.state.Membership.IsVoter(l.state.ID) && (l.restoring || l.lag.isExcessive && l.lag.term == l.state.Term)
}

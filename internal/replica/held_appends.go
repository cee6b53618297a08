package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// A commit needs only a quorum. So a loaded leader sends each entry at once to the
// voters that have answered fastest, and merges several entries into one append for
// the others. To Raft, a held append is one that the network has delayed.
const (
	maxAppendDelay = 40 * time.Millisecond // below busyMessageGap
	maxHeldBytes   = 256 << 10
	// commitNoticeDelay is how long, without load, an append without entries waits to be merged.
	commitNoticeDelay = 10 * time.Millisecond
)

// heldAppend is the part of the log that Raft has sent to a follower and the leader has not.
type heldAppend struct {
	message  *raftpb.Message // nil if nothing is held
	size     int
	deadline time.Time
}

// chooseEagerVoters keeps the previous choice unless another voter has overtaken one of them.
func (l *raftLoop) chooseEagerVoters() {
	s, members := l.leadership, l.state.membership
	if !s.pacer.IsLoaded() {
		s.eagerVoters = s.eagerVoters[:0]
		return
	}
	voters := slices.DeleteFunc(s.eagerVoters, func(id uint64) bool { return !members.isVoter(id) })
	for _, id := range members.Voters {
		if id != l.state.id && !slices.Contains(voters, id) {
			voters = append(voters, id)
		}
	}
	slices.SortStableFunc(voters, func(a, b uint64) int { return cmp.Compare(s.getFollower(b).matchIndex, s.getFollower(a).matchIndex) })
	s.eagerVoters = voters[:members.getQuorum()-1]
}

// sendAppend merges an append into the follower's held one, and sends that unless it may wait.
func (l *raftLoop) sendAppend(m *raftpb.Message) {
	s := l.leadership
	held, isLoaded := &s.getFollower(m.GetTo()).held, len(s.eagerVoters) > 0
	if first := held.message; first != nil && first.GetIndex()+uint64(len(first.Entries)) == m.GetIndex() {
		first.Entries, first.Commit = append(first.Entries, m.Entries...), m.Commit
	} else {
		l.releaseAppend(held)
		m.Entries = slices.Clone(m.Entries) // Raft owns the original
		*held = heldAppend{message: m, deadline: l.now.Add(commitNoticeDelay)}
		if isLoaded {
			held.deadline = l.now.Add(maxAppendDelay)
		}
	}
	for _, entry := range m.Entries {
		held.size += len(entry.Data)
	}
	isCatchingUp := m.GetIndex() < l.state.commit
	if len(m.Entries) > 0 && (!isLoaded || isCatchingUp || held.size >= maxHeldBytes || slices.Contains(s.eagerVoters, m.GetTo())) {
		l.releaseAppend(held)
	}
}

func (l *raftLoop) releaseAppend(held *heldAppend) {
	if held.message != nil {
		l.transmit(held.message)
		*held = heldAppend{}
	}
}

// advanceHeldAppends sends the appends that are due, or that hold an entry whose commit is late.
func (l *raftLoop) advanceHeldAppends() (next time.Time) {
	s := l.leadership
	if s == nil {
		return next
	}
	for _, f := range s.followers {
		if f.held.message == nil {
			continue
		}
		deadline := f.held.deadline
		isHeld := func(batch *proposalBatch) bool { return batch.index > f.held.message.GetIndex() }
		if index := slices.IndexFunc(s.proposed, isHeld); index >= 0 && len(f.held.message.Entries) > 0 {
			if hedgeTime := s.proposed[index].proposeTime.Add(s.pacer.GetHedgeDelay()); hedgeTime.Before(deadline) {
				deadline = hedgeTime
			}
		}
		if !l.now.Before(deadline) || s.transferTarget != 0 {
			l.releaseAppend(&f.held)
		} else if next.IsZero() || deadline.Before(next) {
			next = deadline
		}
	}
	return next
}

package replica

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// maxAppendDelay keeps a held follower on the short election timeout: see busyMessageGap.
	maxAppendDelay = 40 * time.Millisecond
	// maxDelayedBytes is the size at which an append costs more to transfer than its round does.
	maxDelayedBytes = 256 << 10
	// commitNoticeDelay is how long, without load, an append without entries waits to be merged.
	// A sequential client's next entry usually follows within it.
	commitNoticeDelay = 10 * time.Millisecond
	// A commit that needs minEagerCountForSpare followers goes to one more, or it would wait for the slowest of them.
	minEagerCountForSpare = 3
)

// appendDelayQueue merges a leader's appends. A commit needs only a quorum, so a loaded leader sends each
// entry at once to the voters that have answered fastest, and several in one append to the others.
//
// To Raft, a held append is one that the network has delayed. A follower's appends leave in
// order, and at most maxAppendDelay late if the caller calls releaseDue when it says.
type appendDelayQueue struct {
	transmit    func(*raftpb.Message)
	held        map[uint64]*delayedAppend // by follower
	eagerVoters []uint64                  // empty without load, when all followers are eager
}

// delayedAppend is the part of the log that Raft has sent to a follower and the leader has not.
type delayedAppend struct {
	message   *raftpb.Message
	byteCount int
	deadline  time.Time
}

func newAppendDelayQueue(transmit func(*raftpb.Message)) appendDelayQueue {
	return appendDelayQueue{transmit: transmit, held: map[uint64]*delayedAppend{}}
}

// chooseEagerVoters keeps the previous choice unless another voter has overtaken one of them.
func (h *appendDelayQueue) chooseEagerVoters(
	isLoaded bool, members membership, leaderID uint64, getMatchIndex func(uint64) uint64,
) {
	if !isLoaded {
		h.eagerVoters = h.eagerVoters[:0]
		return
	}
	voters := slices.DeleteFunc(h.eagerVoters, func(id uint64) bool { return !members.IsVoter(id) })
	for _, id := range members.Voters {
		if id != leaderID && !slices.Contains(voters, id) {
			voters = append(voters, id)
		}
	}
	slices.SortStableFunc(voters, func(a, b uint64) int { return cmp.Compare(getMatchIndex(b), getMatchIndex(a)) })
	eagerCount := members.GetQuorum() - 1
	if eagerCount >= minEagerCountForSpare {
		eagerCount++
	}
	h.eagerVoters = voters[:eagerCount]
}

// sendAppend merges an append into the follower's held one, and sends that unless it may wait.
func (h *appendDelayQueue) sendAppend(m *raftpb.Message, now time.Time, commitIndex uint64) {
	held, isLoaded := h.held[m.GetTo()], len(h.eagerVoters) > 0
	if held != nil && held.message.GetIndex()+uint64(len(held.message.Entries)) == m.GetIndex() {
		held.message.Entries, held.message.Commit = append(held.message.Entries, m.Entries...), m.Commit
	} else {
		h.releaseAppend(m.GetTo())
		m.Entries = slices.Clone(m.Entries) // Raft owns the original
		held = &delayedAppend{message: m, deadline: now.Add(commitNoticeDelay)}
		if isLoaded {
			held.deadline = now.Add(maxAppendDelay)
		}
		h.held[m.GetTo()] = held
	}
	for _, entry := range m.Entries {
		held.byteCount += len(entry.Data)
	}
	isCatchingUp := m.GetIndex() < commitIndex
	isEager := !isLoaded || slices.Contains(h.eagerVoters, m.GetTo())
	if len(m.Entries) > 0 && (isEager || isCatchingUp || held.byteCount >= maxDelayedBytes) {
		h.releaseAppend(m.GetTo())
	}
}

func (h *appendDelayQueue) releaseAppend(follower uint64) {
	if held := h.held[follower]; held != nil {
		delete(h.held, follower)
		h.transmit(held.message)
	}
}

func (h *appendDelayQueue) releaseAll() {
	for follower := range h.held {
		h.releaseAppend(follower)
	}
}

// releaseDue sends the appends that are due, or that hold one of the uncommitted batches for hedgeDelay
// or longer, because an eager voter is then probably slow. It returns when the next one is due, or zero.
func (h *appendDelayQueue) releaseDue(
	now time.Time, uncommitted []*proposalBatch, hedgeDelay time.Duration,
) (next time.Time) {
	for follower, held := range h.held {
		deadline := held.deadline
		isHeld := func(batch *proposalBatch) bool { return batch.index > held.message.GetIndex() }
		if index := slices.IndexFunc(uncommitted, isHeld); index >= 0 && len(held.message.Entries) > 0 {
			deadline = selectEarlier(deadline, uncommitted[index].proposeTime.Add(hedgeDelay))
		}
		if now.Before(deadline) {
			next = selectEarlier(next, deadline)
		} else {
			h.releaseAppend(follower)
		}
	}
	return next
}

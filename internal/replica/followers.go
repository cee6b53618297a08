package replica

import (
	"maps"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/replica/snapshot"
	"github.com/poolstore/poolstore/internal/reserve"
)

// responsiveAge is the age up to which a response shows that a follower answers. It tolerates one lost heartbeat.
const responsiveAge = 2 * heartbeatInterval

const maxLagTicks = int(maxFollowerLag / heartbeatInterval)

// followerTracker is what a leader has learned from its followers' responses in one term. It performs no I/O.
type followerTracker struct {
	state     *raftlog.State // the leader's ID, membership and commit index
	byID      map[uint64]*follower
	tickCount int // the heartbeat intervals of the term
	// commitIndexes has the commit index at each of the last maxLagTicks ticks, by tickCount.
	commitIndexes [maxLagTicks]uint64
}

type follower struct {
	matchIndex  uint64
	isFitToLead bool
	isStarved   bool
	steal       stealReport
	space       reserve.Space
	hasSpace    bool // space has been reported
	contactTime time.Time
	contactTick int // the leader's tickCount at the last response that counts for checkQuorum
	dialledTick int // the same at the last dialled response
	// snapshotIndex is the index of the last snapshot that was opened for the follower, until it has caught up.
	snapshotIndex uint64
}

// isImpaired reports whether the follower lacks CPU time or space.
func (f *follower) isImpaired() bool { return f.isStarved || f.space.Level >= reserve.LevelFull }

// isBetterSuccessor prefers a follower that is not impaired, then the longer log, then the later response.
func (f *follower) isBetterSuccessor(other *follower) bool {
	if f.isImpaired() != other.isImpaired() {
		return other.isImpaired()
	}
	return f.matchIndex > other.matchIndex || f.matchIndex == other.matchIndex && f.contactTime.After(other.contactTime)
}

func (t *followerTracker) getFollower(id uint64) *follower {
	if t.byID == nil {
		t.byID = map[uint64]*follower{}
	}
	if t.byID[id] == nil {
		t.byID[id] = &follower{}
	}
	return t.byID[id]
}

func (t *followerTracker) getMatchIndex(id uint64) uint64 { return t.getFollower(id).matchIndex }

func (t *followerTracker) recordResponse(m *raftpb.Message, now time.Time) {
	f := t.getFollower(m.GetFrom())
	f.contactTime = now
	if isDialledResponse(m) {
		f.dialledTick = t.tickCount
	}
	f.contactTick = min(t.tickCount, f.dialledTick+1) // a late heartbeat can take the next one's dialled response
	if m.GetType() == raftpb.MsgHeartbeatResp {
		f.isFitToLead, f.isStarved, f.steal = m.GetIndex() == 1, m.GetLogTerm() == 1, decodeStealReport(m.GetLogTerm())
		f.space, f.hasSpace = reserve.DecodeSpace(m.GetRejectHint()), true
	} else if !m.GetReject() {
		f.matchIndex = max(f.matchIndex, m.GetIndex())
		if f.matchIndex >= f.snapshotIndex && t.hasCaughtUp(f) {
			f.snapshotIndex = 0
		}
	}
}

func (t *followerTracker) hasCaughtUp(f *follower) bool {
	return f.matchIndex+maxApplyLag/4 >= t.state.Commit
}

func (t *followerTracker) dropFormerMembers() {
	maps.DeleteFunc(t.byID, func(id uint64, _ *follower) bool { return !t.state.Membership.Contains(id) })
}

// hasActiveQuorum reports whether a quorum has answered within maxUnansweredHeartbeats.
func (t *followerTracker) hasActiveQuorum() bool {
	activeCount := 0
	for _, id := range t.state.Membership.Voters {
		if id == t.state.ID || t.tickCount-t.getFollower(id).contactTick <= maxUnansweredHeartbeats {
			activeCount++
		}
	}
	return activeCount >= t.state.Membership.GetQuorum()
}

// updateLaggingVoters runs once for each tickCount, and returns Status.LaggingVoters.
// A follower cannot tell either by itself: it may have been paused, and it still receives when it cannot dial.
func (t *followerTracker) updateLaggingVoters() (lagging []clustermap.NodeID) {
	oldCommit := &t.commitIndexes[t.tickCount%maxLagTicks]
	for _, id := range t.state.Membership.Voters {
		if f := t.getFollower(id); id != t.state.ID && (f.matchIndex < *oldCommit || t.tickCount-f.dialledTick > maxLagTicks) {
			lagging = append(lagging, getNode(id))
		}
	}
	*oldCommit = t.state.Commit
	return lagging
}

// listResponsiveMembers returns the leader, and then the members that answer it and store minimumIndex.
func (t *followerTracker) listResponsiveMembers(minimumIndex uint64, now time.Time) []uint64 {
	ids := []uint64{t.state.ID}
	for id, f := range t.byID {
		if t.state.Membership.Contains(id) && now.Sub(f.contactTime) < responsiveAge && f.matchIndex >= minimumIndex {
			ids = append(ids, id)
		}
	}
	return ids
}

// getTransferCandidate returns the state of a voter that could take over now, or nil.
func (t *followerTracker) getTransferCandidate(id uint64, now time.Time) *follower {
	f := t.byID[id]
	if f == nil || !t.state.Membership.IsVoter(id) || !f.isFitToLead || now.Sub(f.contactTime) > responsiveAge ||
		!t.hasCaughtUp(f) || t.tickCount-f.dialledTick > maxUnansweredHeartbeats {
		return nil
	}
	return f
}

// findBestVoter returns the best of the voters that could take over now, or zero.
func (t *followerTracker) findBestVoter(now time.Time) (bestID uint64) {
	var best *follower
	for _, id := range t.state.Membership.Voters {
		if f := t.getTransferCandidate(id, now); f != nil && (best == nil || f.isBetterSuccessor(best)) {
			best, bestID = f, id
		}
	}
	return bestID
}

// getReplicatedIndex returns the highest index of log that is applied, and stored by every
// follower that has answered after contactTime and can still catch up from log.
func (t *followerTracker) getReplicatedIndex(log *raftlog.Log, contactTime time.Time) uint64 {
	index := log.AppliedIndex
	for _, f := range t.byID {
		if f.matchIndex < index && f.matchIndex >= log.GetBase().Index && f.contactTime.After(contactTime) {
			index = f.matchIndex
		}
	}
	return index
}

// isNeededAfterSnapshot reports whether a follower that catches up from a snapshot still needs the entry at index.
func (t *followerTracker) isNeededAfterSnapshot(index uint64, now time.Time) bool {
	for _, f := range t.byID {
		if f.snapshotIndex != 0 && index > max(f.snapshotIndex, f.matchIndex) && now.Sub(f.contactTime) < snapshot.ChunkTimeout {
			return true
		}
	}
	return false
}

// combineSpace returns the space of the leader and the voters that answer, as reserve.CombineVoters judges it.
func (t *followerTracker) combineSpace(local reserve.Space, now time.Time) reserve.Space {
	spaces := []reserve.Space{local}
	for _, id := range t.state.Membership.Voters {
		if f := t.byID[id]; f != nil && f.hasSpace && now.Sub(f.contactTime) < checkQuorumInterval {
			spaces = append(spaces, f.space)
		}
	}
	return reserve.CombineVoters(spaces, t.state.Membership.GetQuorum())
}

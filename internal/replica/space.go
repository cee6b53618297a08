package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/reserve"
)

// On a full filesystem the log is cut to fullSegmentCount segments of at most fullSegmentBytes.
// Each sync pads a block, so a normal log would spend the whole reserve on a few thousand deletes.
const (
	fullSegmentCount = 2
	fullSegmentBytes = 512 << 10
)

// GetVoterSpace returns the space of the live voters, as reserve.CombineVoters
// judges it. It is valid on the leader, and at most two heartbeats old.
func (g *Group) GetVoterSpace() reserve.Space { return reserve.DecodeSpace(g.voterSpace.Load()) }

func (g *Group) getLocalSpace() reserve.Space {
	if g.config.GetSpace == nil {
		return reserve.Space{}
	}
	return g.config.GetSpace()
}

func (g *Group) isLocallyFull() bool { return g.getLocalSpace().Level >= reserve.LevelFull }

// getSegmentBytes returns the size after which the next write starts a new segment.
func (g *Group) getSegmentBytes() int64 {
	segmentBytes := g.config.LogBytes / targetSegmentCount
	if g.isLocallyFull() {
		return min(segmentBytes, fullSegmentBytes)
	}
	return segmentBytes
}

// mustWaitForSpace reports whether a follower on a full filesystem declines the append m, because it would otherwise
// use up its reserve faster than it frees space. It then lags, instead of stopping.
//
// Only a flush shortens the log, so the log waits for that. The leader slows new entries for a backlog of compactions,
// so only those that it has committed without this follower wait for them.
func (l *raftLoop) mustWaitForSpace(m *raftpb.Message) bool {
	space := l.group.getLocalSpace()
	return space.Level >= reserve.LevelFull && len(m.Entries) > 0 &&
		(l.isLogAwaitingFlush() || space.HasBacklog && m.GetIndex() < m.GetCommit())
}

// isLogAwaitingFlush reports whether the log on a full filesystem has outgrown its limit during a flush.
func (l *raftLoop) isLogAwaitingFlush() bool {
	return l.truncation.flushing && l.storage.CountSegments() > 2*fullSegmentCount && l.group.isLocallyFull()
}

// combineVoterSpace returns the value of GetVoterSpace. A leader cannot lag, so its own backlog always
// slows the writes, and its own level counts in a full group.
func (l *raftLoop) combineVoterSpace() reserve.Space {
	local := l.group.getLocalSpace()
	space := l.followers.combineSpace(local, l.now)
	if space.Level >= reserve.LevelFull {
		space.Level = max(space.Level, local.Level)
	}
	space.HasBacklog = space.HasBacklog || local.HasBacklog && local.Level >= reserve.LevelFull || l.isLogAwaitingFlush()
	return space
}

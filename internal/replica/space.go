package replica

import "github.com/poolstore/poolstore/internal/reserve"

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

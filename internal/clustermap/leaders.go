package clustermap

import "sync/atomic"

// LeaderCache tells which nodes lead a set, so that other work can avoid them. It goes by the preferred
// leaders, to which a leadership returns within seconds, and so needs no messages.
// The zero value is ready, and safe for concurrent use.
type LeaderCache struct{ cached atomic.Pointer[leaderNodes] }

type leaderNodes struct {
	clusterMap *Map
	nodes      map[NodeID]bool
}

// IsLeaderNode reports whether node is the preferred leader of any set of m, which must be immutable.
func (c *LeaderCache) IsLeaderNode(m *Map, node NodeID) bool {
	leaders := c.cached.Load()
	if leaders == nil || leaders.clusterMap != m {
		leaders = &leaderNodes{m, make(map[NodeID]bool, len(m.Sets))}
		for _, set := range m.Sets {
			leaders.nodes[m.GetPreferredLeader(set.ID).Node] = true
		}
		c.cached.Store(leaders)
	}
	return leaders.nodes[node]
}

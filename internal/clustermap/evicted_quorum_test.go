package clustermap

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An evicted member is one of the m failures, so a write needs only as many copies as outlast the others.
func TestQuorumAfterEvictionsExceedsTheFailuresThatRemain(t *testing.T) {
	for setSize := 3; setSize <= 16; setSize++ {
		for parity := 1; 2*parity < setSize; parity++ {
			m := &Map{Pools: []Pool{{ID: 1, DataShards: setSize - parity, ParityShards: parity}}, Sets: []Set{{ID: 1, Pool: 1}}}
			for index := range setSize {
				m.Nodes = append(m.Nodes, Node{ID: NodeID(index + 1)})
				m.Sets[0].Members = append(m.Sets[0].Members, Member{Node: NodeID(index + 1)})
			}
			for evictedCount := 1; evictedCount <= parity; evictedCount++ {
				m.Nodes[evictedCount-1].Evicted = true
				quorum := len(m.GetVoters(1))/2 + 1
				require.Greater(t, quorum, parity-evictedCount, "%d+%d with %d evicted", setSize-parity, parity, evictedCount)
			}
		}
	}
}

package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
)

func TestLeadershipLeavesASlowNodeWithoutFlapping(t *testing.T) {
	usual := clustermap.LeaderLoad{MinLatency: 10 * time.Millisecond, MeanLatency: 12 * time.Millisecond, RequestRate: 2500}
	slow := clustermap.LeaderLoad{MinLatency: 40 * time.Millisecond, MeanLatency: 60 * time.Millisecond, RequestRate: 2500}
	brief, hot := slow, slow
	brief.MinLatency, hot.RequestRate = usual.MinLatency, 10_000
	for name, test := range map[string]struct {
		load          clustermap.LeaderLoad
		isAffected    func(clustermap.Set, clustermap.NodeID) bool
		expectedCount int
	}{
		"slow node":   {slow, func(_ clustermap.Set, leader clustermap.NodeID) bool { return leader == 1 }, 1},
		"slow set":    {slow, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.ID == 1 }, 6},
		"slow pool":   {slow, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.Pool == 1 }, 0},
		"brief delay": {brief, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.ID == 1 }, 0},
		"hot set":     {hot, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.ID == 1 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, decision, changeCount := buildSnapshot(t, 16, 0), newLeaderDecision(), 0
			s.sets = map[clustermap.SetID]setObservation{}
			voters := s.Map.GetVoters(1)
			for range 8 * 60 {
				leaders := map[clustermap.NodeID]bool{}
				for _, set := range s.Map.Sets {
					summary := clustermap.SetSummary{Leader: s.Map.GetPreferredLeader(set.ID).Node, Load: usual}
					if test.isAffected(set, summary.Leader) {
						summary.Load = test.load
					}
					s.sets[set.ID], leaders[summary.Leader] = setObservation{summary: summary}, true
				}
				require.Len(t, leaders, len(s.Map.Sets), "no node leads two sets")
				if next := s.Map.Derive(s.Map.Epoch + 1); len(decision.decide(s, next)) > 0 {
					s.Map = next
					changeCount++
				}
				s.now = s.now.Add(time.Minute)
			}
			require.Equal(t, test.expectedCount, changeCount)
			require.ElementsMatch(t, voters, s.Map.GetVoters(1))
		})
	}
}

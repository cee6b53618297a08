package policy

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
)

func TestLeadershipLeavesASlowNodeWithoutFlapping(t *testing.T) {
	usual := clustermap.LeaderLoad{MinLatency: 10 * time.Millisecond, MeanLatency: 12 * time.Millisecond, RequestRate: 2500}
	slow := clustermap.LeaderLoad{MinLatency: 40 * time.Millisecond, MeanLatency: 60 * time.Millisecond, RequestRate: 2500}
	usual.CommitTailLatency = 8 * time.Millisecond
	stalling, importing := usual, usual
	stalling.CommitTailLatency, importing.CommitTailLatency = 14*time.Millisecond, 12*time.Millisecond
	brief, hot := slow, slow
	brief.MinLatency, hot.RequestRate = usual.MinLatency, 10_000
	for name, test := range map[string]struct {
		load          clustermap.LeaderLoad
		isAffected    func(clustermap.Set, clustermap.NodeID) bool
		expectedCount int
	}{
		"slow node":   {slow, func(_ clustermap.Set, leader clustermap.NodeID) bool { return leader == 1 }, 1},
		"slow tail":   {stalling, func(_ clustermap.Set, leader clustermap.NodeID) bool { return leader == 1 }, 1},
		"import":      {importing, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.ID == 1 }, 0},
		"slow set":    {slow, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.ID == 1 }, 6},
		"slow pool":   {slow, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.Pool == 1 }, 0},
		"brief delay": {brief, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.ID == 1 }, 0},
		"hot set":     {hot, func(set clustermap.Set, _ clustermap.NodeID) bool { return set.ID == 1 }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s, changeCount := buildLeaderSnapshot(t), 0
			voters := s.Map.GetVoters(1)
			for range 8 * 60 {
				leaders := map[clustermap.NodeID]bool{}
				for _, set := range s.Map.Sets {
					summary := clustermap.SetSummary{Leader: s.Map.GetPreferredLeader(set.ID).Node, Load: usual}
					if test.isAffected(set, summary.Leader) {
						summary.Load = test.load
					}
					s.Sets[set.ID], leaders[summary.Leader] = clusterhealth.SetObservation{Summary: summary}, true
				}
				require.Len(t, leaders, len(s.Map.Sets), "no node leads two sets")
				if next := s.Map.Derive(s.Map.Epoch + 1); len(ReplaceSlowLeader(s, next)) > 0 {
					s.Map = next
					changeCount++
				}
				s.WallTime = s.WallTime.Add(time.Minute)
			}
			require.Equal(t, test.expectedCount, changeCount)
			require.ElementsMatch(t, voters, s.Map.GetVoters(1))
		})
	}
}

func buildLeaderSnapshot(t *testing.T) *clusterhealth.Snapshot {
	s := buildSnapshot(t, 16, 0)
	s.Sets, s.WallTime = map[clustermap.SetID]clusterhealth.SetObservation{}, time.Unix(1e9, 0)
	return s
}

func TestSuccessorIsTheFastestVoterThatWasNotASlowLeader(t *testing.T) {
	s := buildLeaderSnapshot(t)
	voters := s.Map.GetVoters(1)
	setDelay := func(voter clustermap.Member, delay time.Duration) {
		observation := s.Nodes[voter.Node]
		observation.Report.LinkDelay = delay
		s.Nodes[voter.Node] = observation
	}
	// Only the encoded map passes from one decision to the next, as between two control leaders.
	replaceLeader := func() clustermap.Member {
		s.WallTime = s.WallTime.Add(5 * time.Minute)
		for _, set := range s.Map.Sets {
			load := clustermap.LeaderLoad{RequestRate: 2500, CommitTailLatency: 8 * time.Millisecond}
			if set.ID == 1 {
				load.CommitTailLatency *= 2
			}
			s.Sets[set.ID] = clusterhealth.SetObservation{Summary: clustermap.SetSummary{Leader: s.Map.GetPreferredLeader(set.ID).Node, Load: load}}
		}
		next := s.Map.Derive(s.Map.Epoch + 1)
		ReplaceSlowLeader(s, next)
		encoded, err := json.Marshal(next)
		require.NoError(t, err)
		s.Map = new(clustermap.Map)
		require.NoError(t, json.Unmarshal(encoded, s.Map))
		return s.Map.GetPreferredLeader(1)
	}
	for _, voter := range voters {
		setDelay(voter, 5*time.Millisecond)
	}
	setDelay(voters[4], time.Millisecond)
	setDelay(voters[2], 2*time.Millisecond)
	require.Equal(t, voters[4], replaceLeader())
	setDelay(voters[0], time.Microsecond)
	require.Equal(t, voters[4], replaceLeader(), "every other voter is slower, or was a slow leader")
	setDelay(voters[4], 6*time.Millisecond)
	require.Equal(t, voters[2], replaceLeader())
}

func TestOnlySetsWithoutSlotsGoToTheirFastestVoter(t *testing.T) {
	s := buildLeaderSnapshot(t)
	setDelay := func(node clustermap.NodeID, delay time.Duration) {
		observation := s.Nodes[node]
		observation.Report.LinkDelay = delay
		s.Nodes[node] = observation
	}
	owner, idle := s.Map.Assignments[0].Owner, s.Map.Sets[len(s.Map.Sets)-1].ID
	ownerVoters, idleVoters := s.Map.GetVoters(owner), s.Map.GetVoters(idle)
	selectLeaders := func() []string {
		next := s.Map.Derive(s.Map.Epoch + 1)
		defer func() { s.Map = next }()
		return SelectIdleLeaders(s, next)
	}
	setDelay(ownerVoters[0].Node, 2*time.Millisecond)
	setDelay(ownerVoters[3].Node, time.Millisecond)
	setDelay(idleVoters[0].Node, 2*time.Millisecond)
	require.Empty(t, selectLeaders(), "no other voter has measured a delay")
	setDelay(idleVoters[2].Node, 1600*time.Microsecond)
	require.Empty(t, selectLeaders(), "the difference is noise")
	setDelay(idleVoters[3].Node, time.Millisecond)
	require.Len(t, selectLeaders(), 1)
	require.Equal(t, idleVoters[3], s.Map.GetPreferredLeader(idle))
	require.Equal(t, ownerVoters[0], s.Map.GetPreferredLeader(owner))
	setDelay(idleVoters[3].Node, 3*time.Millisecond)
	require.Empty(t, selectLeaders(), "the last change is too recent")
}

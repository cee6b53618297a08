package control

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// A leader is slow if its best latency is slowLeaderFactor times the others' usual one. Healthy
	// leaders differ by up to a quarter. Below minSlowLeaderExcess, a transfer costs the clients more than it gains.
	slowLeaderFactor    = 1.5
	minSlowLeaderExcess = 5 * time.Millisecond
	// A set that is slow under any leader changes it after 1, 4, 16 and 64 minutes, and in the end daily.
	minLeaderChangeInterval    = time.Minute
	maxLeaderChangeInterval    = 24 * time.Hour
	leaderChangeIntervalFactor = 4
	// slowNodePenalty is how long a slow node gets no leadership. Contention for its host usually ends sooner.
	slowNodePenalty = time.Hour
)

// leaderBalancer takes the leadership of sets from nodes that stay much slower than the other leaders.
// It changes the preferred leader in the map, so all nodes also move their other work off the new one.
type leaderBalancer struct {
	changes   map[clustermap.SetID]leaderChange
	slowTimes map[clustermap.NodeID]time.Time // when each node last lost a leadership
}

type leaderChange struct {
	time     time.Time
	interval time.Duration // before the next
}

func newLeaderDecision() membershipDecision {
	b := &leaderBalancer{map[clustermap.SetID]leaderChange{}, map[clustermap.NodeID]time.Time{}}
	return membershipDecision{kindCatalogVoterChange, b.replaceSlowLeader}
}

// leaderSample is the load of a set that its preferred leader leads.
type leaderSample struct {
	clustermap.LeaderLoad
	set  *clustermap.Set
	node clustermap.NodeID
}

func (s *clusterSnapshot) listLeaderSamples() (samples []leaderSample) {
	for index, set := range s.Map.Sets {
		observation, node := s.sets[set.ID], s.Map.GetPreferredLeader(set.ID).Node
		if summary := observation.summary; observation.err == nil && summary.Leader == node && summary.Load.RequestRate > 0 {
			samples = append(samples, leaderSample{summary.Load, &s.Map.Sets[index], node})
		}
	}
	return samples
}

// isSlowAmong compares with the median of the other nodes: those of the same pool, if it has any.
func (l leaderSample) isSlowAmong(samples []leaderSample) bool {
	others := slices.DeleteFunc(slices.Clone(samples), func(other leaderSample) bool { return other.node == l.node })
	if slices.ContainsFunc(others, func(other leaderSample) bool { return other.set.Pool == l.set.Pool }) {
		others = slices.DeleteFunc(others, func(other leaderSample) bool { return other.set.Pool != l.set.Pool })
	}
	if len(others) == 0 {
		return false
	}
	slices.SortFunc(others, func(a, b leaderSample) int { return cmp.Compare(a.MeanLatency, b.MeanLatency) })
	median := others[len(others)/2]
	isHotSet := l.RequestRate > slowLeaderFactor*median.RequestRate // it would load the next leader as much
	return !isHotSet && l.MinLatency.Seconds() > slowLeaderFactor*median.MeanLatency.Seconds() &&
		l.MinLatency > median.MeanLatency+minSlowLeaderExcess
}

// replaceSlowLeader changes the preferred leader of at most one set.
func (b *leaderBalancer) replaceSlowLeader(s *clusterSnapshot, next *clustermap.Map) (subjects []string) {
	if len(s.Handoffs) > 0 { // writes wait for them
		return nil
	}
	samples := s.listLeaderSamples()
	for _, sample := range samples {
		last := b.changes[sample.set.ID]
		if s.now.Sub(last.time) < last.interval || !sample.isSlowAmong(samples) ||
			!next.ChangePreferredLeader(sample.set.ID, b.listCandidates(s, sample.set.ID)) {
			continue
		}
		interval := minLeaderChangeInterval
		if s.now.Sub(last.time) < leaderChangeIntervalFactor*last.interval { // the last change has not helped for long
			interval = min(leaderChangeIntervalFactor*last.interval, maxLeaderChangeInterval)
		}
		b.changes[sample.set.ID], b.slowTimes[sample.node] = leaderChange{s.now, interval}, s.now
		return []string{fmt.Sprintf("set %d, whose leader %s is slow", sample.set.ID, s.Map.GetNode(sample.node).Name)}
	}
	return nil
}

// listCandidates returns the healthy voters of a set that have not been slow lately.
func (b *leaderBalancer) listCandidates(s *clusterSnapshot, id clustermap.SetID) (candidates []clustermap.Member) {
	for _, set := range s.assessSets() {
		for _, member := range set.members {
			if set.id == id && member.isVoting() && member.state == HealthUp &&
				s.now.Sub(b.slowTimes[member.Node]) > slowNodePenalty {
				candidates = append(candidates, member.Member)
			}
		}
	}
	return candidates
}

package policy

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
)

const (
	// A leader is slow if its best latency is slowLeaderFactor times the others' usual one. Healthy
	// leaders differ by up to a quarter. Below minSlowLeaderExcess, a transfer costs the clients more than it gains.
	slowLeaderFactor    = 1.5
	minSlowLeaderExcess = 5 * time.Millisecond
	// A leader that stalls often has a usual latency, and most of the slowest requests. Its commits' 90th percentile
	// is 1.7 to 4 times the others'. That of a healthy leader reaches 1.4 times theirs while it imports a move.
	slowTailFactor    = 1.6
	minSlowTailExcess = 3 * time.Millisecond
	// linkDelayTolerance is the noise between equal nodes. A leader with a slow SSD may have the lowest link delay.
	linkDelayTolerance = 500 * time.Microsecond
	// A set that is slow under any leader changes it after 1, 4, 16 and 64 minutes, and in the end daily.
	minLeaderChangeInterval    = time.Minute
	maxLeaderChangeInterval    = 24 * time.Hour
	leaderChangeIntervalFactor = 4
	// slowNodePenalty is how long a slow node gets no leadership. Contention for its host usually ends sooner.
	slowNodePenalty = time.Hour
)

// leaderSample is the load of a set that its preferred leader leads.
type leaderSample struct {
	clustermap.LeaderLoad
	set  *clustermap.Set
	node clustermap.NodeID
}

func listLeaderSamples(s *clusterhealth.Snapshot) (samples []leaderSample) {
	for index, set := range s.Map.Sets {
		observation, node := s.Sets[set.ID], s.Map.GetPreferredLeader(set.ID).Node
		if summary := observation.Summary; observation.Err == nil && summary.Leader == node && summary.Load.RequestRate > 0 {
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
	if l.RequestRate > slowLeaderFactor*median.RequestRate {
		return false // a hot set would load the next leader as much
	}
	return l.MinLatency.Seconds() > slowLeaderFactor*median.MeanLatency.Seconds() &&
		l.MinLatency > median.MeanLatency+minSlowLeaderExcess || l.hasSlowTailAmong(others)
}

func (l leaderSample) hasSlowTailAmong(others []leaderSample) bool {
	var tails []time.Duration
	for _, other := range others {
		if other.CommitTailLatency > 0 {
			tails = append(tails, other.CommitTailLatency)
		}
	}
	if len(tails) == 0 {
		return false
	}
	slices.Sort(tails)
	median := tails[len(tails)/2]
	return l.CommitTailLatency.Seconds() > slowTailFactor*median.Seconds() && l.CommitTailLatency > median+minSlowTailExcess
}

// ReplaceSlowLeader takes the leadership of at most one set from a node that stays much slower than the other leaders.
// It changes the preferred leader in the map, so all nodes also move their other work off the new one.
// The history of changes is in the map too, so it survives a change of the control leader.
func ReplaceSlowLeader(s *clusterhealth.Snapshot, next *clustermap.Map) (subjects []string) {
	if len(s.Handoffs) > 0 { // writes wait for handoffs
		return nil
	}
	samples := listLeaderSamples(s)
	for _, sample := range samples {
		last := sample.set.LeaderChange
		if isRecent(s, last.Time, last.Interval) || !sample.isSlowAmong(samples) {
			continue
		}
		sets := s.AssessSets()
		index := slices.IndexFunc(sets, func(set *clusterhealth.SetHealth) bool { return set.ID == sample.set.ID })
		if index >= 0 && changeLeader(s, next, sets[index], linkDelayTolerance) {
			next.GetNode(sample.node).SlowLeaderTime = s.WallTime.UTC()
			return []string{fmt.Sprintf("set %d, whose leader %s is slow", sample.set.ID, s.Map.GetNode(sample.node).Name)}
		}
	}
	return nil
}

// SelectIdleLeaders gives each set of a new pool to a voter whose link delay is clearly below its leader's.
// Until the set owns a slot that costs clients nothing, whereas ReplaceSlowLeader acts only after they have waited.
func SelectIdleLeaders(s *clusterhealth.Snapshot, next *clustermap.Map) (subjects []string) {
	if s.Map.Run != nil || len(s.Handoffs) > 0 {
		return nil
	}
	isCandidate := map[clustermap.SetID]bool{}
	for _, set := range s.Map.Sets {
		isCandidate[set.ID] = s.Map.GetPool(set.Pool).AcceptsSlots() && !isRecent(s, set.LeaderChange.Time, set.LeaderChange.Interval) &&
			s.Nodes[s.Map.GetPreferredLeader(set.ID).Node].Report.LinkDelay > linkDelayTolerance
	}
	for _, assignment := range s.Map.Assignments {
		delete(isCandidate, assignment.Owner)
	}
	if !slices.Contains(slices.Collect(maps.Values(isCandidate)), true) {
		return nil
	}
	for _, set := range s.AssessSets() {
		if isCandidate[set.ID] && changeLeader(s, next, set, -linkDelayTolerance) {
			subjects = append(subjects, fmt.Sprintf("set %d, which has a faster voter than its leader", set.ID))
		}
	}
	return subjects
}

// changeLeader reports whether it has found a successor whose link delay is under maxExcess above the leader's.
func changeLeader(s *clusterhealth.Snapshot, next *clustermap.Map, set *clusterhealth.SetHealth, maxExcess time.Duration) bool {
	if candidates, delays := listSuccessors(s, set, maxExcess); !next.ChangePreferredLeader(set.ID, candidates, delays) {
		return false
	}
	last := next.GetSet(set.ID).LeaderChange
	change := clustermap.LeaderChange{Time: s.WallTime.UTC(), Interval: minLeaderChangeInterval}
	if isRecent(s, last.Time, leaderChangeIntervalFactor*last.Interval) { // the last change has not helped for long
		change.Interval = min(leaderChangeIntervalFactor*last.Interval, maxLeaderChangeInterval)
	}
	next.GetSet(set.ID).LeaderChange = change
	return true
}

// isRecent ignores the sign of the difference, so that a time from a clock that was far ahead blocks nothing.
func isRecent(s *clusterhealth.Snapshot, loggedTime time.Time, maxAge time.Duration) bool {
	return s.WallTime.Sub(loggedTime).Abs() < maxAge
}

// listSuccessors returns the healthy voters that have not been slow leaders lately and whose link delay is under
// maxExcess above the leader's, and those delays. A node that has measured none ranks last, and is never faster.
func listSuccessors(s *clusterhealth.Snapshot, set *clusterhealth.SetHealth, maxExcess time.Duration) ([]clustermap.Member, map[clustermap.NodeID]time.Duration) {
	var candidates []clustermap.Member
	delays, leaderDelay := map[clustermap.NodeID]time.Duration{}, s.Nodes[s.Map.GetPreferredLeader(set.ID).Node].Report.LinkDelay
	for _, member := range set.Members {
		if report := s.Nodes[member.Node].Report; !member.IsVoting() || member.State != clusterhealth.HealthUp || report.LacksRootKey() ||
			isRecent(s, s.Map.GetNode(member.Node).SlowLeaderTime, slowNodePenalty) {
			continue
		}
		if delay := s.Nodes[member.Node].Report.LinkDelay; leaderDelay == 0 || cmp.Or(delay, leaderDelay) < leaderDelay+maxExcess {
			candidates, delays[member.Node] = append(candidates, member.Member), cmp.Or(delay, math.MaxInt64)
		}
	}
	return candidates, delays
}

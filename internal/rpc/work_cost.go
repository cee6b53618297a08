package rpc

import (
	"math"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

// Every reply says how much its node's clients would notice further background work there. See journal/work-costs.md.
const (
	// SlowWorkCost is the cost of a slow node, of a relay, and the highest one for steal. Such a
	// node gets a task when the others have two each, and before they have to queue a third.
	SlowWorkCost = 2.5
	// leaderWorkCost is higher, because every request of a set waits for its leader, and only a third for one relay.
	leaderWorkCost = 2.9
	// minBusyRate is the rate of requests from which a node counts as a leader or a relay.
	minBusyRate = 100
	// stealStepPercent is the unit of the steal in a hint.
	stealStepPercent = 5
	// The cost doubles with each stealDoublingPercent above the median. A node's p99 grows about as fast.
	stealDoublingPercent = 10
)

// updateLoadHint runs once in each monitorInterval, in which the node has
// served requestCount requests that allow a relay, and relayed relayedCount.
func (t *Transport) updateLoadHint(requestCount, relayedCount int64) {
	var version clustermap.FormatVersion
	if current := t.identity.Load().getMap(); current != nil {
		version = current.GetFormatVersion()
	}
	var hint uint8
	// An older build would take frame.HintSlow for the absence of frame.HintUseRelays.
	if version >= clustermap.FormatVersion5 && t.link.isSlowerThanPeers() {
		hint |= frame.HintSlow
	}
	if version >= clustermap.FormatVersion6 {
		if requestCount >= minBusyRate {
			hint |= frame.HintLeader
		}
		if relayedCount >= minBusyRate {
			hint |= frame.HintRelay
		}
		if t.link.HasClients() {
			hint |= min(t.link.getStealPercent()/stealStepPercent, math.MaxUint8>>frame.HintStealShift) << frame.HintStealShift
		}
	}
	t.loadHint.Store(uint32(hint))
}

// getHint returns the hint of node's last interactive reply, or zero.
func (t *Transport) getHint(node clustermap.NodeID) uint32 {
	if node == t.GetNodeID() {
		return t.loadHint.Load()
	}
	if client := t.loadInteractiveClient(node); client != nil {
		return client.lastHint.Load()
	}
	return 0
}

// IsSlow reports whether node's round trips took much longer than its peers' at its last interactive reply, as when
// its host withholds its cores. Work that another node can do should avoid it, and keep probing it.
func (t *Transport) IsSlow(node clustermap.NodeID) bool { return t.getHint(node)&frame.HintSlow != 0 }

// ComputeWorkCosts returns, for the node of each of members, how much clients would notice background work there.
// A cost is 1 for an ordinary node, and always below 3. The caller keeps the members' replies recent.
func (t *Transport) ComputeWorkCosts(members []clustermap.Member) map[clustermap.NodeID]float64 {
	hints, stealSteps := make([]uint32, len(members)), make([]uint32, len(members))
	for index, member := range members {
		hints[index] = t.getHint(member.Node)
		stealSteps[index] = hints[index] >> frame.HintStealShift
	}
	slices.Sort(stealSteps)
	costs := make(map[clustermap.NodeID]float64, len(members))
	for index, hint := range hints {
		excessPercent := stealStepPercent * max(float64(hint>>frame.HintStealShift)-float64(stealSteps[len(members)/2]), 0)
		switch node := members[index].Node; {
		case hint&frame.HintLeader != 0:
			costs[node] = leaderWorkCost
		case hint&(frame.HintSlow|frame.HintRelay) != 0:
			costs[node] = SlowWorkCost
		default:
			costs[node] = min(math.Exp2(excessPercent/stealDoublingPercent), SlowWorkCost)
		}
	}
	return costs
}

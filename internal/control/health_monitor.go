package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
)

// healthMonitor holds what the leader has learned from the nodes and sets. Decisions never
// read it directly: they are pure functions of a Snapshot.
type healthMonitor struct {
	*leaderTerm
	observed   broadcaster // the state or an observation has changed
	nodeWakeup broadcaster // the nodes need a publication or a poll

	mutex           sync.Mutex
	nodes           map[clustermap.NodeID]clusterhealth.NodeObservation
	setObservations map[clustermap.SetID]clusterhealth.SetObservation
	setChecks       map[clustermap.SetID]clusterhealth.SetCheck
	// Incrementing nodePollNumber makes every worker contact its node again.
	nodePollNumber uint64
	nodePollTime   time.Time
}

// addPeers starts to observe the nodes and sets of m, and returns those that are new.
func (h *healthMonitor) addPeers(m *clustermap.Map) (nodes []clustermap.NodeID, sets []clustermap.SetID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	initial := clusterhealth.NewContact()
	for _, node := range m.Nodes {
		if _, exists := h.nodes[node.ID]; !exists {
			h.nodes[node.ID], nodes = clusterhealth.NodeObservation{Contact: initial}, append(nodes, node.ID)
		}
	}
	for _, set := range m.ListLiveSets() {
		if _, exists := h.setObservations[set]; !exists {
			h.setObservations[set], sets = clusterhealth.SetObservation{Contact: initial}, append(sets, set)
		}
	}
	return nodes, sets
}

func (h *healthMonitor) getPollNumber() uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.nodePollNumber
}

// requestNodePoll starts a poll of every node and returns its number. A large
// cluster reuses a poll that is younger than maxAge.
func (h *healthMonitor) requestNodePoll(maxAge time.Duration) uint64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.nodes) <= largeClusterNodeCount || time.Since(h.nodePollTime) >= maxAge {
		h.nodePollNumber, h.nodePollTime = h.nodePollNumber+1, time.Now()
		h.nodeWakeup.notifyAll()
	}
	return h.nodePollNumber
}

// pollNodes is pollNodesWithin for callers that tolerate a recent poll.
func (h *healthMonitor) pollNodes(ctx context.Context) uint64 {
	return h.pollNodesWithin(ctx, getStatusPollAge(h.getState().Map))
}

func getStatusPollAge(m *clustermap.Map) time.Duration {
	return time.Duration(len(m.ListMemberNodes())) * statusPollSpacing
}

// pollNodesWithin polls every node as requestNodePoll does, waits briefly for the answers, and returns the poll's number.
func (h *healthMonitor) pollNodesWithin(ctx context.Context, maxAge time.Duration) uint64 {
	nodes, pollNumber := h.getState().Map.ListMemberNodes(), h.requestNodePoll(maxAge)
	waitForAll := func(timeout time.Duration, isAwaited func(clusterhealth.Contact) bool) {
		h.observed.waitUntil(ctx, timeout, func() bool {
			return !slices.ContainsFunc(nodes, func(node clustermap.Node) bool {
				return isAwaited(h.getNodeObservation(node.ID).Contact)
			})
		})
	}
	waitForAll(returnTimeout, func(node clusterhealth.Contact) bool { return node.PollNumber < pollNumber })
	waitForAll(statusTimeout, func(node clusterhealth.Contact) bool { return node.IsAwaited(pollNumber) })
	return pollNumber
}

func (h *healthMonitor) recordNodeReport(
	node *clustermap.Node, startTime time.Time, pollNumber uint64, report clusterhealth.NodeReport, err error,
) {
	if h.ctx.Err() != nil {
		return
	}
	isRelayed := h.agent.config.Transport.IsTunnelled(h.agent.addresses.resolveAddress(node))
	h.mutex.Lock()
	observation := h.nodes[node.ID]
	observation.RecordRoute(startTime, (isRelayed || report.IsLeaderUnreachable) && err == nil)
	wasUp := observation.Err == nil
	observation.RecordReport(startTime, time.Now(), pollNumber, report, err)
	h.nodes[node.ID] = observation
	h.mutex.Unlock()
	if wasUp && err != nil {
		h.logger.Warn("node does not answer", "peer", node.Name, "error", err)
	}
	h.observed.notifyAll()
}

func (h *healthMonitor) recordLocation(id clustermap.NodeID, location clusterhealth.NodeLocation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if observation, exists := h.nodes[id]; exists {
		observation.Location = location
		h.nodes[id] = observation
	}
}

func (h *healthMonitor) getNodeObservation(id clustermap.NodeID) clusterhealth.NodeObservation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observation, exists := h.nodes[id]
	if !exists {
		observation.Contact = clusterhealth.NewContact()
	}
	return observation
}

// waitForNodes returns those of nodes for which isDone did not become true in time.
func (h *healthMonitor) waitForNodes(
	nodes []clustermap.Node, timeout time.Duration, isDone func(clusterhealth.NodeObservation) bool,
) []clustermap.Node {
	h.observed.waitUntil(h.ctx, timeout, func() bool {
		for len(nodes) > 0 && isDone(h.getNodeObservation(nodes[0].ID)) {
			nodes = nodes[1:]
		}
		return len(nodes) == 0
	})
	return slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.Node) bool {
		return isDone(h.getNodeObservation(node.ID))
	})
}

// waitForDelivery gives the nodes that are up time to receive the current state,
// so that a client's next request sees a change through any node. Safety never depends on it.
func (h *healthMonitor) waitForDelivery(timeout time.Duration) {
	s := h.getState()
	h.waitForNodes(s.Map.ListMemberNodes(), timeout, func(observation clusterhealth.NodeObservation) bool {
		return observation.IsDown() || observation.Report.StateVersion.Version >= s.Version
	})
}

func (h *healthMonitor) recordSetSummary(
	set clustermap.SetID, startTime time.Time, summary clustermap.SetSummary, err error,
) {
	h.mutex.Lock()
	observation := h.setObservations[set]
	if err != nil && !observation.IsDown() {
		h.logger.Warn("set does not answer", "set", set, "error", err)
	}
	observation.RecordSummary(startTime, summary, err)
	h.setObservations[set] = observation
	h.mutex.Unlock()
	h.observed.notifyAll()
}

func (h *healthMonitor) getSetObservation(set clustermap.SetID) clusterhealth.SetObservation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observation, exists := h.setObservations[set]
	if !exists {
		observation.Contact = clusterhealth.NewContact()
	}
	return observation
}

// waitForSets returns the live sets for which isDone did not become true in time.
func (h *healthMonitor) waitForSets(
	isDone func(clustermap.SetID, clusterhealth.SetObservation) bool,
) (lagging []clustermap.SetID, err error) {
	h.observed.waitUntil(h.ctx, setApplyTimeout, func() bool {
		lagging = slices.DeleteFunc(h.getState().Map.ListLiveSets(), func(set clustermap.SetID) bool {
			return isDone(set, h.getSetObservation(set))
		})
		return len(lagging) == 0
	})
	if h.ctx.Err() != nil {
		return nil, errInterrupted
	}
	return lagging, nil
}

// describeSets names sets with their pools and their nodes that are down.
func (h *healthMonitor) describeSets(m *clustermap.Map, sets []clustermap.SetID) string {
	descriptions := make([]string, len(sets))
	for index, set := range sets {
		var downNodes, recoveringNodes []string
		for _, member := range m.GetSet(set).Members {
			observation, drive := h.getNodeObservation(member.Node), m.GetDrive(member.Drive)
			if drive == nil || !m.IsMember(member.Node) {
				continue
			}
			if observation.IsDown() {
				downNodes = append(downNodes, m.GetNode(member.Node).Name)
			} else if report := observation.FindDriveReport(drive); report != nil && report.Recovering {
				recoveringNodes = append(recoveringNodes, m.GetNode(member.Node).Name)
			}
		}
		descriptions[index] = fmt.Sprintf("set %d of %s", set, m.GetSetPool(set).Name)
		if len(downNodes) > 0 {
			descriptions[index] += fmt.Sprintf(" (down: %s)", phrase.FormatList(downNodes))
		}
		if len(recoveringNodes) > 0 {
			descriptions[index] += fmt.Sprintf(" (restarted and not voting yet: %s)", phrase.FormatList(recoveringNodes))
		}
	}
	return phrase.FormatList(descriptions)
}

// takeSnapshot copies the observations. A node counts as up if it has answered the poll PollNumber.
func (h *healthMonitor) takeSnapshot(pollNumber uint64) *clusterhealth.Snapshot {
	group := h.group.GetStatus()
	snapshot := &clusterhealth.Snapshot{State: h.getState(), LeaderName: h.agent.config.Name, PollNumber: pollNumber,
		ControlVoters: group.Voters, LaggingControlVoters: group.LaggingVoters, Now: time.Now(), WallTime: h.getTime()}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	snapshot.Nodes, snapshot.Sets = maps.Clone(h.nodes), maps.Clone(h.setObservations)
	snapshot.Checks = maps.Clone(h.setChecks)
	if len(h.nodes) > largeClusterNodeCount && pollNumber != 0 {
		snapshot.PollAge = time.Since(h.nodePollTime)
	}
	return snapshot
}

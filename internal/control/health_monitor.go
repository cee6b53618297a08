package control

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// healthMonitor holds what the leader has learned from the nodes and sets. Decisions never
// read it directly: they are pure functions of a clusterSnapshot.
type healthMonitor struct {
	*leaderTerm
	observed   broadcaster // the state or an observation has changed
	nodeWakeup broadcaster // the nodes need a publication or a poll

	mutex           sync.Mutex
	nodes           map[clustermap.NodeID]nodeObservation
	setObservations map[clustermap.SetID]setObservation
	setChecks       map[clustermap.SetID]setCheck
	// Incrementing nodePollNumber makes every worker contact its node again.
	nodePollNumber uint64
	nodePollTime   time.Time
}

// addPeers starts to observe the nodes and sets of m, and returns those that are new.
func (h *healthMonitor) addPeers(m *clustermap.Map) (nodes []clustermap.NodeID, sets []clustermap.SetID) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	initial := newContact()
	for _, node := range m.Nodes {
		if _, exists := h.nodes[node.ID]; !exists {
			h.nodes[node.ID], nodes = nodeObservation{contact: initial}, append(nodes, node.ID)
		}
	}
	for _, set := range m.ListLiveSets() {
		if _, exists := h.setObservations[set]; !exists {
			h.setObservations[set], sets = setObservation{contact: initial}, append(sets, set)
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
	if len(h.nodes) <= largeClusterNodeCount || time.Since(h.nodePollTime) > maxAge {
		h.nodePollNumber, h.nodePollTime = h.nodePollNumber+1, time.Now()
		h.nodeWakeup.notifyAll()
	}
	return h.nodePollNumber
}

// pollNodes polls every node, waits briefly for the answers, and returns the poll's number.
func (h *healthMonitor) pollNodes(ctx context.Context) uint64 {
	nodes := h.getState().Map.ListMemberNodes()
	pollNumber := h.requestNodePoll(time.Duration(len(nodes)) * statusPollSpacing)
	waitForAll := func(timeout time.Duration, isAwaited func(contact) bool) {
		h.observed.waitUntil(ctx, timeout, func() bool {
			return !slices.ContainsFunc(nodes, func(node clustermap.Node) bool {
				return isAwaited(h.getNodeObservation(node.ID).contact)
			})
		})
	}
	waitForAll(returnTimeout, func(node contact) bool { return node.pollNumber < pollNumber })
	waitForAll(statusTimeout, func(node contact) bool { return node.isAwaited(pollNumber) })
	return pollNumber
}

func (h *healthMonitor) recordNodeReport(
	node *clustermap.Node, startTime time.Time, pollNumber uint64, report nodeReport, err error,
) {
	if h.ctx.Err() != nil {
		return
	}
	h.mutex.Lock()
	observation := h.nodes[node.ID]
	wasUp := observation.err == nil
	observation.recordReport(startTime, time.Now(), pollNumber, report, err)
	h.nodes[node.ID] = observation
	h.mutex.Unlock()
	if wasUp && err != nil {
		h.logger.Warn("node does not answer", "peer", node.Name, "error", err)
	}
	h.observed.notifyAll()
}

func (h *healthMonitor) recordLocation(id clustermap.NodeID, location nodeLocation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if observation, exists := h.nodes[id]; exists {
		observation.location = location
		h.nodes[id] = observation
	}
}

func (h *healthMonitor) getNodeObservation(id clustermap.NodeID) nodeObservation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observation, exists := h.nodes[id]
	if !exists {
		observation.contact = newContact()
	}
	return observation
}

// waitForNodes returns those of nodes for which isDone did not become true in time.
func (h *healthMonitor) waitForNodes(
	nodes []clustermap.Node, timeout time.Duration, isDone func(nodeObservation) bool,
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
	h.waitForNodes(s.Map.ListMemberNodes(), timeout, func(observation nodeObservation) bool {
		return observation.isDown() || observation.report.Stamp.Version >= s.Version
	})
}

func (h *healthMonitor) recordSetSummary(
	set clustermap.SetID, startTime time.Time, summary clustermap.SetSummary, err error,
) {
	h.mutex.Lock()
	observation := h.setObservations[set]
	if err != nil && !observation.isDown() {
		h.logger.Warn("set does not answer", "set", set, "error", err)
	}
	observation.recordSummary(startTime, summary, err)
	h.setObservations[set] = observation
	h.mutex.Unlock()
	h.observed.notifyAll()
}

func (h *healthMonitor) getSetObservation(set clustermap.SetID) setObservation {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	observation, exists := h.setObservations[set]
	if !exists {
		observation.contact = newContact()
	}
	return observation
}

// waitForSets returns the live sets for which isDone did not become true in time.
func (h *healthMonitor) waitForSets(
	isDone func(clustermap.SetID, setObservation) bool,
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
			if observation.isDown() {
				downNodes = append(downNodes, m.GetNode(member.Node).Name)
			} else if report := observation.findDriveReport(drive); report != nil && report.Recovering {
				recoveringNodes = append(recoveringNodes, m.GetNode(member.Node).Name)
			}
		}
		descriptions[index] = fmt.Sprintf("set %d of %s", set, m.GetSetPool(set).Name)
		if len(downNodes) > 0 {
			descriptions[index] += fmt.Sprintf(" (down: %s)", formatList(downNodes))
		}
		if len(recoveringNodes) > 0 {
			descriptions[index] += fmt.Sprintf(" (restarted and not voting yet: %s)", formatList(recoveringNodes))
		}
	}
	return formatList(descriptions)
}

// takeSnapshot copies the observations. A node counts as up if it has answered the poll pollNumber.
func (h *healthMonitor) takeSnapshot(pollNumber uint64) *clusterSnapshot {
	snapshot := &clusterSnapshot{state: h.getState(), leaderName: h.agent.config.Name, pollNumber: pollNumber,
		controlVoters: h.group.GetStatus().Voters, now: time.Now(), wallTime: h.getTime()}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	snapshot.nodes, snapshot.sets = maps.Clone(h.nodes), maps.Clone(h.setObservations)
	snapshot.checks = maps.Clone(h.setChecks)
	if len(h.nodes) > largeClusterNodeCount && pollNumber != 0 {
		snapshot.pollAge = time.Since(h.nodePollTime)
	}
	return snapshot
}

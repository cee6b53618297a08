package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// The leader polls each node once a second, but no more than 25 nodes a second in all.
	minNodePollInterval = time.Second
	nodePollSpacing     = 40 * time.Millisecond
	// Above largeClusterNodeCount, a command avoids polling every node where it can.
	largeClusterNodeCount = 100
	// pendingRetryInterval applies while a command waits for the node's acknowledgement.
	pendingRetryInterval = 200 * time.Millisecond
	// deliveryTimeout is how long a command waits for working nodes to learn its outcome.
	deliveryTimeout = time.Second
)

// nodeObservation is what the leader last learned from a node.
type nodeObservation struct {
	contact
	report     nodeReport // from the last successful contact
	reportTime time.Time  // when that contact began
	// changeTime is when the leader last noticed a restart, a return or a change of the drives' states.
	// What a set said about the node's shards before then no longer holds.
	changeTime    time.Time
	location      nodeLocation // as the node last stated it, or zero
	voterStopTime time.Time    // since when the reports have IsVoterStopped, if the last one has
}

// recordReport enters the result of a contact that began at startTime.
func (o *nodeObservation) recordReport(startTime, now time.Time, pollNumber uint64, report nodeReport, err error) {
	wasUp := o.err == nil
	if o.recordAttempt(startTime, pollNumber, err); err != nil {
		return
	}
	isSameDrive := func(a, b driveReport) bool { return a.UUID == b.UUID && a.Failed == b.Failed }
	if !wasUp || report.Incarnation != o.report.Incarnation || !slices.EqualFunc(report.Drives, o.report.Drives, isSameDrive) {
		o.changeTime = now
	}
	if !report.IsVoterStopped || !o.report.IsVoterStopped {
		o.voterStopTime = now
	}
	o.report, o.reportTime = report, startTime
}

// findReplicaReport returns the node's last report on its replica of set, or nil if none was running.
func (o *nodeObservation) findReplicaReport(set clustermap.SetID) *replicaReport {
	index := slices.IndexFunc(o.report.Replicas, func(report replicaReport) bool { return report.Set == set })
	if index < 0 {
		return nil
	}
	return &o.report.Replicas[index]
}

func getNodePollInterval(m *clustermap.Map) time.Duration {
	return max(minNodePollInterval, time.Duration(len(m.Nodes))*nodePollSpacing)
}

// runNodeWorker publishes every change to one node, and polls its health in between.
func (c *coordinator) runNodeWorker(id clustermap.NodeID) {
	var attemptedVersion, attemptedPoll uint64
	var dueTime time.Time
	held := c.view.Load().stamp // a wrong guess costs one round trip; a right one saves sending the map
	for {
		wakeup, view := c.nodeWakeup.getChannel(), c.view.Load()
		m := view.active.value
		node := m.GetNode(id)
		if node == nil || node.Evicted {
			return
		}
		c.mutex.Lock()
		pollNumber := c.nodePollNumber
		c.mutex.Unlock()
		if now := time.Now(); pollNumber != attemptedPoll || view.stamp.Version != attemptedVersion || !now.Before(dueTime) {
			attemptedVersion, attemptedPoll = view.stamp.Version, pollNumber
			report, err := c.publishToNode(node, view, held)
			if err == nil {
				held = report.Stamp
			}
			if report.Stamp.Version > c.getState().Version { // this leader is deposed, or its log has lost changes
				c.agent.fetchViewFromNode(c.ctx, *node)
				c.cancel()
			}
			c.recordNodeReport(node, now, pollNumber, report, err)
			dueTime = time.Now().Add(getNodePollInterval(m))
			if (err != nil || report.Problem != "") && m.IsMember(id) {
				dueTime = time.Now().Add(minNodePollInterval)
				if view.stamp.PendingEpoch != 0 {
					dueTime = time.Now().Add(pendingRetryInterval)
				}
			}
		}
		if !waitForSignal(c.ctx, wakeup, time.Until(dueTime)) {
			return
		}
	}
}

func (c *coordinator) buildPublication(view *viewState, recipient clustermap.NodeID, held stamp) *publication {
	p := view.buildPublication(recipient, held)
	p.LeaderAddress, p.VotersSettled = c.agent.config.Address, c.areVotersSettled(view.active.value)
	p.IsClusterFull = c.isClusterFull.Load()
	return p
}

func (c *coordinator) publishToNode(node *clustermap.Node, view *viewState, held stamp) (nodeReport, error) {
	ctx, cancel := context.WithTimeout(c.ctx, acknowledgementTimeout)
	defer cancel()
	transport, address := c.agent.config.Transport, c.agent.resolveAddress(node)
	report, err := callNode[nodeReport](ctx, transport, address, methodPublish, c.buildPublication(view, node.ID, held))
	if err == nil && report.Stamp.Version < view.stamp.Version {
		return callNode[nodeReport](ctx, transport, address, methodPublish, c.buildPublication(view, node.ID, report.Stamp))
	}
	return report, err
}

func (c *coordinator) recordNodeReport(node *clustermap.Node, startTime time.Time, pollNumber uint64, report nodeReport, err error) {
	if c.ctx.Err() != nil {
		return
	}
	c.mutex.Lock()
	observation := c.nodes[node.ID]
	wasUp := observation.err == nil
	observation.recordReport(startTime, time.Now(), pollNumber, report, err)
	c.nodes[node.ID] = observation
	c.mutex.Unlock()
	if wasUp && err != nil {
		c.logger.Warn("node does not answer", "peer", node.Name, "error", err)
	}
	c.observed.notifyAll()
}

func (c *coordinator) getNodeObservation(id clustermap.NodeID) nodeObservation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	observation, exists := c.nodes[id]
	if !exists {
		observation.contact = newContact()
	}
	return observation
}

// waitForNodes returns those of nodes for which isDone did not become true in time.
func (c *coordinator) waitForNodes(nodes []clustermap.Node, timeout time.Duration, isDone func(nodeObservation) bool) []clustermap.Node {
	c.observed.waitUntil(c.ctx, timeout, func() bool {
		for len(nodes) > 0 && isDone(c.getNodeObservation(nodes[0].ID)) {
			nodes = nodes[1:]
		}
		return len(nodes) == 0
	})
	return slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.Node) bool { return isDone(c.getNodeObservation(node.ID)) })
}

// waitForDelivery gives the nodes that are up time to receive the current state,
// so that a client's next request sees a change through any node. Safety never depends on it.
func (c *coordinator) waitForDelivery(timeout time.Duration) {
	s := c.getState()
	c.waitForNodes(s.Map.ListMemberNodes(), timeout, func(observation nodeObservation) bool {
		return observation.isDown() || observation.report.Stamp.Version >= s.Version
	})
}

func (c *coordinator) handleSync(ctx context.Context, request syncRequest) (*publication, error) {
	version := c.getState().Version
	if !c.observed.waitUntil(ctx, refreshTimeout, func() bool { return c.view.Load().stamp.Version >= version }) {
		return nil, errInterrupted
	}
	view := c.view.Load()
	node := view.active.value.GetNode(request.Node)
	if node == nil {
		return nil, fmt.Errorf("%w: node %d was removed from the cluster", ErrUnavailable, request.Node)
	}
	c.mutex.Lock()
	if observation, exists := c.nodes[node.ID]; exists {
		observation.location = request.Location
		c.nodes[node.ID] = observation
	}
	c.mutex.Unlock()
	return c.buildPublication(view, node.ID, request.Held), nil
}

// findDriveReport returns the node's last report on drive, or nil if the node did not list it or drive is nil.
func (o *nodeObservation) findDriveReport(drive *clustermap.Drive) *driveReport {
	index := slices.IndexFunc(o.report.Drives, func(report driveReport) bool { return drive != nil && report.UUID == drive.UUID })
	if index < 0 {
		return nil
	}
	return &o.report.Drives[index]
}

// findDrivePath returns where drive is mounted or, if the node does not have it, where it is missing.
// Mount points can be swapped, so that is not the map's path if another drive of the map is there now.
func (o *nodeObservation) findDrivePath(m *clustermap.Map, drive *clustermap.Drive) string {
	if report := o.findDriveReport(drive); report != nil {
		return report.Path
	}
	path := drive.Path
	for range o.report.Drives { // each step follows one drive from its former path to where it came from
		index := slices.IndexFunc(o.report.Drives, func(report driveReport) bool { return report.Path == path })
		if index < 0 {
			break
		}
		occupant := m.GetDriveByUUID(o.report.Drives[index].UUID)
		if occupant == nil {
			break
		}
		path = occupant.Path
	}
	return path
}

// collectDriveSpace returns the last measurement of every drive that has one.
func (c *coordinator) collectDriveSpace(m *clustermap.Map) map[clustermap.DriveID]clustermap.DriveSpace {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return collectDriveSpace(m, c.nodes)
}

func collectDriveSpace(m *clustermap.Map, nodes map[clustermap.NodeID]nodeObservation) map[clustermap.DriveID]clustermap.DriveSpace {
	space := make(map[clustermap.DriveID]clustermap.DriveSpace, len(m.Drives))
	for index := range m.Drives {
		drive := &m.Drives[index]
		observation := nodes[drive.Node]
		if report := observation.findDriveReport(drive); report.hasSizes() {
			space[drive.ID] = clustermap.DriveSpace{TotalBytes: report.TotalBytes, AvailableBytes: report.AvailableBytes, FilesystemID: report.FilesystemID}
		}
	}
	return space
}

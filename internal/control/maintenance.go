package control

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// voterDownTimeout is how long a control voter may be down before another node takes its vote.
	voterDownTimeout = 30 * time.Second
	witnessInterval  = 10 * time.Second
)

// runMaintenanceLoop makes the map changes that need no operator.
func (c *coordinator) runMaintenanceLoop() {
	witnessTime := time.Now()
	for {
		interval := max(time.Second, time.Duration(len(c.getState().Map.Drives))*2*time.Millisecond)
		if !waitForSignal(c.ctx, nil, interval) {
			return
		}
		c.logBackgroundError("rebuild the handoffs", c.rebuildHandoffs())
		c.logBackgroundError("update addresses", c.updateAddresses())
		c.logBackgroundError("adopt empty drives", c.adoptEmptyDrives())
		c.logBackgroundError("update control voters", c.updateControlVoters())
		c.logBackgroundError("update diversions", c.updateDiversions())
		m := c.getState().Map
		c.isClusterFull.Store(m.IsFull(c.collectDriveSpace(m)))
		if time.Since(witnessTime) >= witnessInterval {
			witnessTime = time.Now()
			c.logBackgroundError("record commit indexes", c.recordCommits())
			c.logBackgroundError("record the sets' figures", c.recordSetFigures())
		}
	}
}

func (c *coordinator) updateAddresses() error {
	c.mutex.Lock()
	moved := maps.Clone(c.movedNodes)
	clear(c.movedNodes)
	c.mutex.Unlock()
	if len(moved) == 0 {
		return nil
	}
	return c.changeMapAutomatically(kindAddressChange, func(change *mapChange) bool {
		var names []string
		for id, request := range moved {
			if node := change.Map.GetNode(id); node != nil && (node.Address != request.Address || node.Endpoint != request.Endpoint) {
				node.Address, node.Endpoint, names = request.Address, request.Endpoint, append(names, node.Name)
			}
		}
		slices.Sort(names)
		change.Operation.Subject = formatList(names)
		return len(names) > 0
	})
}

// findSwappedDrives returns the drives of m that are gone from their running node,
// each with the newly formatted drive that is now at its path.
func (c *coordinator) findSwappedDrives(m *clustermap.Map) map[clustermap.DriveID]clustermap.DriveSpec {
	swapped := map[clustermap.DriveID]clustermap.DriveSpec{}
	for _, drive := range m.Drives {
		observation := c.getNodeObservation(drive.Node)
		if observation.err != nil || observation.findDriveReport(&drive) != nil || !m.IsMember(drive.Node) {
			continue
		}
		for _, spare := range c.listSpareDrives(m, drive.Node) {
			if spare.Path == observation.findDrivePath(m, &drive) {
				swapped[drive.ID] = spare.DriveSpec
			}
		}
	}
	return swapped
}

// adoptEmptyDrives leaves a set without quorum alone. Its drives are more likely
// unmounted than lost, and nothing could rebuild them.
func (c *coordinator) adoptEmptyDrives() error {
	if len(c.findSwappedDrives(c.getState().Map)) == 0 {
		return nil
	}
	c.pollNodes(c.ctx)
	setPollNumber := c.pollSets(c.ctx)
	return c.changeMapAutomatically(KindDriveReplace, func(change *mapChange) bool {
		var names []string
		swapped := c.findSwappedDrives(change.Map)
		for _, id := range slices.Sorted(maps.Keys(swapped)) {
			old := *change.Map.GetDrive(id)
			if set := c.getSetObservation(old.Set); set.err != nil || set.pollNumber < setPollNumber {
				continue
			}
			if err := change.Map.ReplaceDrive(id, old.Node, swapped[id]); err != nil {
				c.logBackgroundError("adopt an empty drive", err)
				continue
			}
			names = append(names, formatDriveName(change.Map, old.Node, old.Path))
		}
		change.Operation.Subject = formatList(names)
		return len(names) > 0
	})
}

// chooseControlVoters tolerates a short outage of a current voter, such as a restart.
func (c *coordinator) chooseControlVoters(m *clustermap.Map) []clustermap.Member {
	isHealthy, votingNodes := c.newHealthCheck(m), c.group.GetStatus().Voters
	isVoting := func(member clustermap.Member) bool {
		return slices.Contains(m.ControlVoters, member) && slices.Contains(votingNodes, member.Node)
	}
	return m.ChooseControlVoters(func(member clustermap.Member) bool {
		switch observation := c.getNodeObservation(member.Node); {
		case observation.isDown():
			return isVoting(member) && time.Since(observation.downSince) < voterDownTimeout
		case observation.err != nil: // not contacted yet
			return slices.Contains(m.ControlVoters, member)
		}
		return isHealthy(member)
	}, isVoting)
}

// updateControlVoters moves votes off draining pools, failed drives and nodes that stay down.
func (c *coordinator) updateControlVoters() error {
	// A leader change would delay a handoff that is advancing, and with it client writes.
	s := c.getState()
	isAdvancing := func(h handoff) bool {
		source, target := c.getSetObservation(h.ID.Source), c.getSetObservation(h.ID.Target)
		return !source.isDown() && !target.isDown()
	}
	if slices.ContainsFunc(s.Handoffs, isAdvancing) || slices.Equal(c.chooseControlVoters(s.Map), s.Map.ControlVoters) {
		return nil
	}
	return c.changeMapAutomatically(kindVoterChange, func(change *mapChange) bool {
		previous := change.Map.ControlVoters
		change.Map.ControlVoters = c.chooseControlVoters(change.Map)
		var names []string
		for _, voter := range change.Map.ControlVoters {
			names = append(names, change.Map.GetNode(voter.Node).Name)
		}
		change.Operation.Subject = formatList(names)
		return !slices.Equal(previous, change.Map.ControlVoters)
	})
}

// recordCommits logs each set's applied index. A set that restarts without some
// voter compares its best log with it, to detect a rollback of the others.
func (c *coordinator) recordCommits() error {
	s := c.getState()
	commits := map[clustermap.SetID]uint64{}
	for _, set := range s.Map.ListLiveSets() {
		commits[set] = max(s.WitnessedCommits[set], c.getSetObservation(set).summary.AppliedIndex)
	}
	if maps.Equal(commits, s.WitnessedCommits) {
		return nil
	}
	return c.commitCommand(command{Commits: commits})
}

func (c *coordinator) handleGetWitnessedCommit(_ context.Context, set clustermap.SetID) (uint64, error) {
	return c.getState().WitnessedCommits[set], nil
}

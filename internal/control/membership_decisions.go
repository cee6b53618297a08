package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
)

// membershipDecision changes next, a copy of the snapshot's map, as the observations require.
// It returns the names of what it has changed, or nothing if next must be discarded.
type membershipDecision struct {
	kind   OperationKind
	decide func(s *clusterSnapshot, next *clustermap.Map) (subjects []string)
}

func listMembershipDecisions() []membershipDecision {
	return []membershipDecision{
		{kindAddressChange, (*clusterSnapshot).updateNodeLocations},
		{KindDriveReplace, (*clusterSnapshot).adoptEmptyDrives},
		{kindVoterChange, (*clusterSnapshot).moveControlVotes},
		{kindCatalogVoterChange, (*clusterSnapshot).moveCatalogVotes},
	}
}

// nodeLocation is the part of a node's entry in the map that its configuration decides.
type nodeLocation struct{ Address, Endpoint, Rack string }

func getNodeLocation(node *clustermap.Node) nodeLocation {
	return nodeLocation{node.Address, node.Endpoint, node.Rack}
}

func (s *clusterSnapshot) updateNodeLocations(next *clustermap.Map) (names []string) {
	for index := range next.Nodes {
		node := &next.Nodes[index]
		if location := s.nodes[node.ID].location; location.Address != "" && location != getNodeLocation(node) {
			node.Address, node.Endpoint, node.Rack = location.Address, location.Endpoint, location.Rack
			names = append(names, node.Name)
		}
	}
	return names
}

// listSpareDrives returns the working drives of a node that belong to no set.
func (s *clusterSnapshot) listSpareDrives(node clustermap.NodeID) []driveReport {
	if !s.Map.IsMember(node) || s.getNodeState(node) != HealthUp {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.nodes[node].report.Drives), func(report driveReport) bool {
		return !report.hasSizes() || s.Map.GetDriveByUUID(report.UUID) != nil
	})
}

// findSwappedDrive returns the newly formatted drive that is where a member's drive has gone missing, or nil.
func (s *clusterSnapshot) findSwappedDrive(member memberHealth) *driveReport {
	if member.state != HealthFailed || member.report != nil {
		return nil
	}
	observation := s.nodes[member.Node]
	for _, spare := range s.listSpareDrives(member.Node) {
		if spare.Path == observation.findDrivePath(s.Map, s.Map.GetDrive(member.Drive)) {
			return &spare
		}
	}
	return nil
}

func (s *clusterSnapshot) isFormerDrive(report *driveReport) bool {
	return slices.ContainsFunc(s.Map.FormerDrives, func(former clustermap.FormerDrive) bool {
		return former.UUID == report.UUID
	})
}

// adoptEmptyDrives leaves a set alone that has not shown a quorum since the swap, or has too few complete drives to
// rebuild one. Its drives are more likely unmounted than lost. A former member that returns brings its shards with it.
func (s *clusterSnapshot) adoptEmptyDrives(next *clustermap.Map) (names []string) {
	for _, set := range s.assessSets() {
		for _, member := range set.members {
			spare := s.findSwappedDrive(member)
			if spare == nil || !set.hasQuorum || set.check.summaryTime.Before(s.nodes[member.Node].changeTime) ||
				set.countCompleteDrives() < set.pool.DataShards && !s.isFormerDrive(spare) {
				continue
			}
			// A drive that was once another member is refused, and stays a spare.
			if next.ReplaceDrive(member.Drive, member.Node, spare.DriveSpec) == nil {
				names = append(names, formatDriveName(next, member.Node, spare.Path))
			}
		}
	}
	return names
}

// moveControlVotes takes votes off draining pools, failed drives, crowded racks and nodes that stay down.
func (s *clusterSnapshot) moveControlVotes(next *clustermap.Map) (names []string) {
	// A leader change would delay a handoff that is advancing, and with it client writes.
	if slices.ContainsFunc(s.Handoffs, func(h handoff) bool {
		return !s.sets[h.ID.Source].isDown() && !s.sets[h.ID.Target].isDown()
	}) {
		return nil
	}
	isVoting := func(member clustermap.Member) bool {
		return slices.Contains(s.Map.ControlVoters, member) && slices.Contains(s.controlVoters, member.Node)
	}
	next.ControlVoters = next.ChooseControlVoters(func(member clustermap.Member) bool {
		observation := s.nodes[member.Node]
		switch report := observation.findDriveReport(s.Map.GetDrive(member.Drive)); {
		case observation.isDown():
			return isVoting(member) && s.now.Sub(observation.downSince) < voterDownTimeout
		case s.getNodeState(member.Node) != HealthUp: // not contacted yet
			return slices.Contains(s.Map.ControlVoters, member)
		case observation.report.IsVoterStopped && s.now.Sub(observation.voterStopTime) >= voterDownTimeout:
			return false
		default:
			return report != nil && !report.Failed
		}
	}, isVoting)
	if slices.Equal(next.ControlVoters, s.Map.ControlVoters) {
		return nil
	}
	for _, voter := range next.ControlVoters {
		names = append(names, next.GetNode(voter.Node).Name)
	}
	return names
}

// moveCatalogVotes keeps a set able to survive a restart. A restarted voter needs a quorum of
// others, so with m voters gone for good, one restart would stop the set until they return.
func (s *clusterSnapshot) moveCatalogVotes(next *clustermap.Map) (names []string) {
	for _, set := range s.assessSets() {
		if !set.hasQuorum {
			continue // it could not change its membership
		}
		timeout := catalogVoterDownTimeout
		if 2*set.countMembers(func(member memberHealth) bool {
			return member.isVoter && (!member.isWorking() || !s.nodes[member.Node].replicaStopTimes[set.id].IsZero())
		}) > set.pool.ParityShards {
			timeout = voterDownTimeout
		}
		presences := map[clustermap.Member]clustermap.Presence{}
		for _, member := range set.members {
			presences[member.Member] = s.getPresence(set.id, member, timeout)
		}
		if next.MoveCatalogVotes(set.id, func(member clustermap.Member) clustermap.Presence {
			return presences[member]
		}) {
			names = append(names, fmt.Sprintf("set %d", set.id))
		}
	}
	return names
}

func (s *clusterSnapshot) getPresence(
	set clustermap.SetID, member memberHealth, timeout time.Duration,
) clustermap.Presence {
	observation := s.nodes[member.Node]
	stopTime, isStopped := observation.replicaStopTimes[set]
	switch {
	case isStopped && s.now.Sub(stopTime) >= timeout:
		return clustermap.Gone
	case member.isWorking() && member.replica != nil && !isStopped &&
		(member.isVoter || !observation.hasFault(fault.KindCatalogFull, set)):
		return clustermap.Present
	case observation.isDown() && s.now.Sub(observation.downSince) >= timeout,
		member.state == HealthFailed && s.now.Sub(observation.changeTime) >= timeout:
		return clustermap.Gone
	}
	return clustermap.Absent
}

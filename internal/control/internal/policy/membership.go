package policy

import (
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/fault"
)

// MembershipDecision changes next, a copy of the snapshot's map, as the observations require.
// It returns the names of what it has changed, or nothing if next must be discarded.
type MembershipDecision struct {
	Kind   controlstate.OperationKind
	Decide func(s *clusterhealth.Snapshot, next *clustermap.Map) (subjects []string)
}

// ListMembershipDecisions returns the decisions that the leader evaluates periodically, in order.
func ListMembershipDecisions() []MembershipDecision {
	return []MembershipDecision{
		{controlstate.KindAddressChange, updateNodeLocations},
		{controlstate.KindAddressChange, updateDrivePaths},
		{controlstate.KindDriveReplace, adoptEmptyDrives},
		{controlstate.KindVoterChange, MoveControlVotes},
		{controlstate.KindCatalogVoterChange, moveCatalogVotes},
	}
}

// GetNodeLocation returns the location that the map has for node.
func GetNodeLocation(node *clustermap.Node) clusterhealth.NodeLocation {
	return clusterhealth.NodeLocation{Address: node.Address, Endpoint: node.Endpoint, Rack: node.Rack}
}

func updateNodeLocations(s *clusterhealth.Snapshot, next *clustermap.Map) (names []string) {
	for index := range next.Nodes {
		node := &next.Nodes[index]
		if location := s.Nodes[node.ID].Location; location.Address != "" && location != GetNodeLocation(node) {
			node.Address, node.Endpoint, node.Rack = location.Address, location.Endpoint, location.Rack
			names = append(names, node.Name)
		}
	}
	return names
}

// updateDrivePaths records where the drives are mounted. Once a drive has gone missing, only the map can tell.
func updateDrivePaths(s *clusterhealth.Snapshot, next *clustermap.Map) (names []string) {
	for index := range next.Drives {
		drive := &next.Drives[index]
		if path := s.FindDrivePath(drive); path != drive.Path && s.Map.IsMember(drive.Node) {
			drive.Path = path
			names = append(names, formatDriveName(next, drive.Node, path))
		}
	}
	return names
}

// adoptEmptyDrives leaves a set alone that has not shown a quorum since the swap, or has too few complete drives to
// rebuild one. Its drives are more likely unmounted than lost. A former member that returns brings its shards with it.
func adoptEmptyDrives(s *clusterhealth.Snapshot, next *clustermap.Map) (names []string) {
	for _, set := range s.AssessSets() {
		for _, member := range set.Members {
			spare := s.FindSwappedDrive(member)
			if spare == nil || !set.IsUnformed && (!set.HasQuorum || set.Check.SummaryTime.Before(s.Nodes[member.Node].ChangeTime) ||
				set.CountCompleteDrives() < set.Pool.DataShards && !s.IsFormerDrive(spare)) {
				continue
			}
			// A drive that was once another member is refused, and stays a spare.
			if next.ReplaceDrive(member.Drive, member.Node, spare.DriveSpec) == nil {
				names = append(names, formatDriveName(next, member.Node, spare.Path))
			}
		}
	}
	if len(names) > 0 {
		markFounders(s, next)
	}
	return names
}

// markFounders lets the replacements in a set that has not formed create its catalog.
func markFounders(s *clusterhealth.Snapshot, next *clustermap.Map) {
	for _, set := range s.AssessSets() {
		if set.IsUnformed {
			for _, member := range next.GetSet(set.ID).Members {
				next.GetDrive(member.Drive).Founder = true
			}
		}
	}
}

// MoveControlVotes spreads the votes over racks and pools. It takes them off a pool whose walks
// have finished, off failed drives, and off nodes that stay down or without a link to the leader.
// A leaving pool keeps a vote, also once it is retired, while no other node can take it.
func MoveControlVotes(s *clusterhealth.Snapshot, next *clustermap.Map) (names []string) {
	// A leader change would delay a handoff that is advancing, and with it client writes.
	if slices.ContainsFunc(s.Handoffs, func(h controlstate.Handoff) bool {
		return !s.Sets[h.ID.Source].IsDown() && !s.Sets[h.ID.Target].IsDown()
	}) {
		return nil
	}
	isVoting := func(member clustermap.Member) bool {
		return slices.Contains(s.Map.ControlVoters, member) && slices.Contains(s.ControlVoters, member.Node)
	}
	step, _ := ChooseRunStep(s)
	var leader clustermap.NodeID
	if node := s.Map.GetNodeByName(s.LeaderName); node != nil {
		leader = node.ID
	}
	chosen := next.ChooseControlVoters(func(member clustermap.Member) bool {
		observation := s.Nodes[member.Node]
		switch report := observation.FindDriveReport(s.Map.GetDrive(member.Drive)); {
		case step == RunStepProveEmpty && slices.Contains(s.Map.Run.ListPools(), s.Map.GetNode(member.Node).Pool):
			return false
		case observation.IsDown():
			return isVoting(member) && s.Now.Sub(observation.DownSince) < VoterDownTimeout
		case observation.IsRelayed() && (!isVoting(member) || s.Now.Sub(observation.RelayedSince) >= VoterDownTimeout):
			return false
		case s.GetNodeState(member.Node) != clusterhealth.HealthUp: // not contacted yet
			return slices.Contains(s.Map.ControlVoters, member)
		case hasHungControlReplica(s, member.Node):
			return false
		case observation.Report.IsVoterStopped && s.Now.Sub(observation.VoterStopTime) >= VoterDownTimeout:
			return false
		default:
			return report != nil && !report.Failed
		}
	}, isVoting, leader)
	next.ControlVoters = next.FillControlVacancies(chosen, func(member clustermap.Member) bool {
		observation := s.Nodes[member.Node]
		report := observation.FindDriveReport(s.Map.GetDrive(member.Drive))
		if observation.IsDown() {
			return isVoting(member) && s.Now.Sub(observation.DownSince) < VoterDownTimeout
		}
		return isVoting(member) && (report == nil || !report.Failed)
	})
	if slices.Equal(next.ControlVoters, s.Map.ControlVoters) {
		return nil
	}
	for _, voter := range next.ControlVoters {
		names = append(names, next.GetNode(voter.Node).Name)
	}
	return names
}

// hasHungControlReplica reports whether the control replica of node runs on a hung drive.
// It cannot stop, so no other drive of node can take its vote.
func hasHungControlReplica(s *clusterhealth.Snapshot, node clustermap.NodeID) bool {
	observation := s.Nodes[node]
	index := slices.IndexFunc(s.Map.ControlVoters, func(voter clustermap.Member) bool { return voter.Node == node })
	if index < 0 || observation.Report.IsVoterStopped {
		return false
	}
	report := observation.FindDriveReport(s.Map.GetDrive(s.Map.ControlVoters[index].Drive))
	return report != nil && report.Failed && slices.ContainsFunc(observation.Report.Faults, func(found fault.Report) bool {
		return found.Kind == fault.DriveHung && found.Subject == report.Path
	})
}

// moveCatalogVotes keeps a set able to survive a restart. A restarted voter needs a quorum of
// others, so with m voters gone for good, one restart would stop the set until they return.
func moveCatalogVotes(s *clusterhealth.Snapshot, next *clustermap.Map) (names []string) {
	for _, set := range s.AssessSets() {
		if !set.HasQuorum {
			continue // it could not change its membership
		}
		// A restore or an override starts with one voter, and the set refuses writes until it has 2m.
		isShortOfVoters := set.CountMembers(func(member clusterhealth.MemberHealth) bool { return member.IsVoter }) < 2*set.Pool.ParityShards
		timeout := catalogVoterDownTimeout
		if 2*set.CountMembers(func(member clusterhealth.MemberHealth) bool {
			return member.IsVoter && (!member.IsWorking() || !s.Nodes[member.Node].ReplicaStopTimes[set.ID].IsZero())
		}) > set.Pool.ParityShards || isShortOfVoters {
			timeout = VoterDownTimeout
		}
		presences := map[clustermap.Member]clustermap.Presence{}
		for _, member := range set.Members {
			presences[member.Member] = getPresence(s, set.ID, member, timeout)
		}
		if next.MoveCatalogVotes(set.ID, func(member clustermap.Member) clustermap.Presence {
			return presences[member]
		}) {
			names = append(names, fmt.Sprintf("set %d", set.ID))
		}
	}
	return names
}

func getPresence(s *clusterhealth.Snapshot,
	set clustermap.SetID, member clusterhealth.MemberHealth, timeout time.Duration,
) clustermap.Presence {
	observation := s.Nodes[member.Node]
	stopTime, isStopped := observation.ReplicaStopTimes[set]
	switch {
	case isStopped && s.Now.Sub(stopTime) >= timeout:
		return clustermap.Gone
	case member.IsWorking() && member.Replica != nil && !isStopped &&
		(member.IsVoter || !observation.HasFault(fault.KindCatalogFull, set)):
		return clustermap.Present
	case observation.IsDown() && s.Now.Sub(observation.DownSince) >= timeout,
		member.State == clusterhealth.HealthFailed && s.Now.Sub(observation.ChangeTime) >= timeout:
		return clustermap.Gone
	}
	return clustermap.Absent
}

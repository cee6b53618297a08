package clusterhealth

import (
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// DescribeCluster returns the status without the waiting servers.
func (s *Snapshot) DescribeCluster() ClusterStatus {
	sets := s.AssessSets()
	status := ClusterStatus{ClusterID: s.Map.ClusterID, Epoch: s.Map.Epoch, ControlLeader: s.LeaderName, Run: s.Run,
		BucketCount: settings.Buckets.Count(s.Settings), Throttle: s.Settings.GetMigration().Throttle.String(), FormatVersion: s.GetFormatVersion(),
		Paused: s.Settings.GetMigration().IsPaused, Window: s.Settings.GetMigration().Window.String(),
		AgeSeconds: math.Floor(s.PollAge.Seconds()), ControlFailuresTolerated: s.countToleratedControlFailures(),
		Nodes: s.DescribeNodes(), Drives: s.describeDrives(sets), Pools: s.describePools(sets)}
	for _, set := range sets {
		status.Sets = append(status.Sets, s.describeSet(set))
	}
	status.Health, status.Problems, status.ProblemDetails = Healthy, []string{}, s.listProblems(sets)
	for _, problem := range status.ProblemDetails {
		if problem.Severity != SeverityAdvice {
			status.Health, status.Problems = Degraded, append(status.Problems, problem.String())
		}
	}
	if slices.ContainsFunc(sets, func(set *SetHealth) bool { return set.getState() == Unavailable }) {
		status.Health = Unavailable
	}
	return status
}

// newAge rounds up, so that only a current figure has the age zero.
func newAge(age time.Duration) Age { return Age{new(max(1, math.Ceil(age.Seconds())))} }

func newCurrentAge() Age { return Age{new(0.0)} }

func (a Age) getOlder(other Age) Age {
	if a.AgeSeconds == nil || other.AgeSeconds != nil && *a.AgeSeconds >= *other.AgeSeconds {
		return a
	}
	return other
}

func (s *Snapshot) getStatisticsAge(set *SetHealth) Age {
	switch {
	case set.Statistics.Time.IsZero():
		return Age{}
	case set.HasQuorum:
		return newCurrentAge()
	}
	return newAge(s.WallTime.Sub(set.Statistics.Time))
}

// isControlVoterWorking reports whether the replica of a Raft voter runs and keeps up. That its node answers proves neither.
func (s *Snapshot) isControlVoterWorking(id clustermap.NodeID) bool {
	return s.Map.GetNode(id) != nil && s.GetNodeState(id) == HealthUp && !s.Nodes[id].Report.IsVoterStopped &&
		!slices.Contains(s.LaggingControlVoters, id)
}

func (s *Snapshot) countToleratedControlFailures() int {
	upCount := 0
	for _, id := range s.ControlVoters {
		if s.isControlVoterWorking(id) && !s.Nodes[id].IsRelayed() {
			upCount++
		}
	}
	return max(0, upCount-len(s.ControlVoters)/2-1)
}

// DescribeNodes returns the status of every node of the map.
func (s *Snapshot) DescribeNodes() []NodeStatus {
	nodes, voters := make([]NodeStatus, len(s.Map.Nodes)), ListVoterNodes(s.Map)
	for index, node := range s.Map.Nodes {
		observation := s.Nodes[node.ID]
		status := NodeStatus{ID: node.ID, Name: node.Name, Pool: s.Map.GetPool(node.Pool).Name,
			State:   s.GetNodeState(node.ID),
			Address: node.Address, Endpoint: node.Endpoint, Rack: node.Rack, Epoch: observation.Report.StateVersion.MapEpoch,
			ControlVoter: slices.Contains(voters, node.ID), Build: observation.Report.Build, IsRelayed: observation.IsRelayed()}
		status.IsControlVoteMoving = status.ControlVoter != slices.Contains(s.ControlVoters, node.ID)
		switch {
		case status.State == HealthUp:
			status.Problem, status.Faults = observation.Report.Problem, observation.Report.Faults
		case status.State == HealthDown && observation.Err != nil:
			status.Problem, status.Faults = observation.Err.Error(), s.ListPoolReads(node.ID)
		case status.State == HealthDown:
			status.Problem, status.Faults = "no reply", s.ListPoolReads(node.ID)
		case status.State == HealthRetired:
			status.Faults = s.ListPoolReads(node.ID)
		}
		nodes[index] = status
	}
	return nodes
}

func (s *Snapshot) describeDrives(sets []*SetHealth) []DriveStatus {
	states, drivesByNode := map[clustermap.DriveID]Health{}, map[clustermap.NodeID][]clustermap.Drive{}
	isAdopted := map[string]bool{} // by UUID
	isUnconfirmed := map[clustermap.DriveID]bool{}
	for _, set := range sets {
		for _, member := range set.Members {
			states[member.Drive], isUnconfirmed[member.Drive] = member.State, member.State == HealthUp && member.IsUnconfirmed()
			if adopted := s.findAdoptedDrive(set, member); adopted != nil {
				states[member.Drive], isAdopted[adopted.UUID] = HealthRecovering, true
			}
		}
	}
	for _, drive := range s.Map.Drives {
		drivesByNode[drive.Node] = append(drivesByNode[drive.Node], drive)
	}
	var statuses []DriveStatus
	for _, node := range s.Map.Nodes {
		observation, drives, nodeState := s.Nodes[node.ID], drivesByNode[node.ID], s.GetNodeState(node.ID)
		pool, age := s.Map.GetPool(node.Pool).Name, newCurrentAge()
		if nodeState != HealthUp {
			age = newAge(s.Now.Sub(observation.reportTime))
		}
		for _, drive := range drives {
			status := DriveStatus{ID: drive.ID, Node: node.Name, Path: observation.findDrivePath(s.Map, &drive),
				Pool: pool,
				Set:  drive.Set, State: nodeState, TotalBytes: drive.TotalBytes}
			if state, isLive := states[drive.ID]; isLive {
				status.State, status.IsUnconfirmed = state, isUnconfirmed[drive.ID]
			}
			if report := observation.FindDriveReport(&drive); report.HasSizes() {
				status.TotalBytes, status.AvailableBytes, status.Age = report.TotalBytes, report.AvailableBytes, age
			}
			statuses = append(statuses, status)
		}
		for _, report := range observation.Report.Drives {
			isAssigned := slices.ContainsFunc(drives, func(drive clustermap.Drive) bool {
				return drive.UUID == report.UUID
			})
			if nodeState == HealthUp && report.HasSizes() && !isAssigned && !isAdopted[report.UUID] {
				statuses = append(statuses, DriveStatus{Node: node.Name, Path: report.Path, Pool: pool,
					State:      HealthSpare,
					TotalBytes: report.TotalBytes, AvailableBytes: report.AvailableBytes, Age: age})
			}
		}
	}
	return statuses
}

func (s *Snapshot) describePools(sets []*SetHealth) []PoolStatus {
	statuses, pools := make([]PoolStatus, len(s.Map.Pools)), map[clustermap.PoolID]*PoolStatus{}
	for index, pool := range s.Map.Pools {
		statuses[index] = PoolStatus{Name: pool.Name, State: pool.State, DataShards: pool.DataShards,
			ParityShards: pool.ParityShards, SetCount: len(s.Map.ListPoolSets(pool.ID)), Age: newCurrentAge()}
		statuses[index].IsAbandoned = pool.IsAbandoned
		pools[pool.ID] = &statuses[index]
	}
	for _, node := range s.Map.Nodes {
		if !node.Evicted {
			pools[node.Pool].NodeCount++
		}
		if s.GetNodeState(node.ID) == HealthUp {
			pools[node.Pool].NodesUp++
		}
	}
	for _, assignment := range s.Map.Assignments {
		pools[s.Map.GetSet(assignment.Owner).Pool].SlotCount += assignment.Slots.Len()
	}
	for _, set := range sets {
		pool := pools[set.Pool.ID]
		pool.VersionCount += set.Statistics.Stored.Versions
		pool.VersionsToMove += set.Statistics.Sealed.Versions
		pool.UsedBytes += set.Statistics.Stored.GetStoredBytes()
		pool.CapacityBytes += set.space.CapacityBytes
		pool.AvailableBytes += set.Statistics.AvailableBytes
		pool.Age = pool.getOlder(s.getStatisticsAge(set))
	}
	return statuses
}

func (s *Snapshot) describeSet(set *SetHealth) SetStatus {
	status := SetStatus{ID: set.ID, Pool: set.Pool.Name, State: set.getState(), DriveCount: len(set.Members),
		DrivesUp: set.countDrivesUp(), VersionCount: set.Statistics.Stored.Versions, NearlyFull: set.space.IsNearlyFull(),
		FailuresTolerated: set.countToleratedFailures(), VoterCount: set.voterCount,
		VotersUp: set.CountMembers(MemberHealth.IsVoting), Age: s.getStatisticsAge(set)}
	if set.summary != nil && set.summary.Archive != nil {
		if status.HasArchive, status.RecoveryPoint = true, set.summary.Archive.RecoveryPoint; !status.RecoveryPoint.IsZero() {
			status.RecoveryPointAgeSeconds = new(int64(max(s.WallTime.Sub(status.RecoveryPoint), 0).Seconds()))
		}
	}
	if leader := s.Map.GetNode(set.leader); leader != nil {
		status.Leader = leader.Name
	}
	return status
}

package control

import (
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// describeCluster returns the status without the waiting servers.
func (s *clusterSnapshot) describeCluster() ClusterStatus {
	sets := s.assessSets()
	status := ClusterStatus{ClusterID: s.Map.ClusterID, Epoch: s.Map.Epoch, ControlLeader: s.leaderName, Run: s.run,
		BucketCount: len(s.Settings.Buckets), Throttle: s.Settings.Throttle.String(), FormatVersion: s.getFormatVersion(),
		Paused: s.Settings.Paused, Window: s.Settings.Window.String(),
		AgeSeconds: math.Floor(s.pollAge.Seconds()), ControlFailuresTolerated: s.countToleratedControlFailures(),
		Nodes: s.describeNodes(), Drives: s.describeDrives(sets), Pools: s.describePools(sets)}
	for _, set := range sets {
		status.Sets = append(status.Sets, s.describeSet(set))
	}
	status.Health, status.Problems, status.ProblemDetails = Healthy, []string{}, s.listProblems(sets)
	for _, problem := range status.ProblemDetails {
		if problem.Severity != SeverityAdvice {
			status.Health, status.Problems = Degraded, append(status.Problems, problem.String())
		}
	}
	if slices.ContainsFunc(sets, func(set *setHealth) bool { return set.getState() == Unavailable }) {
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

func (s *clusterSnapshot) getFigureAge(set *setHealth) Age {
	switch {
	case set.figures.Time.IsZero():
		return Age{}
	case set.hasQuorum:
		return newCurrentAge()
	}
	return newAge(s.wallTime.Sub(set.figures.Time))
}

func (s *clusterSnapshot) countToleratedControlFailures() int {
	upCount := 0
	for _, id := range s.controlVoters {
		if s.Map.GetNode(id) != nil && s.getNodeState(id) == HealthUp {
			upCount++
		}
	}
	return max(0, upCount-len(s.controlVoters)/2-1)
}

func (s *clusterSnapshot) describeNodes() []NodeStatus {
	nodes, voters := make([]NodeStatus, len(s.Map.Nodes)), listVoterNodes(s.Map)
	for index, node := range s.Map.Nodes {
		observation := s.nodes[node.ID]
		status := NodeStatus{ID: node.ID, Name: node.Name, Pool: s.Map.GetPool(node.Pool).Name,
			State:   s.getNodeState(node.ID),
			Address: node.Address, Endpoint: node.Endpoint, Rack: node.Rack, Epoch: observation.report.Stamp.MapEpoch,
			ControlVoter: slices.Contains(voters, node.ID), Build: observation.report.Build}
		switch {
		case status.State == HealthUp:
			status.Problem, status.Faults = observation.report.Problem, observation.report.Faults
		case status.State == HealthDown && observation.err != nil:
			status.Problem = observation.err.Error()
		case status.State == HealthDown:
			status.Problem = "no reply"
		}
		nodes[index] = status
	}
	return nodes
}

func (s *clusterSnapshot) describeDrives(sets []*setHealth) []DriveStatus {
	states, drivesByNode := map[clustermap.DriveID]Health{}, map[clustermap.NodeID][]clustermap.Drive{}
	isAdopted := map[string]bool{} // by UUID
	isUnconfirmed := map[clustermap.DriveID]bool{}
	for _, set := range sets {
		for _, member := range set.members {
			states[member.Drive], isUnconfirmed[member.Drive] = member.state, member.state == HealthUp && member.isUnconfirmed()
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
		observation, drives, nodeState := s.nodes[node.ID], drivesByNode[node.ID], s.getNodeState(node.ID)
		pool, age := s.Map.GetPool(node.Pool).Name, newCurrentAge()
		if nodeState != HealthUp {
			age = newAge(s.now.Sub(observation.reportTime))
		}
		for _, drive := range drives {
			status := DriveStatus{ID: drive.ID, Node: node.Name, Path: observation.findDrivePath(s.Map, &drive),
				Pool: pool,
				Set:  drive.Set, State: nodeState, TotalBytes: drive.TotalBytes}
			if state, isLive := states[drive.ID]; isLive {
				status.State, status.IsUnconfirmed = state, isUnconfirmed[drive.ID]
			}
			if report := observation.findDriveReport(&drive); report.hasSizes() {
				status.TotalBytes, status.AvailableBytes, status.Age = report.TotalBytes, report.AvailableBytes, age
			}
			statuses = append(statuses, status)
		}
		for _, report := range observation.report.Drives {
			isAssigned := slices.ContainsFunc(drives, func(drive clustermap.Drive) bool {
				return drive.UUID == report.UUID
			})
			if nodeState == HealthUp && report.hasSizes() && !isAssigned && !isAdopted[report.UUID] {
				statuses = append(statuses, DriveStatus{Node: node.Name, Path: report.Path, Pool: pool,
					State:      HealthSpare,
					TotalBytes: report.TotalBytes, AvailableBytes: report.AvailableBytes, Age: age})
			}
		}
	}
	return statuses
}

func (s *clusterSnapshot) describePools(sets []*setHealth) []PoolStatus {
	statuses, pools := make([]PoolStatus, len(s.Map.Pools)), map[clustermap.PoolID]*PoolStatus{}
	for index, pool := range s.Map.Pools {
		statuses[index] = PoolStatus{Name: pool.Name, State: pool.State, DataShards: pool.DataShards,
			ParityShards: pool.ParityShards, SetCount: len(s.Map.ListPoolSets(pool.ID)), Age: newCurrentAge()}
		pools[pool.ID] = &statuses[index]
	}
	for _, node := range s.Map.Nodes {
		if !node.Evicted {
			pools[node.Pool].NodeCount++
		}
		if s.getNodeState(node.ID) == HealthUp {
			pools[node.Pool].NodesUp++
		}
	}
	for _, assignment := range s.Map.Assignments {
		pools[s.Map.GetSet(assignment.Owner).Pool].SlotCount += assignment.Slots.Len()
	}
	for _, set := range sets {
		pool := pools[set.pool.ID]
		pool.VersionCount += set.figures.Stored.Versions
		pool.VersionsToMove += set.figures.Sealed.Versions
		pool.UsedBytes += set.figures.Stored.GetStoredBytes()
		pool.CapacityBytes += set.space.CapacityBytes
		pool.AvailableBytes += set.figures.AvailableBytes
		pool.Age = pool.getOlder(s.getFigureAge(set))
	}
	return statuses
}

func (s *clusterSnapshot) describeSet(set *setHealth) SetStatus {
	status := SetStatus{ID: set.id, Pool: set.pool.Name, State: set.getState(), DriveCount: len(set.members),
		DrivesUp: set.countDrivesUp(), VersionCount: set.figures.Stored.Versions, NearlyFull: set.space.IsNearlyFull(),
		FailuresTolerated: set.countToleratedFailures(), VoterCount: set.voterCount,
		VotersUp: set.countMembers(memberHealth.isVoting), Age: s.getFigureAge(set)}
	if leader := s.Map.GetNode(set.leader); leader != nil {
		status.Leader = leader.Name
	}
	return status
}

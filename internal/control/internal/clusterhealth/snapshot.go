package clusterhealth

import (
	"cmp"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/replica"
)

// Snapshot is everything that the leader knows at one instant. Its methods perform no I/O.
type Snapshot struct {
	*controlstate.State
	Now           time.Time // the monotonic clock of the observations
	WallTime      time.Time // the clock of logged times
	LeaderName    string
	ControlVoters []clustermap.NodeID // the Raft membership, which follows the map's
	// LaggingControlVoters is the control group's replica.Status.LaggingVoters.
	LaggingControlVoters []clustermap.NodeID
	Evidence             Evidence                // only for a command that gives up nodes or drives
	Run                  *controlstate.RunStatus // only for DescribeCluster
	PollNumber           uint64
	PollAge              time.Duration
	Nodes                map[clustermap.NodeID]NodeObservation
	Sets                 map[clustermap.SetID]SetObservation
	Checks               map[clustermap.SetID]SetCheck
}

// MemberHealth is the assessment of one drive of a set.
type MemberHealth struct {
	clustermap.Member
	State        Health
	report       *DriveReport   // the last one, or nil
	Replica      *ReplicaReport // nil unless the node is up and runs the replica
	IsVoter      bool
	HasAllShards bool
	isInherited  bool // HasAllShards is from the set's previous leader
	isLagging    bool // as in replica.Status.LaggingVoters
	// isUnreliable means that the node is shutting down, or that the drive's vote in the control group does not count.
	isUnreliable bool
}

func (m MemberHealth) isCatchingUp() bool {
	return m.State == HealthRecovering || m.State == HealthUnknown
}

// IsUnconfirmed reports whether a command must wait before it relies on the drive. A drive is shown
// as up while a new leader checks it again, while it takes over a vote, and while its node shuts down.
func (m MemberHealth) IsUnconfirmed() bool {
	return m.isCatchingUp() || m.State == HealthUp && (m.isInherited || m.report.Recovering || m.isUnreliable)
}

// IsWorking reports whether the drive is in service, even if it still lacks shards or its vote.
func (m MemberHealth) IsWorking() bool { return m.State == HealthUp || m.isCatchingUp() }

// IsVoting reports whether the member counts towards its set's quorum now.
func (m MemberHealth) IsVoting() bool {
	return m.IsVoter && m.IsWorking() && !m.isLagging && m.Replica != nil &&
		(m.Replica.Role == replica.RoleFollower || m.Replica.Role == replica.RoleLeader)
}

// hasEmptyCatalog reports whether the replica runs and holds none of its group's state.
func (m MemberHealth) hasEmptyCatalog() bool {
	return m.Replica != nil && IsReplicaEmpty(m.Replica.Status)
}

// SetHealth is the assessment of one set.
type SetHealth struct {
	ID        clustermap.SetID
	Pool      *clustermap.Pool
	Members   []MemberHealth
	Check     SetCheck
	HasQuorum bool
	// IsUnformed means that the catalog has never committed an entry, so that the set holds nothing.
	IsUnformed bool
	leader     clustermap.NodeID // zero without a quorum
	space      clustermap.SetSpace
	summary    *clustermap.SetSummary     // the newest, or nil
	Statistics controlstate.SetStatistics // Time is zero if they are unknown
	voterCount int
}

// CountMembers counts the members that match.
func (s *SetHealth) CountMembers(matches func(MemberHealth) bool) (count int) {
	for _, member := range s.Members {
		if matches(member) {
			count++
		}
	}
	return count
}

func (s *SetHealth) countDrivesUp() int {
	return s.CountMembers(func(member MemberHealth) bool { return member.State == HealthUp })
}

func (s *SetHealth) getQuorum() int { return s.voterCount/2 + 1 }

func (s *SetHealth) hasWorkingDataShards() bool {
	return s.CountMembers(MemberHealth.IsWorking) >= s.Pool.DataShards
}

// CountCompleteDrives counts the members that are known to hold all their shards.
func (s *SetHealth) CountCompleteDrives() int {
	return s.CountMembers(func(member MemberHealth) bool { return member.HasAllShards })
}

func (s *SetHealth) getState() Health {
	switch {
	case !s.HasQuorum || !s.hasWorkingDataShards():
		return Unavailable
	case s.countDrivesUp() < len(s.Members) || s.Check.ShardErr != nil:
		return Degraded
	}
	return Healthy
}

// countToleratedFailures assumes the worst: that each failure takes a complete drive that also votes.
func (s *SetHealth) countToleratedFailures() int {
	if s.getState() == Unavailable {
		return 0
	}
	return max(0, min(s.CountCompleteDrives()-s.Pool.DataShards, s.CountMembers(MemberHealth.IsVoting)-s.getQuorum()))
}

// GetNodeState counts a node as up only if it has answered the poll of the snapshot.
func (s *Snapshot) GetNodeState(id clustermap.NodeID) Health {
	node := s.Map.GetNode(id)
	observation, exists := s.Nodes[id]
	switch {
	case node.Evicted:
		return HealthEvicted
	case s.Map.GetPool(node.Pool).State == clustermap.PoolRetired:
		return HealthRetired
	case !exists || observation.Err != nil || observation.PollNumber < s.PollNumber:
		return HealthDown
	}
	return HealthUp
}

func (s *Snapshot) collectDriveSpace() map[clustermap.DriveID]clustermap.DriveSpace {
	return CollectDriveSpace(s.Map, s.Nodes)
}

// GetHighestPosition returns the highest position that set is known to have committed.
func (s *Snapshot) GetHighestPosition(set *SetHealth) uint64 {
	position := s.WitnessedPositions[set.ID]
	if set.summary != nil {
		position = max(position, set.summary.Position)
	}
	return position
}

// AssessSets returns the assessment of every live set, in the order of their IDs.
func (s *Snapshot) AssessSets() []*SetHealth {
	space := s.Map.ComputeSetSpace(s.collectDriveSpace())
	var sets []*SetHealth
	for _, id := range s.Map.ListLiveSets() {
		set := &SetHealth{ID: id, Pool: s.Map.GetSetPool(id), Check: s.Checks[id], space: space[id]}
		for index, member := range s.Map.GetSet(id).Members {
			set.Members = append(set.Members, s.assessMember(set, index, member))
		}
		s.assessQuorum(set)
		s.assessStatistics(set)
		set.IsUnformed = s.isUnformed(set)
		sets = append(sets, set)
	}
	return sets
}

func (s *Snapshot) assessMember(set *SetHealth, index int, member clustermap.Member) MemberHealth {
	observation, check := s.Nodes[member.Node], set.Check
	health := MemberHealth{Member: member, State: s.GetNodeState(member.Node),
		report: observation.FindDriveReport(s.Map.GetDrive(member.Drive))}
	if health.State != HealthUp {
		return health
	}
	if health.report == nil || health.report.Failed {
		health.State = HealthFailed
		return health
	}
	health.Replica = observation.findReplicaReport(set.ID)
	health.isUnreliable = observation.Report.IsStopping ||
		slices.Contains(s.Map.ControlVoters, member) && slices.Contains(s.LaggingControlVoters, member.Node)
	shards := check.getShardState(index, member)
	_, health.isInherited = check.inherited[index]
	isChecked := !shards.time.IsZero() && !shards.time.Before(observation.ChangeTime) &&
		(!health.isInherited || s.Now.Sub(shards.time) < inheritedCheckLifetime+GetIdleSetPollInterval(s.Map))
	health.HasAllShards = isChecked && shards.isComplete
	switch {
	case health.report.Recovering && !health.report.IsTakingVote || isChecked && !health.HasAllShards:
		health.State = HealthRecovering
	case !isChecked:
		health.State = HealthUnknown
	}
	return health
}

// isUnformed requires an empty majority of the voters, and no trace of a catalog anywhere else.
func (s *Snapshot) isUnformed(set *SetHealth) bool {
	return !set.HasQuorum && set.Statistics.Time.IsZero() && s.WitnessedCommits[set.ID] == 0 &&
		set.CountMembers(func(member MemberHealth) bool { return member.IsVoter && member.hasEmptyCatalog() }) >= set.getQuorum() &&
		set.CountMembers(func(member MemberHealth) bool { return member.Replica != nil && !member.hasEmptyCatalog() }) == 0
}

// findAdoptedDrive returns the empty drive that is about to replace member by itself, or nil.
func (s *Snapshot) findAdoptedDrive(set *SetHealth, member MemberHealth) *DriveReport {
	swapped := s.FindSwappedDrive(member)
	if swapped == nil || !set.HasQuorum && !set.IsUnformed || !set.hasWorkingDataShards() && !s.IsFormerDrive(swapped) ||
		s.Map.Derive(s.Map.Epoch).ReplaceDrive(member.Drive, member.Node, swapped.DriveSpec) != nil {
		return nil
	}
	return swapped
}

// findLeaderReport returns the member that reports leading in the highest term, or nil.
func (s *SetHealth) findLeaderReport() (leader *MemberHealth) {
	for index, member := range s.Members {
		if member.Replica != nil && member.Replica.Summary != nil &&
			(leader == nil || member.Replica.Term > leader.Replica.Term) {
			leader = &s.Members[index]
		}
	}
	return leader
}

// assessQuorum trusts the nodes' reports unless the newest call to the set contradicts them.
// A call that succeeded proves a quorum only if no member has reported since it began.
func (s *Snapshot) assessQuorum(set *SetHealth) {
	voters, leader := ListMemberNodes(s.Map.GetVoters(set.ID)), set.findLeaderReport()
	if leader != nil {
		voters = leader.Replica.Voters
	}
	set.voterCount = len(voters)
	var reportTime time.Time
	for index := range set.Members {
		member := &set.Members[index]
		member.IsVoter = slices.Contains(voters, member.Node)
		member.isLagging = leader != nil && slices.Contains(leader.Replica.LaggingVoters, member.Node)
		if member.isLagging && member.State == HealthUp {
			member.State = HealthRecovering
		}
		if observation := s.Nodes[member.Node]; observation.StartTime.After(reportTime) {
			reportTime = observation.StartTime
		}
	}
	callErr := set.Check.QuorumErr
	if observation := s.Sets[set.ID]; observation.StartTime.After(set.Check.StartTime) {
		callErr = observation.Err
	}
	switch {
	case callErr == nil && leader != nil && set.CountMembers(MemberHealth.IsVoting) >= set.getQuorum():
		set.HasQuorum, set.leader = true, leader.Node
	case set.Check.QuorumErr == nil && !set.Check.SummaryTime.IsZero() && !set.Check.SummaryTime.Before(reportTime):
		set.HasQuorum, set.leader = true, set.Check.Summary.Leader
	}
}

// assessStatistics takes the newest summary, or else what an earlier leader logged.
func (s *Snapshot) assessStatistics(set *SetHealth) {
	type timedSummary struct {
		*clustermap.SetSummary
		time time.Time
	}
	observation := s.Sets[set.ID]
	candidates := []timedSummary{{&observation.Summary, observation.summaryTime},
		{&set.Check.Summary, set.Check.SummaryTime}}
	isMeasured := false
	for _, member := range set.Members {
		node := s.Nodes[member.Node]
		if report := node.findReplicaReport(set.ID); report != nil && report.Summary != nil {
			candidates = append(candidates, timedSummary{report.Summary, node.reportTime})
		}
		isMeasured = isMeasured || member.report.HasSizes()
	}
	// A deposed leader's summary is recent but behind. A forced recovery may lower the index for good.
	newest := slices.MaxFunc(candidates, func(a, b timedSummary) int {
		if a.time.Sub(b.time).Abs() > SetCallTimeout {
			return a.time.Compare(b.time)
		}
		return cmp.Or(cmp.Compare(a.AppliedIndex, b.AppliedIndex), a.time.Compare(b.time))
	})
	set.Statistics = s.SetStatistics[set.ID]
	if !newest.time.IsZero() {
		set.summary = newest.SetSummary
		set.Statistics.Stored, set.Statistics.Sealed = newest.Stored, newest.Sealed
		set.Statistics.Time = s.WallTime.Add(newest.time.Sub(s.Now))
	}
	if isMeasured {
		set.Statistics.AvailableBytes = set.space.AvailableBytes
	}
}

// NewSurvivalCheck returns a predicate for whether a drive works and holds all
// its shards. No drive of a set that does not answer qualifies, unless the set is unformed and has no shards.
// Nor does one of a relayed node, because consensus messages are not relayed.
func (s *Snapshot) NewSurvivalCheck() func(clustermap.Member) bool {
	survivors := map[clustermap.Member]bool{}
	for _, set := range s.AssessSets() {
		for _, member := range set.Members {
			survivors[member.Member] = member.State == HealthUp && !member.IsUnconfirmed() && set.Check.ShardErr == nil &&
				s.Evidence.Confirms(member.Member)
			if set.IsUnformed {
				survivors[member.Member] = member.IsWorking() &&
					(!slices.Contains(s.Map.ControlVoters, member.Member) || slices.Contains(s.ControlVoters, member.Node))
			}
		}
	}
	return func(member clustermap.Member) bool { return survivors[member] && !s.Nodes[member.Node].IsRelayed() }
}

// ListUnsettledSets returns the sets that the nodes' reports do not show to be healthy and unchanged.
func (s *Snapshot) ListUnsettledSets() (ids []clustermap.SetID) {
	for _, set := range s.AssessSets() {
		if set.getState() != Healthy || set.Check.shards.UnrecoverableExtentCount > 0 || len(set.Check.inherited) > 0 {
			ids = append(ids, set.ID)
		}
	}
	return ids
}

// ListMemberNodes returns the node of each member.
func ListMemberNodes(members []clustermap.Member) []clustermap.NodeID {
	nodes := make([]clustermap.NodeID, len(members))
	for index, member := range members {
		nodes[index] = member.Node
	}
	return nodes
}

// ListVoterNodes returns the nodes that m names as control voters.
func ListVoterNodes(m *clustermap.Map) []clustermap.NodeID { return ListMemberNodes(m.ControlVoters) }

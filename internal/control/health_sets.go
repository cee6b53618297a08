package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
)

// clusterSnapshot is everything that the leader knows at one instant. Its methods perform no I/O.
type clusterSnapshot struct {
	*state
	now           time.Time // the monotonic clock of the observations
	wallTime      time.Time // the clock of logged times
	leaderName    string
	controlVoters []clustermap.NodeID // the Raft membership, which follows the map's
	run           *RunStatus          // only for describeCluster
	pollNumber    uint64
	pollAge       time.Duration
	nodes         map[clustermap.NodeID]nodeObservation
	sets          map[clustermap.SetID]setObservation
	checks        map[clustermap.SetID]setCheck
}

// memberHealth is the verdict on one drive of a set.
type memberHealth struct {
	clustermap.Member
	state        Health
	report       *driveReport   // the last one, or nil
	replica      *replicaReport // nil unless the node is up and runs the replica
	isVoter      bool
	hasAllShards bool
	isInherited  bool // hasAllShards is from the set's previous leader
}

func (m memberHealth) isCatchingUp() bool {
	return m.state == HealthRecovering || m.state == HealthUnknown
}

// isUnconfirmed reports whether a command must wait before it relies on the drive. A drive is shown
// as up while a new leader checks it again, and while it takes over a vote.
func (m memberHealth) isUnconfirmed() bool {
	return m.isCatchingUp() || m.state == HealthUp && (m.isInherited || m.report.Recovering)
}

func (m memberHealth) isWorking() bool { return m.state == HealthUp || m.isCatchingUp() }

func (m memberHealth) isVoting() bool {
	return m.isVoter && m.isWorking() && m.replica != nil &&
		(m.replica.Role == replica.RoleFollower || m.replica.Role == replica.RoleLeader)
}

// hasEmptyCatalog reports whether the replica runs and holds none of its group's state.
func (m memberHealth) hasEmptyCatalog() bool {
	return m.replica != nil && isReplicaEmpty(m.replica.Status)
}

// setHealth is the verdict on one set.
type setHealth struct {
	id         clustermap.SetID
	pool       *clustermap.Pool
	members    []memberHealth
	check      setCheck
	hasQuorum  bool
	leader     clustermap.NodeID // zero without a quorum
	space      clustermap.SetSpace
	summary    *clustermap.SetSummary // the newest, or nil
	figures    setFigures             // Time is zero if they are unknown
	voterCount int
}

func (s *setHealth) countMembers(matches func(memberHealth) bool) (count int) {
	for _, member := range s.members {
		if matches(member) {
			count++
		}
	}
	return count
}

func (s *setHealth) countDrivesUp() int {
	return s.countMembers(func(member memberHealth) bool { return member.state == HealthUp })
}

func (s *setHealth) getQuorum() int { return s.voterCount/2 + 1 }

func (s *setHealth) hasWorkingDataShards() bool {
	return s.countMembers(memberHealth.isWorking) >= s.pool.DataShards
}

func (s *setHealth) countCompleteDrives() int {
	return s.countMembers(func(member memberHealth) bool { return member.hasAllShards })
}

func (s *setHealth) getState() Health {
	switch {
	case !s.hasQuorum || !s.hasWorkingDataShards():
		return Unavailable
	case s.countDrivesUp() < len(s.members) || s.check.shardErr != nil:
		return Degraded
	}
	return Healthy
}

// countToleratedFailures assumes the worst: that each failure takes a complete drive that also votes.
func (s *setHealth) countToleratedFailures() int {
	if s.getState() == Unavailable {
		return 0
	}
	return max(0, min(s.countCompleteDrives()-s.pool.DataShards, s.countMembers(memberHealth.isVoting)-s.getQuorum()))
}

func (s *clusterSnapshot) getNodeState(id clustermap.NodeID) Health {
	node := s.Map.GetNode(id)
	observation, exists := s.nodes[id]
	switch {
	case node.Evicted:
		return HealthEvicted
	case s.Map.GetPool(node.Pool).State == clustermap.PoolRetired:
		return HealthRetired
	case !exists || observation.err != nil || observation.pollNumber < s.pollNumber:
		return HealthDown
	}
	return HealthUp
}

func (s *clusterSnapshot) collectDriveSpace() map[clustermap.DriveID]clustermap.DriveSpace {
	return collectDriveSpace(s.Map, s.nodes)
}

// assessSets returns the verdict on every live set, in the order of their IDs.
func (s *clusterSnapshot) assessSets() []*setHealth {
	space := s.Map.ComputeSetSpace(s.collectDriveSpace())
	var sets []*setHealth
	for _, id := range s.Map.ListLiveSets() {
		set := &setHealth{id: id, pool: s.Map.GetSetPool(id), check: s.checks[id], space: space[id]}
		for index, member := range s.Map.GetSet(id).Members {
			set.members = append(set.members, s.assessMember(set, index, member))
		}
		s.assessQuorum(set)
		s.assessFigures(set)
		sets = append(sets, set)
	}
	return sets
}

func (s *clusterSnapshot) assessMember(set *setHealth, index int, member clustermap.Member) memberHealth {
	observation, check := s.nodes[member.Node], set.check
	health := memberHealth{Member: member, state: s.getNodeState(member.Node),
		report: observation.findDriveReport(s.Map.GetDrive(member.Drive))}
	if health.state != HealthUp {
		return health
	}
	if health.report == nil || health.report.Failed {
		health.state = HealthFailed
		return health
	}
	health.replica = observation.findReplicaReport(set.id)
	shards := check.getShardState(index, member)
	_, health.isInherited = check.inherited[index]
	isChecked := !shards.time.IsZero() && !shards.time.Before(observation.changeTime) &&
		(!health.isInherited || s.now.Sub(shards.time) < inheritedCheckLifetime+getIdleSetPollInterval(s.Map))
	health.hasAllShards = isChecked && shards.isComplete
	switch {
	case health.report.Recovering && !health.report.IsTakingVote || isChecked && !health.hasAllShards:
		health.state = HealthRecovering
	case !isChecked:
		health.state = HealthUnknown
	}
	return health
}

// findAdoptedDrive returns the empty drive that is about to replace member by itself, or nil.
func (s *clusterSnapshot) findAdoptedDrive(set *setHealth, member memberHealth) *driveReport {
	swapped := s.findSwappedDrive(member)
	if swapped == nil || !set.hasQuorum || !set.hasWorkingDataShards() && !s.isFormerDrive(swapped) ||
		s.Map.Derive(s.Map.Epoch).ReplaceDrive(member.Drive, member.Node, swapped.DriveSpec) != nil {
		return nil
	}
	return swapped
}

// findLeaderReport returns the member that reports leading in the highest term, or nil.
func (s *setHealth) findLeaderReport() (leader *memberHealth) {
	for index, member := range s.members {
		if member.replica != nil && member.replica.Summary != nil &&
			(leader == nil || member.replica.Term > leader.replica.Term) {
			leader = &s.members[index]
		}
	}
	return leader
}

// assessQuorum trusts the nodes' reports unless the newest call to the set contradicts them.
// A call that succeeded proves a quorum only if no member has reported since it began.
func (s *clusterSnapshot) assessQuorum(set *setHealth) {
	voters, leader := listMemberNodes(s.Map.GetVoters(set.id)), set.findLeaderReport()
	if leader != nil {
		voters = leader.replica.Voters
	}
	set.voterCount = len(voters)
	var reportTime time.Time
	for index := range set.members {
		member := &set.members[index]
		member.isVoter = slices.Contains(voters, member.Node)
		if observation := s.nodes[member.Node]; observation.startTime.After(reportTime) {
			reportTime = observation.startTime
		}
	}
	callErr := set.check.quorumErr
	if observation := s.sets[set.id]; observation.startTime.After(set.check.startTime) {
		callErr = observation.err
	}
	switch {
	case callErr == nil && leader != nil && set.countMembers(memberHealth.isVoting) >= set.getQuorum():
		set.hasQuorum, set.leader = true, leader.Node
	case set.check.quorumErr == nil && !set.check.summaryTime.IsZero() && !set.check.summaryTime.Before(reportTime):
		set.hasQuorum, set.leader = true, set.check.summary.Leader
	}
}

// assessFigures takes the newest summary, or else what an earlier leader logged.
func (s *clusterSnapshot) assessFigures(set *setHealth) {
	type timedSummary struct {
		*clustermap.SetSummary
		time time.Time
	}
	observation := s.sets[set.id]
	candidates := []timedSummary{{&observation.summary, observation.summaryTime},
		{&set.check.summary, set.check.summaryTime}}
	isMeasured := false
	for _, member := range set.members {
		node := s.nodes[member.Node]
		if report := node.findReplicaReport(set.id); report != nil && report.Summary != nil {
			candidates = append(candidates, timedSummary{report.Summary, node.reportTime})
		}
		isMeasured = isMeasured || member.report.hasSizes()
	}
	// A deposed leader's summary is recent but behind. A forced recovery may lower the index for good.
	newest := slices.MaxFunc(candidates, func(a, b timedSummary) int {
		if a.time.Sub(b.time).Abs() > setCallTimeout {
			return a.time.Compare(b.time)
		}
		return cmp.Or(cmp.Compare(a.AppliedIndex, b.AppliedIndex), a.time.Compare(b.time))
	})
	set.figures = s.SetFigures[set.id]
	if !newest.time.IsZero() {
		set.summary = newest.SetSummary
		set.figures.Stored, set.figures.Sealed = newest.Stored, newest.Sealed
		set.figures.Time = s.wallTime.Add(newest.time.Sub(s.now))
	}
	if isMeasured {
		set.figures.AvailableBytes = set.space.AvailableBytes
	}
}

// newSurvivalCheck returns a predicate for whether a drive works and holds all
// its shards. No drive of a set that does not answer qualifies.
func (s *clusterSnapshot) newSurvivalCheck() func(clustermap.Member) bool {
	survivors := map[clustermap.Member]bool{}
	for _, set := range s.assessSets() {
		for _, member := range set.members {
			survivors[member.Member] = member.state == HealthUp && !member.isUnconfirmed() && set.check.shardErr == nil
		}
	}
	return func(member clustermap.Member) bool { return survivors[member] }
}

// listUnsettledSets returns the sets that the nodes' reports do not show to be healthy and unchanged.
func (s *clusterSnapshot) listUnsettledSets() (ids []clustermap.SetID) {
	for _, set := range s.assessSets() {
		if set.getState() != Healthy || set.check.shards.UnrecoverableExtentCount > 0 || len(set.check.inherited) > 0 {
			ids = append(ids, set.id)
		}
	}
	return ids
}

func listMemberNodes(members []clustermap.Member) []clustermap.NodeID {
	nodes := make([]clustermap.NodeID, len(members))
	for index, member := range members {
		nodes[index] = member.Node
	}
	return nodes
}

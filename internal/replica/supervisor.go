package replica

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// pollTimeout covers a log write on a hard disk, which a reply can wait for.
	pollTimeout = time.Second
	// Polls are quick after a change, so that a restart costs little, and slow while nothing happens.
	minPollInterval = 20 * time.Millisecond
	maxPollInterval = 500 * time.Millisecond
	// coldStartGracePeriod is how long a cold start waits for all voters.
	coldStartGracePeriod = 10 * time.Second
	// leaderlessPollDelay is how long a member is without a leader before it
	// checks whether it has been removed.
	leaderlessPollDelay = 2 * time.Second
)

// supervisor does the work that needs replies from peers, off the Raft loop.
type supervisor struct {
	group     *Group
	startTime time.Time
	roleTime  time.Time // when the role or the leader last changed
	// fenceTerm is the term to which a cold start raises the voters. It is above
	// the term of any leader that this replica can have acknowledged.
	fenceTerm uint64
	// knownVoters are the voters of the newest membership that a poll has shown.
	knownVoters      []uint64
	nextTransferTime time.Time
	witnessed        clustermap.CommitMark // the latest of any witness
	// fetchedMarks has each answer of the last fetchWitnessedCommit. They may be from different histories.
	fetchedMarks      []clustermap.CommitMark
	havePeersAnswered bool
}

func (s *supervisor) run() {
	g := s.group
	if mark, exists := g.host.missingCommits.Load(g.config.ID); exists {
		s.witnessed = mark.(clustermap.CommitMark)
	}
	var previous Status
	backoff := wait.Backoff{Min: minPollInterval, Max: maxPollInterval}
	for g.ctx.Err() == nil {
		status := g.published.Load()
		if status.Role != previous.Role || status.Leader != previous.Leader {
			s.roleTime = time.Now()
			backoff.Reset()
		}
		previous = status.Status
		var timeout <-chan time.Time
		if s.runStep(status.Status) {
			timeout = time.After(backoff.NextDelay())
		}
		select {
		case <-status.changed:
			backoff.Reset()
		case <-timeout:
		case <-g.ctx.Done():
		}
	}
}

// runStep reports whether it must be repeated even if the status does not change.
func (s *supervisor) runStep(status Status) (repeat bool) {
	g := s.group
	self, err := queryLoop(g.ctx, g, func(l *raftLoop, reply func(report)) { reply(l.getReport()) })
	switch {
	case err != nil:
		return false
	case self.IsLeader:
		s.reconcileMembership(self)
	case g.config.MayBootstrap && isEmpty(self) && s.tryBootstrap(self):
	case !self.IsRecovered:
		s.recover(self)
	case status.Leader != 0:
		return false
	case status.Role == RoleIdle:
		return g.config.MayBootstrap && isEmpty(self)
	case time.Since(s.roleTime) > leaderlessPollDelay:
		s.recover(self)
	}
	return true
}

func isEmpty(r report) bool { return r.Membership.Generation == 0 && r.Commit == 0 }

// update runs change on the Raft loop, unless the replica has taken another ID.
func (s *supervisor) update(self report, change func(l *raftLoop)) {
	// The only error is that the replica has stopped, which ends the supervisor too.
	_, _ = queryLoop(s.group.ctx, s.group, func(l *raftLoop, reply func(struct{})) {
		if l.state.id == self.ID {
			change(l)
		}
		reply(struct{}{})
	})
}

// pollNodes returns the reports of the nodes that answer in time.
func (h *Host) pollNodes(ctx context.Context, group GroupID, nodes []clustermap.NodeID, request pollRequest) poll {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	p := poll{Reports: map[clustermap.NodeID]report{}, StoppedReports: map[clustermap.NodeID]report{}}
	for _, node := range slices.Compact(slices.Sorted(slices.Values(nodes))) {
		calls.Go(func() {
			var r report
			err := peer{h.transport, group, node}.callJSON(ctx, methodPoll, request, &r)
			h.recordFork(group, r.Fork)
			mutex.Lock()
			defer mutex.Unlock()
			switch isValid := err == nil && getNode(r.ID) == node; {
			case isValid && r.IsStopped:
				p.StoppedReports[node] = r
			case isValid:
				p.Reports[node] = r
			case errors.Is(err, errCorrupt):
				p.CorruptNodes = append(p.CorruptNodes, node)
			case errors.Is(err, errDriveLost) || errors.Is(err, rpc.ErrWrongNode) || errors.Is(err, rpc.ErrPeerEvicted):
				p.NodesWithoutDrive = append(p.NodesWithoutDrive, node)
			}
		})
	}
	calls.Wait()
	return p
}

// pollPeers also makes the replica join a higher generation that a report shows.
func (s *supervisor) pollPeers(self report, nodes []clustermap.NodeID, minimumTerm uint64) poll {
	g := s.group
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(node clustermap.NodeID) bool { return node == g.config.Node })
	request := pollRequest{Generation: self.Membership.Generation, MinimumTerm: minimumTerm}
	p := g.host.pollNodes(g.ctx, g.config.ID, nodes, request)
	p.Self, p.Reports[g.config.Node] = self, self
	if time.Since(s.startTime) < coldStartGracePeriod {
		p.NodesWithoutDrive = nil // they may still be opening theirs
	}
	if generation := p.GetMembership().Generation; generation > self.Membership.Generation {
		s.update(self, func(l *raftLoop) { l.observeGeneration(generation, p) })
	}
	return p
}

// tryBootstrap creates the group if this is its first voter and no voter has ever held its state.
func (s *supervisor) tryBootstrap(self report) bool {
	nodes := s.group.config.GetVoters()
	if len(nodes) == 0 || nodes[0] != s.group.config.Node {
		return false
	}
	p := s.pollPeers(self, nodes, 0)
	if p.GetMembership().Generation > 0 {
		return false
	}
	var voters []uint64
	for _, node := range nodes {
		r, answered := p.Reports[node]
		if !answered || !isEmpty(r) {
			return false
		}
		voters = append(voters, r.ID)
	}
	// The witnesses protect a group whose voters have all been emptied.
	if s.fetchWitnessedCommit() != nil {
		return false
	}
	marked := p.SummarizeColdStart().Commit
	if marked.Advance(s.witnessed); marked.Index > 0 && !self.IsOverridden {
		return false
	}
	slices.Sort(voters)
	s.update(self, func(l *raftLoop) {
		if isEmpty(l.getReport()) {
			l.bootstrap(slices.Compact(voters), marked.Generation)
		}
	})
	return true
}

func (s *supervisor) pollVoters(self report, minimumTerm uint64) poll {
	nodes := slices.Concat(s.group.config.GetVoters(), getNodes(self.Membership.Voters), getNodes(s.knownVoters))
	if sender := s.group.heartbeatSender.Load(); sender != 0 { // a new learner may know no present voter
		nodes = append(nodes, getNode(sender))
	}
	if self.IsOverridden {
		nodes = append(nodes, getNodes(self.Membership.Learners)...)
	}
	p := s.pollPeers(self, nodes, minimumTerm)
	s.knownVoters, p.PossibleVoters = p.GetMembership().Voters, s.group.config.GetVoters()
	return p
}

// recover polls the voters for a replica that has restarted or has no leader.
func (s *supervisor) recover(self report) {
	if self.IsOverridden {
		// The witness goes first, or a commit after the poll would pass for a rollback. An override needs no answer.
		_ = s.fetchWitnessedCommit()
	}
	p := s.pollVoters(self, 0)
	members := p.GetMembership()
	leader, hasLeader := p.FindConfirmedLeader()
	switch {
	case members.Generation > self.Membership.Generation: // self is outdated
	case hasLeader && s.compareWithWitness(leader).IsRolledBack():
		s.setWaitReason(self, s.compareWithWitness(leader).DescribeRollback())
	case hasLeader && !members.Contains(self.ID):
		s.update(self, func(l *raftLoop) { l.rejoin("it is not a member", true) })
	case hasLeader:
		s.setFloor(self, recovery.Floor{Term: leader.Term, Last: leader.Last})
	case len(members.Voters) == 0:
		s.setWaitReason(self, "waiting for a replica that has the group's state")
	case self.IsOverridden:
		s.recoverByOverride(p)
	case self.IsRecovered:
		s.setWaitReason(self, p.SummarizeColdStart().GetLostQuorumReason())
	case len(p.GetRecoveredVoters()) >= members.GetQuorum() && time.Since(s.startTime) < coldStartGracePeriod:
		s.setWaitReason(self, "waiting for the other voters to elect a leader")
	default:
		s.copyStoppedTail(p)
		s.setWaitReason(self, s.recoverCold(p))
	}
}

// setFloor replaces an earlier floor only by a lower one. Each is sufficient by
// itself, and the log of an earlier one may have been lost with its only holder.
func (s *supervisor) setFloor(self report, floor recovery.Floor) {
	s.update(self, func(l *raftLoop) {
		if l.recovery.polling || !l.isRecovered() && floor.Last.IsBehind(l.recovery.floor.Last) {
			l.setRecoveryFloor(floor)
		}
	})
}

func (s *supervisor) setWaitReason(self report, reason string) {
	s.update(self, func(l *raftLoop) {
		if (l.recovery.polling || self.IsRecovered && l.leaderID == 0) && l.recovery.waitReason != reason {
			l.recovery.waitReason = reason
			l.group.logger.Info("replica is recovering", "state", reason)
		}
	})
}

// recoverCold applies the cold rule and returns why it must wait, if it must.
func (s *supervisor) recoverCold(p poll) (waitReason string) {
	isGracePeriodOver := time.Since(s.startTime) >= coldStartGracePeriod
	summary := p.SummarizeColdStart()
	// A witness without a generation may be from before an override. It then outweighs only an incomplete poll.
	isComplete, assumedGeneration := summary.RunningCount == len(p.GetMembership().Voters), summary.Generation
	if isComplete {
		assumedGeneration = 1
	}
	isWitnessSilent := summary.GetWaitReason(isGracePeriodOver) == "" && s.fetchWitnessedCommit() != nil
	if isWitnessSilent && !isComplete {
		return "waiting for the control group to confirm the commit index"
	}
	summary.AddWitness(s.witnessed, assumedGeneration)
	if reason := summary.GetWaitReason(isGracePeriodOver); reason != "" {
		return reason
	}
	if s.fenceTerm == 0 {
		s.fenceTerm = summary.Floor.Term + 1
	}
	summary = s.pollFencedVoters(p.Self).SummarizeColdStart()
	summary.AddWitness(s.witnessed, assumedGeneration)
	summary.Floor.Term = max(summary.Floor.Term, s.fenceTerm)
	waitReason = summary.GetWaitReason(isGracePeriodOver)
	if waitReason == "" {
		s.group.hasRestoredDrives.CompareAndSwap(false, summary.RestoredDriveCount >= summary.Quorum)
		s.group.coldStartIndex.CompareAndSwap(0, max(summary.Floor.Last.Index, bootstrapIndex))
		if s.group.config.ContradictsMark != nil && s.witnessed.Generation == summary.Generation {
			s.group.coldStartMark.Store(new(s.witnessed))
		}
		s.setFloor(p.Self, summary.Floor)
	}
	return waitReason
}

// pollFencedVoters raises the terms of the running voters. A stopped one cannot raise its own, and
// could restart and acknowledge an entry just after it has answered. So it is asked again after
// the others, from whom any later restart learns the term.
func (s *supervisor) pollFencedVoters(self report) poll {
	p := s.pollVoters(self, s.fenceTerm)
	p.StoppedReports = s.pollPeers(self, slices.Collect(maps.Keys(p.StoppedReports)), s.fenceTerm).StoppedReports
	return p
}

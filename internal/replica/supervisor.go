package replica

import (
	"cmp"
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
	marks            []clustermap.CommitMark // all that the witnesses have sent; they may be from different histories
	missingEntry     recovery.CommittedEntry
}

func (s *supervisor) run() {
	g := s.group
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
		if l.state.ID == self.ID {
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
	if s.group.config.Witness != nil && s.pollWitnesses().Control == nil {
		return false
	}
	marked := p.SummarizeColdStart().Commit
	for _, mark := range s.marks {
		marked.Advance(mark)
	}
	if marked.Index > 0 && !self.IsOverridden {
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

// recover carries out recovery.Decide for a replica that has restarted or has no leader.
func (s *supervisor) recover(self report) {
	p, decision := s.collectEvidence(self)
	switch {
	case p.GetMembership().Generation > self.Membership.Generation: // pollPeers has changed self
	case decision.Awaited == recovery.AwaitOverride:
		s.recoverByOverride(p)
	case decision.IsRemoved:
		s.update(self, func(l *raftLoop) { l.rejoin("it is not a member", true) })
	case decision.Action == recovery.Serve:
		if decision.IsColdStart {
			s.group.hasRestoredDrives.CompareAndSwap(false, decision.AreDrivesRestored)
			s.group.coldStartIndex.CompareAndSwap(0, max(decision.Floor.Last.Index, bootstrapIndex))
		}
		s.setFloor(self, decision.Floor)
	default:
		if decision.Awaited == recovery.AwaitStoppedLog {
			s.copyStoppedTail(p, decision.BestLogVoter)
		}
		if entry := decision.MissingEntry; entry.Index != 0 {
			s.group.host.callNodes(s.group.ctx, s.group.config.ID, p.GetMembership().ListNodes(), methodReportMissingMark,
				missingMarkReport{Generation: entry.Generation, Entry: entry})
		}
		s.setWaitReason(self, decision.Reason)
	}
}

// collectEvidence polls the voters, and then the witnesses and the fenced voters if recovery.Decide waits for those.
func (s *supervisor) collectEvidence(self report) (poll, recovery.Decision) {
	g := s.group
	if missing := g.missingMark.Swap(nil); missing != nil {
		s.addMarks(missing.Mark)
		s.missingEntry = cmp.Or(missing.Entry, s.missingEntry)
	}
	if self.IsOverridden && g.config.Witness != nil {
		s.pollWitnesses() // An override needs no answer, but starts a generation above every mark.
	}
	e := recovery.Evidence{
		IsGracePeriodOver: time.Since(s.startTime) >= coldStartGracePeriod,
		HasWitnesses:      g.config.Witness != nil, Marks: s.marks, MissingEntry: s.missingEntry,
		Poll: s.pollVoters(self, 0),
	}
	decision := recovery.Decide(e)
	if decision.Awaited == recovery.AwaitWitnesses {
		e.Witnesses, e.IsResumed = s.pollWitnesses(), g.isResumed.Load()
		// These marks are newer than the poll, so a commit in between passes for a rollback. Only a further poll can tell.
		if decision = recovery.Decide(e); decision.Awaited != recovery.AwaitWitnesses && decision.Awaited != recovery.AwaitFence {
			e.Poll = s.pollVoters(self, 0)
			decision = recovery.Decide(e)
		}
	}
	if decision.Awaited == recovery.AwaitFence {
		s.fenceTerm = cmp.Or(s.fenceTerm, decision.Floor.Term+1)
		e.FenceTerm, e.Poll = s.fenceTerm, s.pollFencedVoters(self)
		decision = recovery.Decide(e)
	}
	return e.Poll, decision
}

// setFloor replaces an earlier floor only by a lower one. Each is sufficient by
// itself, and the log of an earlier one may have been lost with its only holder.
func (s *supervisor) setFloor(self report, floor recovery.Floor) {
	marks := slices.Clone(s.marks)
	s.update(self, func(l *raftLoop) {
		if l.recovery.polling || !l.isRecovered() && floor.Last.IsBehind(l.recovery.floor.Last) {
			l.setRecoveryFloor(floor)
			l.unappliedMarks = marks
			l.compareAppliedMarks()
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

// pollFencedVoters raises the terms of the running voters. A stopped one cannot raise its own, and
// could restart and acknowledge an entry just after it has answered. So it is asked again after
// the others, from whom any later restart learns the term.
func (s *supervisor) pollFencedVoters(self report) poll {
	p := s.pollVoters(self, s.fenceTerm)
	p.StoppedReports = s.pollPeers(self, slices.Collect(maps.Keys(p.StoppedReports)), s.fenceTerm).StoppedReports
	return p
}

package recovery

import (
	"math/bits"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// The rules of a change of membership.
const (
	AwaitSettledMembership Rule = "an even number of voters polls one more until an entry has repeated them"
	ReportLoggedMembership Rule = "it polls one more while a respondent has logged a later membership"
	PollLearnersOfTwo      Rule = "two voters poll their learners in place of that one"
	ComparePromotedLog     Rule = "a learner that is being promoted gives that answer only if its log is not ahead"
)

const maxLogLength = 6

// MembershipModel lets one voter restart from an old disk while the voters change. A replica acts in the
// last membership that it knows to be committed. An election is one step, because Model covers those that a restart interrupts.
type MembershipModel struct {
	// Voters has the bit mask of the voters of each version of the membership. A version that repeats the previous one is settled.
	Voters       []uint8
	MaxElections uint8
	Disabled     Rule
}

type logEntry struct {
	term    uint8
	version uint8 // of the membership after the entry
}

// memberLog is a Raft log whose entry 0 has created the group.
type memberLog struct {
	entries [maxLogLength]logEntry
	last    uint8
}

func (l memberLog) getLast() recovery.Position {
	return recovery.Position{Term: uint64(l.entries[l.last].term), Index: uint64(l.last) + 1}
}

func (l memberLog) getPrefix(last uint8) memberLog {
	clear(l.entries[last+1:])
	l.last = last
	return l
}

func (l memberLog) startsWith(prefix memberLog) bool {
	return prefix.last <= l.last && l.getPrefix(prefix.last) == prefix
}

type member struct {
	log                   memberLog
	term, commit          uint8
	isLeader, isPolling   bool
	floorTerm, floorIndex uint8                // the last entry of its floor
	matches               [maxVoterCount]uint8 // of a leader: what each replica has acknowledged
}

func (v *member) getFloor() recovery.Position {
	return recovery.Position{Term: uint64(v.floorTerm), Index: uint64(v.floorIndex)}
}

func (v *member) isRecovered() bool { return !v.isPolling && !v.log.getLast().IsBehind(v.getFloor()) }
func (v *member) getVersion() uint8 { return v.log.entries[v.commit].version }

func (v *member) raiseTerm(term uint8) {
	if term > v.term {
		v.term, v.isLeader, v.matches = term, false, [maxVoterCount]uint8{}
	}
}

func (v *member) appendEntry(self int, version uint8) {
	v.log.last++
	v.log.entries[v.log.last], v.matches[self] = logEntry{v.term, version}, v.log.last
}

// MembershipState is a state of a MembershipModel.
type MembershipState struct {
	members                           [maxVoterCount]member
	committed                         memberLog
	electionCount                     uint8
	hasRestarted, hasWritten, hasLoss bool
}

// NewState returns a group that replica 0 leads, in the first version of the membership.
func (MembershipModel) NewState() (s MembershipState) {
	s.committed.entries[0].term = 1
	for i := range s.members {
		s.members[i] = member{log: s.committed, term: 1, isLeader: i == 0}
	}
	return s
}

// FindViolation implements explorer.Model.
func (MembershipModel) FindViolation(s MembershipState) string {
	if s.hasLoss {
		return "two logs that contradict each other are committed"
	}
	return ""
}

func (m MembershipModel) isQuorum(version, mask uint8) bool {
	return bits.OnesCount8(mask&m.Voters[version]) > bits.OnesCount8(m.Voters[version])/2
}

func (m MembershipModel) countReplicas() (count int) {
	for _, mask := range m.Voters {
		count = max(count, bits.Len8(mask))
	}
	return count
}

// sortReplicas orders the replicas that vote in the same versions, so that the search visits few of their permutations.
func (m MembershipModel) sortReplicas(s MembershipState) MembershipState {
	if m.countReplicas() < maxVoterCount { // A smaller search gains less than the sort costs.
		return s
	}
	getRank := func(i int) (rank uint64) {
		v := &s.members[i]
		values := []uint8{v.term, v.commit, v.log.last, v.log.entries[v.log.last].term, v.log.entries[v.log.last].version, v.floorIndex, v.matches[i]}
		for _, leader := range &s.members {
			values = append(values, leader.matches[i])
		}
		for _, value := range values {
			rank = rank<<4 | uint64(value)
		}
		if v.isPolling {
			rank = ^rank
		}
		return rank
	}
	for i := range m.countReplicas() {
		for j := i + 1; j < m.countReplicas(); j++ {
			if !slices.ContainsFunc(m.Voters, func(mask uint8) bool { return mask>>i&1 != mask>>j&1 }) && getRank(i) < getRank(j) {
				s.members[i], s.members[j] = s.members[j], s.members[i]
				for k := range s.members {
					matches := &s.members[k].matches
					matches[i], matches[j] = matches[j], matches[i]
				}
			}
		}
	}
	return s
}

// VisitSuccessors implements explorer.Model.
func (m MembershipModel) VisitSuccessors(s MembershipState, visitSorted func(string, MembershipState)) {
	visit := func(action string, next MembershipState) { visitSorted(action, m.sortReplicas(next)) }
	for i, v := range s.members[:m.countReplicas()] {
		switch {
		case v.isPolling:
			m.visitPolls(s, i, visit)
			continue
		case v.isLeader:
			m.visitLeaderSteps(s, i, visit)
		case v.isRecovered() && s.electionCount < m.MaxElections && m.Voters[v.getVersion()]&(1<<i) != 0:
			m.visitElections(s, i, visit)
		}
		for last := uint8(0); last <= v.log.last && !s.hasRestarted; last++ {
			next := s
			old := member{log: v.log.getPrefix(last), term: v.log.entries[last].term, isPolling: true}
			// The frame that stores a membership also says that the previous one is committed.
			for old.getVersion()+1 < old.log.entries[last].version {
				old.commit++
			}
			next.members[i], next.hasRestarted = old, true
			visit("roll back", next)
		}
	}
}

func (m MembershipModel) visitElections(s MembershipState, i int, visit func(string, MembershipState)) {
	candidate := s.members[i]
	for mask := range uint8(1 << maxVoterCount) {
		// The quorums with one vote to spare differ only in which replicas learn the term.
		voters := m.Voters[candidate.getVersion()]
		if mask&^voters != 0 || mask&(1<<i) == 0 || bits.OnesCount8(mask) != bits.OnesCount8(voters)/2+1 {
			continue
		}
		next, term, isElected := s, uint8(0), true
		for j, v := range s.members {
			if last := candidate.log.getLast(); mask&(1<<j) != 0 {
				isElected = isElected && !v.isPolling && !last.IsBehind(v.log.getLast()) && !last.IsBehind(v.getFloor())
				term = max(term, v.term+1)
			}
		}
		for j := range s.members {
			if mask&(1<<j) != 0 {
				next.members[j].raiseTerm(term)
			}
		}
		if isElected {
			next.members[i].isLeader, next.electionCount = true, s.electionCount+1
			next.members[i].appendEntry(i, candidate.log.entries[candidate.log.last].version)
			visit("elect", next)
		}
	}
}

func (m MembershipModel) visitLeaderSteps(s MembershipState, i int, visit func(string, MembershipState)) {
	leader := s.members[i]
	version := leader.log.entries[leader.log.last].version
	if version == leader.getVersion() && leader.log.entries[leader.commit].term == leader.term && int(version)+1 < len(m.Voters) {
		next := s
		next.members[i].appendEntry(i, version+1)
		visit("propose the next membership", next)
	}
	if !s.hasWritten {
		next := s
		next.members[i].appendEntry(i, version)
		next.hasWritten = true
		visit("write", next)
	}
	for j, v := range s.members[:m.countReplicas()] {
		if j != i && !v.isPolling && v.term <= leader.term {
			next := s
			follower := &next.members[j]
			follower.raiseTerm(leader.term)
			follower.log, follower.commit = leader.log, min(max(v.commit, leader.commit), leader.log.last)
			next.members[i].matches[j] = leader.log.last
			visit("append and acknowledge", next)
		}
	}
	for index := leader.commit + 1; index <= leader.log.last; index++ {
		var mask uint8
		for j, match := range leader.matches {
			if match >= index {
				mask |= 1 << j
			}
		}
		if leader.log.entries[index].term == leader.term && m.isQuorum(leader.getVersion(), mask) {
			next, prefix := s, leader.log.getPrefix(index)
			if next.members[i].commit = index; prefix.startsWith(s.committed) {
				next.committed = prefix
			}
			next.hasLoss = !next.committed.startsWith(prefix)
			visit("commit", next)
		}
	}
}

// visitPolls lets replica i recover with every set of respondents that recovery.Decide accepts.
func (m MembershipModel) visitPolls(s MembershipState, i int, visit func(string, MembershipState)) {
	for mask := range uint8(1 << m.countReplicas()) {
		if mask&(1<<i) == 0 {
			continue
		}
		next, action := s, "recover by the warm rule"
		decision := recovery.Decide(recovery.Evidence{Poll: m.collectPoll(next, i, mask), IsGracePeriodOver: true})
		if fenceTerm := decision.Floor.Term + 1; decision.Awaited == recovery.AwaitFence {
			for j := range s.members {
				if mask&(1<<j) != 0 {
					next.members[j].raiseTerm(uint8(fenceTerm))
				}
			}
			action = "recover by the cold rule"
			decision = recovery.Decide(recovery.Evidence{Poll: m.collectPoll(next, i, mask), IsGracePeriodOver: true, FenceTerm: fenceTerm})
		}
		if decision.Action == recovery.Serve && !decision.IsRemoved {
			v := &next.members[i]
			v.raiseTerm(uint8(decision.Floor.Term))
			v.isPolling, v.floorTerm, v.floorIndex = false, uint8(decision.Floor.Last.Term), uint8(decision.Floor.Last.Index)
			visit(action, next)
		}
	}
}

func (m MembershipModel) collectPoll(s MembershipState, self int, mask uint8) recovery.Poll {
	p := recovery.Poll{Reports: map[clustermap.NodeID]recovery.Report{}}
	for j, v := range s.members {
		if mask&(1<<j) == 0 {
			continue
		}
		version := v.getVersion()
		report := recovery.Report{
			ID: getReplicaID(j), Term: uint64(v.term), Last: v.log.getLast(), IsRecovered: v.isRecovered(), IsLeader: v.isLeader,
			Commit: uint64(v.commit) + 1, Membership: recovery.Membership{Generation: 1, Version: uint64(version)},
		}
		report.Membership.IsSettled = version == 0 || m.Voters[version] == m.Voters[version-1] || m.Disabled == AwaitSettledMembership
		for k := range maxVoterCount {
			if m.Voters[version]&(1<<k) != 0 {
				report.Membership.Voters = append(report.Membership.Voters, getReplicaID(k))
			} else if m.Voters[min(int(version)+1, len(m.Voters)-1)]&(1<<k) != 0 && m.Disabled != PollLearnersOfTwo {
				report.Membership.Learners = append(report.Membership.Learners, getReplicaID(k))
			}
		}
		for logged := version + 1; logged <= v.log.entries[v.log.last].version && m.Disabled != ReportLoggedMembership; logged++ {
			if m.Voters[logged] != m.Voters[logged-1] {
				report.LoggedVersion, report.LoggedPromotion = uint64(logged), 0
			}
			if added := m.Voters[logged] &^ m.Voters[logged-1]; added != 0 {
				report.LoggedPromotion = getReplicaID(bits.TrailingZeros8(added))
			}
		}
		if m.Disabled == ComparePromotedLog && m.Voters[0]&(1<<j) == 0 && version == 0 {
			report.Last = recovery.Position{}
		}
		p.Reports[recovery.GetNode(report.ID)] = report
	}
	p.Self = p.Reports[recovery.GetNode(getReplicaID(self))]
	return p
}

// Package recovery explores recovery.Decide of internal/replica in three models. A rule
// is disabled by falsifying the evidence that Decide checks, so the function has no switch for it.
//
// Model shows how a restarted Raft replica, whose disk may have been rolled back, rejoins its group.
// Each leader appends one entry, so a log is a set of terms. A vote or an
// acknowledgement is one step, and its receiver may count it arbitrarily late. A
// poll reads its respondents in one step. MembershipModel adds changes of the voters.
// At most one voter is rolled back, or fewer than a quorum are rolled back or absent from a cold start.
//
// MarkModel shows what the commit marks detect when all voters are rolled back.
package recovery

import (
	"bytes"
	"math/bits"
	"slices"
)

const (
	maxVoterCount = 5
	maxTerm       = 3
)

// Rule is one rule of the protocol.
type Rule string

// The rules.
const (
	PollAfterRestart    Rule = "a restarted replica is silent until it has polled"
	RaiseTerm           Rule = "it ignores leaders below the highest polled term"
	RequireLogFloor     Rule = "it votes for no log that is behind the polled one"
	PollQuorum          Rule = "n-q+1 others must answer a warm poll, not only a leader"
	PollLeader          Rule = "the leader of the highest term must answer a warm poll"
	PollRecoveredOnly   Rule = "only recovered voters count in a warm poll"
	ConfirmVotes        Rule = "a vote counts only if its voter has not restarted"
	FenceBeforeColdPoll Rule = "a cold start raises the respondents' terms first"
	PollQuorumCold      Rule = "n-q+1 others must answer a cold poll"
	CountStoppedLogs    Rule = "the log of a voter that cannot run counts in a cold start"
)

// Model bounds the search. Disabled names a rule to leave out, if any.
type Model struct {
	VoterCount                  int
	MaxCandidacies, MaxRestarts uint8
	Disabled                    Rule

	outcomes map[pollKey][]pollOutcome // caches listOutcomes
}

func (m *Model) getQuorum() int { return m.VoterCount/2 + 1 }

// The fields of a voter. Logs, and acknowledgements, have bit t set for the entry of term t.
const (
	term = iota
	hasVoted
	log
	candidacy // the bit of the candidacy that the voter runs, or zero
	isLeader
	isPolling
	floorLog
	faults
	// The last two are in the memory of candidates and leaders, so they survive the voter's restart.
	sentVotes
	sentAcknowledgements
	fieldCount
)

// The bits of faults.
const (
	rolledBack = 1 << iota
	absent
)

type voter [fieldCount]uint8

// State is a state of the group. Voters hold no references to each other, so sorting them removes symmetry.
type State struct {
	voters                       [maxVoterCount]voter // those beyond Model.VoterCount are zero
	leaderLogs                   [maxTerm + 1]uint8   // by term
	committedLogs                [maxTerm + 1]uint8   // by the term that committed them
	hasTwoLeaders                bool
	candidacyCount, restartCount uint8
}

// NewState returns a group whose first leader has appended an entry and not yet sent it.
func (m *Model) NewState() State {
	var s State
	for i := range m.VoterCount {
		s.voters[i] = voter{term: 1, hasVoted: 1}
	}
	s.becomeLeader(0)
	return s
}

func isBehind(a, b uint8) bool {
	return bits.Len8(a) < bits.Len8(b) || bits.Len8(a) == bits.Len8(b) && bits.OnesCount8(a) < bits.OnesCount8(b)
}

func (v *voter) isRecovered() bool { return v[isPolling] == 0 && !isBehind(v[log], v[floorLog]) }

func (v *voter) raiseTerm(newTerm uint8) {
	if newTerm > v[term] {
		v[term], v[hasVoted], v[candidacy], v[isLeader] = newTerm, 0, 0, 0
	}
}

func (s *State) countVoters(field int, mask uint8) (count int) {
	for _, v := range s.voters {
		if v[field]&mask != 0 {
			count++
		}
	}
	return count
}

func (m *Model) isInFaultModel(s *State) bool {
	return s.countVoters(faults, rolledBack) <= 1 || s.countVoters(faults, rolledBack|absent) < m.getQuorum()
}

func (s *State) becomeLeader(i int) {
	v := &s.voters[i]
	v[log] |= 1 << v[term]
	v[sentAcknowledgements] |= 1 << v[term]
	v[candidacy], v[isLeader] = 0, 1
	s.hasTwoLeaders = s.leaderLogs[v[term]] != 0
	s.leaderLogs[v[term]] = v[log]
}

// normalize drops what can no longer matter and sorts the voters.
func (m *Model) normalize(s State) State {
	var candidacies, leaderTerms uint8
	for _, v := range s.voters {
		candidacies |= v[candidacy]
		leaderTerms |= v[isLeader] << v[term]
	}
	for i := range s.voters {
		s.voters[i][sentVotes] &= candidacies
		s.voters[i][sentAcknowledgements] &= leaderTerms
	}
	slices.SortFunc(s.voters[:m.VoterCount], func(a, b voter) int { return bytes.Compare(a[:], b[:]) })
	return s
}

// FindViolation implements explorer.Model.
func (*Model) FindViolation(s State) string {
	if s.hasTwoLeaders {
		return "two leaders in one term"
	}
	for commitTerm, committed := range s.committedLogs {
		for _, leaderLog := range s.leaderLogs[commitTerm:] {
			if leaderLog != 0 && leaderLog&committed != committed {
				return "a leader lacks an entry that an earlier term committed"
			}
		}
	}
	return ""
}

type visitor = func(action string, next State)

// VisitSuccessors implements explorer.Model.
func (m *Model) VisitSuccessors(s State, visit visitor) {
	visitNormalized := func(action string, next State) { visit(action, m.normalize(next)) }
	for i, v := range s.voters[:m.VoterCount] {
		if !v.isRecovered() {
			visitTailCopies(s, i, visitNormalized)
		}
		if v[isPolling] != 0 {
			m.visitPolls(s, i, visitNormalized)
			continue
		}
		m.visitElectionSteps(s, i, visitNormalized)
		m.visitRestarts(s, i, visitNormalized)
		if v[isLeader] != 0 {
			m.visitLeaderSteps(s, v, visitNormalized)
		}
	}
}

func (m *Model) visitElectionSteps(s State, i int, visit visitor) {
	v := s.voters[i]
	if v.isRecovered() && v[isLeader] == 0 && v[term] < maxTerm && s.candidacyCount < m.MaxCandidacies {
		next := s
		candidate := &next.voters[i]
		candidate.raiseTerm(v[term] + 1)
		candidate[hasVoted], candidate[candidacy] = 1, 1<<s.candidacyCount
		candidate[sentVotes] |= candidate[candidacy]
		next.candidacyCount++
		visit("campaign", next)
	}
	if v[candidacy] == 0 {
		return
	}
	for j := range m.VoterCount {
		next := s
		other := &next.voters[j]
		other.raiseTerm(v[term])
		if other[isPolling] != 0 || other[term] != v[term] || other[hasVoted] != 0 {
			continue
		}
		visit("learn the candidate's term", next)
		if !isBehind(v[log], other[log]) && !isBehind(v[log], other[floorLog]) {
			other[hasVoted] = 1
			other[sentVotes] |= v[candidacy]
			visit("vote", next)
		}
	}
	if s.countVoters(sentVotes, v[candidacy]) >= m.getQuorum() {
		s.becomeLeader(i)
		visit("become leader", s)
	}
}

func (m *Model) visitLeaderSteps(s State, leader voter, visit visitor) {
	for j, v := range s.voters[:m.VoterCount] {
		if v[isPolling] == 0 && v[term] <= leader[term] && v != leader {
			next := s
			follower := &next.voters[j]
			follower.raiseTerm(leader[term])
			follower[log], follower[candidacy] = leader[log], 0
			follower[sentAcknowledgements] |= 1 << leader[term]
			visit("append and acknowledge", next)
		}
	}
	if s.countVoters(sentAcknowledgements, 1<<leader[term]) >= m.getQuorum() {
		s.committedLogs[leader[term]] = leader[log]
		visit("commit", s)
	}
}

// visitRestarts restarts a voter intact, or rolled back to any prefix of its log without its later votes.
func (m *Model) visitRestarts(s State, i int, visit visitor) {
	if s.restartCount++; s.restartCount > m.MaxRestarts {
		return
	}
	v := &s.voters[i]
	v[candidacy], v[isLeader], v[floorLog] = 0, 0, 0
	if m.Disabled != PollAfterRestart {
		v[isPolling] = 1
	}
	if m.Disabled != ConfirmVotes {
		v[sentVotes] = 0
	}
	visit("restart", s)
	if v[faults] = rolledBack; !m.isInFaultModel(&s) {
		return
	}
	for {
		v[term], v[hasVoted] = uint8(max(1, bits.Len8(v[log])-1)), 0
		visit("roll back", s)
		if v[log] == 0 {
			return
		}
		v[log] &^= 1 << v[term]
	}
}

// visitTailCopies extends the log of voter i from a stopped voter. The reply may be
// arbitrarily late, so it may hold any log that has existed, which is a leader's.
func visitTailCopies(s State, i int, visit visitor) {
	own := s.voters[i][log]
	for _, copied := range s.leaderLogs {
		isPrefix := copied&(1<<bits.Len8(own)-1) == own
		if copied != 0 && copied != own && isPrefix {
			next := s
			next.voters[i].raiseTerm(uint8(bits.Len8(copied) - 1))
			next.voters[i][log] = copied
			visit("copy a stopped voter's tail", next)
		}
	}
}

// Package recovery models how a restarted Raft replica, whose disk may have been
// rolled back, rejoins a group of five voters. internal/replica implements it.
//
// Each leader appends one entry, so a log is a set of terms. A vote or an
// acknowledgement is one step, and its receiver may count it arbitrarily late. A
// poll reads its respondents in one step. Membership changes are not modelled.
// At most two voters are rolled back or absent from a cold start.
package recovery

import (
	"bytes"
	"math/bits"
	"slices"
)

const (
	voterCount     = 5
	quorum         = 3
	maxFaultyCount = 2
	maxTerm        = 3
)

// Rule is one rule of the protocol.
type Rule string

// The rules.
const (
	PollAfterRestart    Rule = "a restarted replica is silent until it has polled"
	RaiseTerm           Rule = "it ignores leaders below the highest polled term"
	RequireLogFloor     Rule = "it votes for no log that is behind the polled one"
	PollQuorum          Rule = "a quorum of others must answer, not only a leader"
	PollLeader          Rule = "the leader of the highest term must answer a warm poll"
	PollRecoveredOnly   Rule = "only recovered voters count in a warm poll"
	ConfirmVotes        Rule = "a vote counts only if its voter has not restarted"
	FenceBeforeColdPoll Rule = "a cold start raises the respondents' terms first"
)

// Model bounds the search. Disabled names a rule to leave out, if any.
type Model struct {
	MaxCandidacies, MaxRestarts uint8
	Disabled                    Rule
}

// The fields of a voter. Logs, and acknowledgements, have bit t set for the entry of term t.
const (
	term = iota
	hasVoted
	log
	candidacy // the bit of the candidacy that the voter runs, or zero
	isLeader
	isPolling
	floorLog
	isFaulty
	// The last two are in the memory of candidates and leaders, so they survive the voter's restart.
	sentVotes
	sentAcknowledgements
	fieldCount
)

type voter [fieldCount]uint8

// State is a state of the group. Voters hold no references to each other, so sorting them removes symmetry.
type State struct {
	voters                       [voterCount]voter
	leaderLogs                   [maxTerm + 1]uint8 // by term
	committedLogs                [maxTerm + 1]uint8 // by the term that committed them
	hasTwoLeaders                bool
	candidacyCount, restartCount uint8
}

// NewState returns a group whose first leader has appended an entry and not yet sent it.
func NewState() State {
	var s State
	for i := range s.voters {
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

func (s *State) becomeLeader(i int) {
	v := &s.voters[i]
	v[log] |= 1 << v[term]
	v[sentAcknowledgements] |= 1 << v[term]
	v[candidacy], v[isLeader] = 0, 1
	s.hasTwoLeaders = s.leaderLogs[v[term]] != 0
	s.leaderLogs[v[term]] = v[log]
}

// normalize drops what can no longer matter and sorts the voters.
func (s State) normalize() State {
	var candidacies, leaderTerms uint8
	for _, v := range s.voters {
		candidacies |= v[candidacy]
		leaderTerms |= v[isLeader] << v[term]
	}
	for i := range s.voters {
		s.voters[i][sentVotes] &= candidacies
		s.voters[i][sentAcknowledgements] &= leaderTerms
	}
	slices.SortFunc(s.voters[:], func(a, b voter) int { return bytes.Compare(a[:], b[:]) })
	return s
}

// FindViolation implements explorer.Model.
func (Model) FindViolation(s State) string {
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
func (m Model) VisitSuccessors(s State, visit visitor) {
	visitNormalized := func(action string, next State) { visit(action, next.normalize()) }
	for i, v := range s.voters {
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
			visitLeaderSteps(s, v, visitNormalized)
		}
	}
}

func (m Model) visitElectionSteps(s State, i int, visit visitor) {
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
	for j := range s.voters {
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
	if s.countVoters(sentVotes, v[candidacy]) >= quorum {
		s.becomeLeader(i)
		visit("become leader", s)
	}
}

func visitLeaderSteps(s State, leader voter, visit visitor) {
	for j, v := range s.voters {
		if v[isPolling] == 0 && v[term] <= leader[term] && v != leader {
			next := s
			follower := &next.voters[j]
			follower.raiseTerm(leader[term])
			follower[log], follower[candidacy] = leader[log], 0
			follower[sentAcknowledgements] |= 1 << leader[term]
			visit("append and acknowledge", next)
		}
	}
	if s.countVoters(sentAcknowledgements, 1<<leader[term]) >= quorum {
		s.committedLogs[leader[term]] = leader[log]
		visit("commit", s)
	}
}

// visitRestarts restarts a voter intact, or rolled back to any prefix of its log without its later votes.
func (m Model) visitRestarts(s State, i int, visit visitor) {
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
	if v[isFaulty] = 1; s.countVoters(isFaulty, 1) > maxFaultyCount {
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

// visitPolls tries both recovery rules with every set of respondents.
func (m Model) visitPolls(s State, i int, visit visitor) {
	for subset := range 1 << voterCount {
		if subset&(1<<i) != 0 {
			continue
		}
		if next, ok := m.recoverWarm(s, i, subset); ok {
			visit("recover by the warm rule", next)
		}
		for stopped := range subset + 1 {
			if stopped&^subset != 0 {
				continue
			}
			if next, ok := m.recoverCold(s, i, subset|1<<i, stopped); ok {
				visit("recover by the cold rule", next)
			}
		}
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

// summarize returns the highest term and the best log of the voters in subset.
func (s *State) summarize(subset int) (highestTerm, bestLog uint8) {
	for j, v := range s.voters {
		if subset&(1<<j) != 0 {
			if highestTerm = max(highestTerm, v[term]); isBehind(bestLog, v[log]) {
				bestLog = v[log]
			}
		}
	}
	return highestTerm, bestLog
}

func (m Model) recoverWarm(s State, i, subset int) (State, bool) {
	if bits.OnesCount(uint(subset)) < quorum && m.Disabled != PollQuorum {
		return s, false
	}
	highestTerm, bestLog := s.summarize(subset)
	hasLeader := m.Disabled == PollLeader
	for j, v := range s.voters {
		if subset&(1<<j) != 0 {
			if !v.isRecovered() && m.Disabled != PollRecoveredOnly {
				return s, false
			}
			hasLeader = hasLeader || v[isLeader] != 0 && v[term] == highestTerm
		}
	}
	m.setFloor(&s.voters[i], highestTerm, bestLog)
	return s, hasLeader
}

// recoverCold polls subset. The voters in stopped cannot run, so they answer from their logs and keep their terms.
func (m Model) recoverCold(s State, i, subset, stopped int) (State, bool) {
	if bits.OnesCount(uint(subset)) <= quorum || bits.OnesCount(uint(subset&^stopped)) < quorum {
		return s, false
	}
	fenceTerm, bestLog := s.summarize(subset)
	if m.Disabled != FenceBeforeColdPoll {
		fenceTerm++
	}
	for j := range s.voters {
		switch {
		case subset&(1<<j) == 0:
			s.voters[j][isFaulty] = 1
		case stopped&(1<<j) == 0:
			s.voters[j].raiseTerm(fenceTerm)
		case s.voters[j][isPolling] == 0:
			return s, false
		}
	}
	m.setFloor(&s.voters[i], fenceTerm, bestLog)
	return s, fenceTerm <= maxTerm && s.countVoters(isFaulty, 1) <= maxFaultyCount
}

func (m Model) setFloor(v *voter, highestTerm, bestLog uint8) {
	v[isPolling] = 0
	if m.Disabled != RaiseTerm {
		v.raiseTerm(highestTerm)
	}
	if v[term] == highestTerm { // a precaution: the log floor already excludes these votes
		v[hasVoted] = 1
	}
	if m.Disabled != RequireLogFloor {
		v[floorLog] = bestLog
	}
}

package recovery

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// pollKey is all that the polls of the voter self depend on.
type pollKey struct {
	self   int
	voters [maxVoterCount]polledVoter
}

type polledVoter struct {
	term, log                        uint8
	isRecovered, isLeader, isPolling bool
}

// pollOutcome is a poll that gets recovery.Serve. The masks have bit j set for voter j.
type pollOutcome struct {
	runningMask, stoppedMask int // of the respondents; stopped ones answer from their logs and keep their terms
	fenceTerm                uint8
	floorTerm, floorLog      uint8
	isColdStart              bool
}

// visitPolls lets voter i recover with every set of respondents that recovery.Decide accepts.
func (m *Model) visitPolls(s State, i int, visit visitor) {
	key := pollKey{self: i}
	for j, v := range s.voters {
		key.voters[j] = polledVoter{v[term], v[log], v.isRecovered(), v[isLeader] != 0, v[isPolling] != 0}
	}
	for _, outcome := range m.listOutcomes(key) {
		next, action := s, "recover by the warm rule"
		if outcome.isColdStart {
			action = "recover by the cold rule"
			for j := range m.VoterCount {
				if outcome.runningMask&(1<<j) != 0 {
					next.voters[j].raiseTerm(outcome.fenceTerm)
				} else if outcome.stoppedMask&(1<<j) == 0 {
					next.voters[j][faults] = cmp.Or(s.voters[j][faults], absent)
				}
			}
		}
		if m.setFloor(&next.voters[i], outcome); m.isInFaultModel(&next) {
			visit(action, next)
		}
	}
}

func (m *Model) setFloor(v *voter, outcome pollOutcome) {
	v[isPolling] = 0
	if m.Disabled != RaiseTerm {
		v.raiseTerm(outcome.floorTerm)
	}
	if v[term] == outcome.floorTerm { // a precaution: the log floor already excludes these votes
		v[hasVoted] = 1
	}
	if m.Disabled != RequireLogFloor {
		v[floorLog] = outcome.floorLog
	}
}

func (m *Model) listOutcomes(key pollKey) []pollOutcome {
	if m.outcomes == nil {
		m.outcomes = map[pollKey][]pollOutcome{}
	}
	outcomes, isCached := m.outcomes[key]
	if isCached {
		return outcomes
	}
	restartedMask := 0
	for j, v := range key.voters {
		if v.isPolling {
			restartedMask |= 1 << j
		}
	}
	for runningMask := range 1 << m.VoterCount {
		for stoppedMask := range 1 << m.VoterCount {
			if runningMask&(1<<key.self) == 0 || stoppedMask&runningMask != 0 || stoppedMask&^restartedMask != 0 {
				continue
			}
			if outcome, isServing := m.pollVoters(key, pollOutcome{runningMask: runningMask, stoppedMask: stoppedMask}); isServing {
				outcomes = append(outcomes, outcome)
			}
		}
	}
	m.outcomes[key] = outcomes
	return outcomes
}

// pollVoters does what a replica's supervisor does, and completes outcome.
func (m *Model) pollVoters(key pollKey, outcome pollOutcome) (_ pollOutcome, isServing bool) {
	decision := recovery.Decide(m.collectEvidence(key, outcome))
	if decision.Awaited == recovery.AwaitFence {
		if outcome.fenceTerm = uint8(decision.Floor.Term); m.Disabled != FenceBeforeColdPoll {
			outcome.fenceTerm++
		}
		decision = recovery.Decide(m.collectEvidence(key, outcome))
	}
	outcome.floorTerm, outcome.isColdStart = uint8(decision.Floor.Term), decision.IsColdStart
	for _, v := range key.voters {
		if getLastPosition(v.log) == decision.Floor.Last {
			outcome.floorLog = v.log
		}
	}
	isOtherRuleWeakened := m.Disabled == PollQuorum && decision.IsColdStart || m.Disabled == PollQuorumCold && !decision.IsColdStart
	return outcome, decision.Action == recovery.Serve && outcome.fenceTerm <= maxTerm && !isOtherRuleWeakened
}

func getLastPosition(log uint8) recovery.Position {
	// Every log begins with the entry with which its group was created.
	return recovery.Position{Term: uint64(bits.Len8(log)), Index: uint64(1 + bits.OnesCount8(log))}
}

func getReplicaID(voterIndex int) uint64 { return uint64(voterIndex+1) << 32 }

func (m *Model) collectEvidence(key pollKey, outcome pollOutcome) recovery.Evidence {
	members := recovery.Membership{Generation: 1, IsSettled: true}
	for j := range m.VoterCount {
		isAbsent := (outcome.runningMask|outcome.stoppedMask)&(1<<j) == 0
		if !isAbsent || !slices.Contains([]Rule{PollQuorum, PollQuorumCold}, m.Disabled) {
			members.Voters = append(members.Voters, getReplicaID(j))
		}
	}
	p := recovery.Poll{Reports: map[clustermap.NodeID]recovery.Report{}, StoppedReports: map[clustermap.NodeID]recovery.Report{}}
	for j, v := range key.voters {
		report := recovery.Report{ID: getReplicaID(j), Term: uint64(v.term), Last: getLastPosition(v.log), Membership: members}
		switch node := recovery.GetNode(report.ID); {
		case outcome.runningMask&(1<<j) != 0:
			report.Term = uint64(max(v.term, outcome.fenceTerm))
			report.IsRecovered = v.isRecovered || m.Disabled == PollRecoveredOnly && j != key.self
			report.IsLeader = v.isLeader && v.term >= outcome.fenceTerm || m.Disabled == PollLeader
			p.Reports[node] = report
		case outcome.stoppedMask&(1<<j) != 0:
			if report.IsStopped = true; m.Disabled == CountStoppedLogs {
				report.Last = recovery.Position{}
			}
			p.StoppedReports[node] = report
		}
	}
	p.Self = p.Reports[recovery.GetNode(getReplicaID(key.self))]
	return recovery.Evidence{Poll: p, FenceTerm: uint64(outcome.fenceTerm), IsGracePeriodOver: true}
}

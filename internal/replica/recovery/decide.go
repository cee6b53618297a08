package recovery

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Operators' tools recognize a Decision.Reason by its suffix.
const (
	// OverrideSuffix ends the reason of every Stop.
	OverrideSuffix = "an override is required"
	// WitnessSuffix ends the reason of AwaitWitnesses.
	WitnessSuffix = "to confirm that the log is not a restored copy"
)

// Evidence is all that a replica without a leader knows.
type Evidence struct {
	Poll Poll
	// FenceTerm is the term to which Poll has raised the running voters, or zero.
	FenceTerm uint64
	// IsGracePeriodOver means that the voters have had their time to start, and to elect a leader.
	IsGracePeriodOver bool

	// HasWitnesses is false for the control group.
	HasWitnesses bool
	// Witnesses and Marks, which holds their earlier answers, must be older than Poll.
	Witnesses WitnessPoll
	Marks     []clustermap.CommitMark
	// MissingEntry is the last Decision.MissingEntry of another replica.
	MissingEntry CommittedEntry
	// IsResumed means that an operator has waived the answers that Witnesses lacks.
	IsResumed bool
}

// Action is what a replica must do.
type Action int

// The actions.
const (
	// Wait means that Decision.Awaited may still arrive.
	Wait Action = iota
	// Serve lets the replica take part, above Decision.Floor.
	Serve
	// Stop means that every voter has answered, and committed entries are missing or may be.
	Stop
)

// Awaited is what ends a Wait.
type Awaited int

// The causes of a Wait.
const (
	// AwaitVoters ends with the return of voters, or an override.
	AwaitVoters Awaited = iota + 1
	// AwaitElection ends with a leader, or with the grace period.
	AwaitElection
	// AwaitStoppedLog ends once a running voter has the log of the stopped voter on Decision.BestLogVoter.
	AwaitStoppedLog
	// AwaitWitnesses ends with their answers, or with Evidence.IsResumed.
	AwaitWitnesses
	// AwaitFence ends with a poll that raises the voters' terms above Decision.Floor.Term.
	AwaitFence
	// AwaitOverride means that an operator's override is in effect, and selects the log.
	AwaitOverride
)

// Decision is the result of Decide.
type Decision struct {
	Action  Action
	Awaited Awaited
	Reason  string // for an operator; empty for Serve, AwaitFence and AwaitOverride
	Floor   Floor
	// BestLogVoter goes with AwaitStoppedLog.
	BestLogVoter clustermap.NodeID
	// MissingEntry, with Stop, is a local entry that a running group lacks. Its voters must poll again with it.
	MissingEntry CommittedEntry

	// The remaining fields go with Serve.

	// IsRemoved means that the group runs without the replica's ID, so it must take a new one.
	IsRemoved   bool
	IsColdStart bool
	// AreDrivesRestored means that a quorum of a cold start has hard disks that are older than their logs.
	AreDrivesRestored bool
}

// Decide returns what the replica of e.Poll.Self must do. It is for a replica that has restarted, or has no leader.
func Decide(e Evidence) Decision {
	p, members := e.Poll, e.Poll.GetMembership()
	e.Marks = slices.Concat(e.Marks, e.Witnesses.ListMarks())
	leader, hasLeader := p.FindConfirmedLeader()
	switch {
	case members.Generation > p.Self.Membership.Generation:
		return newWait(AwaitVoters, fmt.Sprintf("joining generation %d, which an override has started", members.Generation))
	case hasLeader:
		return e.decideWarm(leader)
	case len(members.Voters) == 0:
		return newWait(AwaitVoters, "waiting for a replica that has the group's state")
	case p.Self.IsOverridden:
		return newWait(AwaitOverride, "")
	case p.Self.IsRecovered:
		return e.decideLeaderless()
	case len(p.GetRecoveredVoters()) >= members.GetQuorum() && !e.IsGracePeriodOver:
		return newWait(AwaitElection, "waiting for the other voters to elect a leader")
	}
	return e.decideCold()
}

func newWait(awaited Awaited, reason string) Decision {
	return Decision{Action: Wait, Awaited: awaited, Reason: reason}
}

func (e Evidence) decideWarm(leader Report) Decision {
	floor := Floor{Term: leader.Term, Last: leader.Last}
	summary := Summary{Generation: leader.Membership.Generation, Floor: floor}
	// The local log is a witness too, unless an override is about to start a generation without it.
	if own := e.Poll.Self.getCommittedEntry(); !leader.IsOverridden {
		if summary.compareEntry(own, leader); summary.IsRolledBack() {
			decision := summary.newRefusal()
			decision.MissingEntry = own
			return decision
		}
	}
	summary.compareEntry(e.MissingEntry, leader)
	if summary.AddMarks(e.Marks, firstGeneration, leader.History, e.Poll.Self.History); summary.IsRolledBack() {
		return summary.newRefusal()
	}
	if decision, mustWait := e.awaitWitnesses(); mustWait && leader.IsLogUnconfirmed {
		return decision
	}
	return Decision{Action: Serve, Floor: floor, IsRemoved: !e.Poll.GetMembership().Contains(e.Poll.Self.ID)}
}

// decideLeaderless is for a recovered replica, which waits only if Raft itself has no quorum.
func (e Evidence) decideLeaderless() Decision {
	if summary := e.Poll.SummarizeColdStart(); summary.RunningCount < summary.Quorum {
		return summary.newRefusal()
	}
	return newWait(AwaitElection, "")
}

func (e Evidence) decideCold() Decision {
	p, summary := e.Poll, e.Poll.SummarizeColdStart()
	// A mark without a generation may be from before an override. It then outweighs only an incomplete poll.
	assumedGeneration := summary.Generation
	if summary.RunningCount == len(p.GetMembership().Voters) {
		assumedGeneration = firstGeneration
	}
	summary.AddMarks(e.Marks, assumedGeneration, p.Self.History)
	summary.compareEntry(e.MissingEntry, p.Reports[GetNode(summary.BestID)])
	otherCount := summary.RunningCount + len(summary.Stopped) - 1 + p.countPromotedLearners(summary.Floor.Last)
	lacksVoters := len(summary.Absent) > 0 && (!e.IsGracePeriodOver || otherCount < p.getRequiredCount())
	if summary.IsRolledBack() || summary.RunningCount < summary.Quorum || lacksVoters {
		return summary.newRefusal()
	}
	if summary.BestID == 0 && len(summary.Stopped) > 0 {
		decision := newWait(AwaitStoppedLog, summary.describeAwaitedVoters())
		decision.BestLogVoter = summary.bestStoppedNode
		return decision
	}
	confirmed := slices.DeleteFunc(p.GetRecoveredVoters(), func(r Report) bool { return r.IsLogUnconfirmed })
	if decision, mustWait := e.awaitWitnesses(); mustWait && len(confirmed) < p.getRequiredCount() {
		return decision
	}
	if e.FenceTerm == 0 {
		return Decision{Action: Wait, Awaited: AwaitFence, Floor: summary.Floor}
	}
	return Decision{
		Action: Serve, Floor: Floor{Term: max(summary.Floor.Term, e.FenceTerm), Last: summary.Floor.Last},
		IsColdStart: true, AreDrivesRestored: summary.RestoredDriveCount >= summary.Quorum,
	}
}

func (e Evidence) awaitWitnesses() (decision Decision, mustWait bool) {
	names := e.Witnesses.listAwaited()
	if !e.HasWitnesses || e.IsResumed || len(names) == 0 {
		return Decision{}, false
	}
	return newWait(AwaitWitnesses, fmt.Sprintf("waiting for %s %s", strings.Join(names, " and "), WitnessSuffix)), true
}

// newRefusal is for voters that are too few or are rolled back. It is a Wait if another voter may still answer.
func (c Summary) newRefusal() Decision {
	awaited := c.describeAwaitedVoters()
	reason := cmp.Or(awaited, fmt.Sprintf("the voters on nodes %v have lost their state; %s", c.Lost, OverrideSuffix))
	if c.IsRolledBack() {
		reason = c.describeRollback() + "; " + cmp.Or(awaited, OverrideSuffix)
	}
	if awaited != "" {
		return newWait(AwaitVoters, reason)
	}
	return Decision{Action: Stop, Reason: reason}
}

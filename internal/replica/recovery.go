package replica

import (
	"context"
	"encoding/json"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// bootstrapIndex is the index, and the term, at which a new group's log starts.
const bootstrapIndex = 1

const pollingReason = "polling the other voters"

// maxReportedTerms exceeds the elections that a group usually holds before its absent voters return.
const maxReportedTerms = 32

// overrideDuration is how long an operator's override stays in effect.
const overrideDuration = 15 * time.Second

// recoveryState is the Raft loop's part of the recovery protocol, which
// package recovery explains.
type recoveryState struct {
	// polling is set from a restart until the floor is known. All Raft messages are dropped.
	polling          bool
	floor            recovery.Floor
	waitReason       string
	overrideDeadline time.Time
	fenced           []clustermap.NodeID // the nodes whose voters the last override gives up
	// overriddenGeneration is the generation in which the replica has accepted an override, or zero.
	overriddenGeneration uint64
	overriddenLast       position // the end of the log at that time
	isIdentitySaved      bool
}

// isRecovered reports whether the log holds all that the replica may ever have acknowledged.
func (l *raftLoop) isRecovered() bool {
	return !l.recovery.polling && !l.storage.GetLast().IsBehind(l.recovery.floor.Last)
}

// reconcileWithStateMachine decides at start-up whether the log continues the state machine.
func (l *raftLoop) reconcileWithStateMachine() {
	g, storage, state := l.group, l.storage, l.state
	applied := g.config.StateMachine.GetAppliedIndex()
	g.appliedIndex.Store(applied)
	// Without a log, the state machine may still hold an earlier generation's state with the snapshot's index.
	mayBeStale := storage.GetLast().Index == 0 && state.Membership.Generation > 1
	if snapshot := state.Restoring; snapshot.Index != 0 && snapshot.Index == applied && !storage.Contains(snapshot) && !mayBeStale {
		l.appendToLog(snapshot, nil)
	}
	state.Restoring = position{}
	if storage.GetBase().Index == bootstrapIndex {
		applied = max(applied, bootstrapIndex)
	}
	switch {
	case state.ID == 0 && applied == 0:
		state.ID = newReplicaID(g.config.Node)
		if generation, exists := g.host.supersedingGenerations.Load(g.config.ID); exists {
			state.Membership.Generation = generation.(uint64)
		}
	case getNode(state.ID) != g.config.Node || applied < storage.GetBase().Index || applied > storage.GetLast().Index:
		l.discardLog()
		l.replaceIdentity("the log does not continue the state machine")
		l.saveState()
	default:
		state.Commit = max(min(state.Commit, storage.GetLast().Index), applied)
		storage.AppliedIndex, l.dispatchedIndex = applied, applied
		l.recovery = recoveryState{polling: true, isIdentitySaved: true, waitReason: pollingReason}
	}
}

// discardLog makes the replica need a snapshot. It must take a new ID as well. Callers have proof that
// the log is unusable: it is damaged, it contradicts a leader below the commit index, or an operator's override
// has replaced it. Its files and the state machine stay until the snapshot of a leader is durable.
func (l *raftLoop) discardLog() {
	l.appendToLog(position{}, nil)
	l.state.Restoring = position{}
	l.state.Commit, l.storage.AppliedIndex, l.dispatchedIndex, l.truncation.flushedIndex = 0, 0, 0, 0
	l.state.Membership = membership{Generation: max(l.state.Membership.Generation, 1)}
}

// replaceIdentity takes an ID that has promised nothing, and so needs no recovery.
// The leader adds it as a learner and removes the old one.
func (l *raftLoop) replaceIdentity(reason string) {
	l.group.logger.Warn("replica takes a new ID", "reason", reason)
	l.group.host.metrics.rejoins.Inc()
	l.state.ID, l.state.Vote = newReplicaID(l.group.config.Node), 0
	l.recovery = recoveryState{}
}

func (l *raftLoop) rejoin(reason string, keepLog bool) {
	l.restartRaft(func() {
		if !keepLog {
			l.discardLog()
		}
		l.replaceIdentity(reason)
	})
}

// checkAcknowledgedEntry reports whether a heartbeat is safe to step. Raft trusts
// its commit index, and never again sends an entry that it has seen acknowledged.
// A follower that has lost such an entry can only continue under a new ID.
func (l *raftLoop) checkAcknowledgedEntry(heartbeat *raftpb.Message) bool {
	match := position{Term: heartbeat.GetLogTerm(), Index: heartbeat.GetIndex()}
	local := l.storage.GetPosition(match.Index)
	if match.Index > l.storage.GetLast().Index || match.Term != 0 && local.Term != 0 && local != match {
		if isContradicted := match.Index <= l.state.Commit; isContradicted && l.group.config.KeepsSuperseded {
			l.stopAsSuperseded(l.state.Membership.Generation, "its committed entries contradict the leader's")
		} else {
			l.rejoin("the log has lost acknowledged entries", !isContradicted)
		}
		return false
	}
	if match.Term == 0 || l.restoring {
		heartbeat.Commit = nil
	}
	return true
}

// raiseTerm makes the replica ignore leaders below term.
func (l *raftLoop) raiseTerm(term uint64) {
	if term > l.state.Term {
		l.stepLocal(raftpb.MsgForgetLeader, term)
		l.processReady()
	}
}

func (l *raftLoop) setRecoveryFloor(floor recovery.Floor) {
	if l.recovery.polling {
		l.resetElectionTimer(electionRetryTimeout / 2)
	}
	l.raiseTerm(floor.Term)
	floor.Term = max(floor.Term, l.recovery.floor.Term)
	l.recovery.polling, l.recovery.floor, l.recovery.waitReason = false, floor, ""
}

// pollRequest asks a replica for its report.
type pollRequest struct {
	Generation  uint64 `json:"Generation"`  // the highest that the caller knows
	MinimumTerm uint64 `json:"MinimumTerm"` // the replica raises its term to this first
	// Only the release with format version 4 sets the fields below, and its overrides are refused.
	Override           bool                `json:"Override"`
	Fenced             []clustermap.NodeID `json:"Fenced,omitempty"`
	AreReleasesChecked bool                `json:"AreReleasesChecked,omitempty"`
}

func (l *raftLoop) getReport() report {
	var marks recovery.DriveMarks
	if witness := l.group.config.Witness; witness != nil {
		marks = witness.GetDriveMarks()
	}
	loggedVersion, loggedPromotion := l.storage.FindLoggedChange()
	return report{
		ID: l.state.ID, Term: l.state.Term, Last: l.storage.GetLast(),
		Commit:     max(l.state.Commit, l.group.appliedIndex.Load()),
		Membership: l.state.Membership, LoggedVersion: loggedVersion, LoggedPromotion: loggedPromotion,
		IsRecovered: l.isRecovered(), IsLeader: l.getRole() == RoleLeader,
		IsOverridden: l.now.Before(l.recovery.overrideDeadline), Fenced: l.recovery.fenced,
		Fork:        l.group.host.getFork(l.group.config.ID),
		IsRestoring: l.state.Restoring.Index != 0, StoredCommit: marks.Stored, MayRecoverAsLearner: true, ServesOverride: true,
		IsDriveRestored: marks.IsDriveRestored(), History: l.getHistory(), TermStarts: l.storage.ListTermStarts(maxReportedTerms),
	}
}

func (g *Group) servePoll(ctx context.Context, request pollRequest) ([]byte, error) {
	if request.Override {
		g.logger.Warn("refusing an override", "error", errUnauthorizedOverride)
		return nil, errUnauthorizedOverride
	}
	result, err := queryLoop(ctx, g, func(l *raftLoop, reply func(report)) {
		if !l.observeGeneration(request.Generation, poll{}) {
			reply(report{}) // Without an ID it counts as absent, so the caller cannot add its log to another generation.
			return
		}
		if l.recovery.isIdentitySaved && request.MinimumTerm == 0 {
			reply(l.getReport())
			return
		}
		l.raiseTerm(request.MinimumTerm)
		if !l.recovery.isIdentitySaved {
			l.saveState()
		}
		l.runWhenDurable(func() {
			l.recovery.isIdentitySaved = true
			reply(l.getReport())
		})
	})
	if err != nil {
		return nil, err
	}
	return json.Marshal(result)
}

package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Every override starts a generation, and a replica that meets a higher generation leaves its log behind, as retained_replicas.go says.
// The survivors of two overrides may share no replica and no witness, so the clock orders the generations.

// minClockGeneration separates the generations that are Unix milliseconds from the counted ones of earlier releases.
const minClockGeneration = 1 << 32

// clockGenerationStep divides every generation from the clock, and so not the next ones that an earlier release counts from there.
const clockGenerationStep = 10

// IsCountedOverride reports whether generation was started by an override of a release before format version 4.
func IsCountedOverride(generation uint64) bool {
	return generation > 1 && (generation < minClockGeneration || generation%clockGenerationStep != 0)
}

// getNextGeneration returns the generation of an override. It is above markedGeneration too, so
// that the commit marks of lost entries no longer apply, and above those in the log, which an absent voter may have applied.
func (l *raftLoop) getNextGeneration(markedGeneration uint64) uint64 {
	highest := max(l.state.Membership.Generation, markedGeneration)
	for _, logged := range l.storage.ListMemberships(l.dispatchedIndex) {
		highest = max(highest, logged.Generation)
	}
	return GetGenerationAfter(highest, l.now)
}

// startGeneration installs a membership without consensus. It may be called only within restartRaft.
func (l *raftLoop) startGeneration(generation uint64, voters []uint64) {
	if l.storage.GetLast().Index == 0 {
		l.resetLog(position{Term: bootstrapIndex, Index: bootstrapIndex})
	}
	l.state.Membership = membership{Generation: generation, Version: 1, Voters: voters}
	l.recovery = recoveryState{isIdentitySaved: true}
}

// bootstrap creates the group with voters, which are all empty.
func (l *raftLoop) bootstrap(voters []uint64, markedGeneration uint64) {
	generation := markedGeneration + 1
	if l.now.Before(l.recovery.overrideDeadline) {
		generation = l.getNextGeneration(markedGeneration)
	}
	l.restartRaft(func() { l.startGeneration(generation, voters) })
	l.timer.deadline = l.now
}

// becomeOnlyVoter takes a new ID, so that no message of an earlier generation's leader reaches the replica.
// Unless isStateShared, it announces no fork, so every other replica is kept.
func (l *raftLoop) becomeOnlyVoter(markedGeneration uint64, isStateShared bool) {
	l.restartRaft(func() {
		l.replaceIdentity("it starts a generation")
		generation := l.getNextGeneration(markedGeneration)
		if isStateShared {
			l.recordOwnFork(generation, l.storage.GetLast(), false)
		}
		l.startGeneration(generation, []uint64{l.state.ID})
	})
	l.timer.deadline = l.now
}

// isGenerationDue reports whether the replica has accepted an override that has started no generation yet.
// As a leader it then proposes no command.
func (l *raftLoop) isGenerationDue() bool {
	return l.recovery.overriddenGeneration != 0 && l.recovery.overriddenGeneration == l.state.Membership.Generation
}

// advanceGeneration starts the generation of an override that has kept a quorum. That
// happens through the log, so the voters that store the entry keep their logs.
func (l *raftLoop) advanceGeneration() time.Time {
	switch s := l.leadership; {
	case !l.isGenerationDue():
	case s == nil:
		if l.leaderID != 0 && l.now.After(l.recovery.overrideDeadline) &&
			l.storage.GetPosition(l.state.Commit).Term == l.state.Term {
			l.recovery.overriddenGeneration = 0 // The leader has taken no part in the override.
		}
	case l.storage.AppliedIndex >= max(s.firstIndex, s.membershipIndex):
		next := l.state.Membership
		next.Generation = l.getNextGeneration(0)
		next.Version++
		if l.proposeMembership(raftpb.ConfChangeUpdateNode, l.state.ID, next) {
			l.recordOwnFork(next.Generation, l.recovery.overriddenLast, true)
			l.group.logger.Info("starting a generation with the same voters", "generation", next.Generation)
		}
	}
	return time.Time{}
}

// observeGeneration discards or keeps a log that an override has left behind, and reports whether the replica has reached generation.
//
// An unapplied entry may start a higher one. If it never committed, adopting it would make a live group discard its
// logs. If it did, its voters need this log. So the replica stays silent until p shows that they have no quorum left.
func (l *raftLoop) observeGeneration(generation uint64, p poll) (isReached bool) {
	if generation <= l.state.Membership.Generation {
		return true
	}
	for _, logged := range l.storage.ListMemberships(l.dispatchedIndex) {
		if logged.Generation == generation { // from advanceGeneration, so it repeats committed voters
			l.restartRaft(func() { l.adoptMembership(logged) })
			return true
		}
		if logged.Generation > generation && mayFormQuorum(p, logged) {
			if !l.recovery.polling {
				l.restartRaft(func() { l.recovery.polling = true })
			}
			l.recovery.waitReason = fmt.Sprintf("waiting for the voters on nodes %v, which may have started generation %d",
				getNodes(logged.Voters), logged.Generation)
			return false
		}
	}
	if g := l.group; g.config.KeepsSuperseded && g.host.mayHoldLostEntries(g.config.ID, l.storage, generation) {
		l.stopAsSuperseded(generation, fmt.Sprintf("an override has started generation %d", generation))
		return false
	}
	if l.storage.GetLast().Index > 0 || len(l.state.Membership.Voters) > 0 { // a restore adopts voters before it has a log
		l.rejoin("an override has replaced the membership", false)
	}
	l.state.Membership.Generation = generation
	l.saveState()
	return true
}

// mayFormQuorum reports whether a quorum of logged has neither been lost nor joined another override's generation.
func mayFormQuorum(p poll, logged membership) bool {
	remaining := slices.DeleteFunc(getNodes(logged.Voters), func(node clustermap.NodeID) bool {
		return p.Reports[node].Membership.Generation > p.Self.Membership.Generation || slices.Contains(p.NodesWithoutDrive, node)
	})
	return len(remaining) >= logged.GetQuorum()
}

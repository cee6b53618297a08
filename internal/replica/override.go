package replica

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrHasLeader means that a group needs no override.
var ErrHasLeader = errors.New("it has a leader and a quorum, so there is nothing to recover")

// errUnauthorizedOverride refuses the override of the release with format version 4, which any access key can cause.
var errUnauthorizedOverride = errors.New("the override comes from the previous release; send the command to an upgraded node")

// AbsentVotersError refuses an override that would give up replicas which may be intact.
type AbsentVotersError struct {
	Stopped  []clustermap.NodeID // their replica cannot run, but its log is readable
	Unfenced []clustermap.NodeID // they, or their drives, do not answer
}

func (e *AbsentVotersError) Error() string {
	return fmt.Sprintf("the voters on nodes %v may hold acknowledged writes", slices.Concat(e.Stopped, e.Unfenced))
}

// OutdatedReplicasError refuses an override in which replicas of the release with format version 4 would have to take part.
type OutdatedReplicasError struct{ Nodes []clustermap.NodeID }

func (e *OutdatedReplicasError) Error() string {
	return fmt.Sprintf("the replicas on nodes %v run the previous release", e.Nodes)
}

// overrideRequest tells a replica to recover without the voters on Fenced.
type overrideRequest struct {
	Fenced []clustermap.NodeID `json:"fenced"`
}

// NeedsOverride reports whether the replica has heard from every voter, and still cannot recover.
func (s Status) NeedsOverride() bool { return strings.HasSuffix(s.WaitReason, recovery.OverrideSuffix) }

// checkFenced returns an *AbsentVotersError unless each possible voter runs, is proven lost or is in fenced.
// A voter that answers from its log is proven intact, so it cannot be fenced.
func checkFenced(c recovery.Summary, fenced []clustermap.NodeID) error {
	unfenced := slices.DeleteFunc(slices.Concat(c.Absent, c.Failed, c.Unknown), func(node clustermap.NodeID) bool {
		return slices.Contains(fenced, node)
	})
	if len(c.Stopped)+len(unfenced) > 0 {
		return &AbsentVotersError{Stopped: c.Stopped, Unfenced: unfenced}
	}
	return nil
}

// CheckRecovery returns the error with which ForceRecovery would be refused. It changes nothing.
func (h *Host) CheckRecovery(ctx context.Context, group GroupID, nodes []clustermap.NodeID, fenced ...clustermap.NodeID) error {
	return checkOverride(h.pollMembers(ctx, group, nodes), fenced)
}

// pollMembers polls nodes, and every other member that their logs name.
func (h *Host) pollMembers(ctx context.Context, group GroupID, nodes []clustermap.NodeID) poll {
	p := h.pollNodes(ctx, group, nodes, pollRequest{})
	members := p.GetMembership().ListNodes()
	if slices.ContainsFunc(members, func(node clustermap.NodeID) bool { return !slices.Contains(nodes, node) }) {
		p = h.pollNodes(ctx, group, slices.Concat(nodes, members), pollRequest{})
	}
	p.PossibleVoters = nodes // The logs that are left may be older than a move of a vote.
	return p
}

func checkOverride(p poll, fenced []clustermap.NodeID) error {
	if _, hasLeader := p.FindConfirmedLeader(); hasLeader {
		return ErrHasLeader
	}
	return checkMembers(p, fenced)
}

// checkMembers returns an error unless every member runs this release, is proven lost or is in fenced.
func checkMembers(p poll, fenced []clustermap.NodeID) error {
	outdated := slices.DeleteFunc(slices.Sorted(maps.Keys(p.Reports)), func(node clustermap.NodeID) bool {
		return p.Reports[node].ServesOverride
	})
	if len(outdated) > 0 {
		return &OutdatedReplicasError{Nodes: outdated}
	}
	return checkFenced(summarizeOverride(p), fenced)
}

// summarizeOverride is SummarizeColdStart with the logs of learners, which may hold entries that only absent
// voters have acknowledged. If one is better than every voter's, bestID names the learner.
func summarizeOverride(p poll) recovery.Summary {
	summary, members := p.SummarizeColdStart(), p.GetMembership()
	isBestLearner := func(r report, id uint64) bool {
		return r.ID == id && r.Membership.Generation == members.Generation && summary.Floor.Last.IsBehind(r.Last)
	}
	for _, id := range members.Learners {
		if r := p.Reports[getNode(id)]; isBestLearner(r, id) {
			summary.Floor.Last, summary.BestID = r.Last, id
		}
	}
	for _, id := range members.Learners {
		if isBestLearner(p.StoppedReports[getNode(id)], id) {
			summary.Stopped = append(summary.Stopped, getNode(id))
		}
	}
	return summary
}

// ForceRecovery is the operator's override for a group that cannot recover. The replicas on nodes
// continue from the best log among those that run. Acknowledged writes that only the voters on the
// fenced nodes hold are lost. A refusal is ErrHasLeader, an *OutdatedReplicasError or an *AbsentVotersError.
func (h *Host) ForceRecovery(ctx context.Context, group GroupID, nodes []clustermap.NodeID, fenced ...clustermap.NodeID) error {
	p := h.pollMembers(ctx, group, nodes)
	if err := checkOverride(p, fenced); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*pollTimeout) // RecordOverride syncs a file.
	defer cancel()
	var calls sync.WaitGroup
	var acceptedCount atomic.Int32
	for node := range p.Reports {
		calls.Go(func() {
			_, err := peer{h.transport, group, node}.call(ctx, rpc.ClassInteractive, methodOverride, overrideRequest{Fenced: fenced})
			if err == nil {
				acceptedCount.Add(1)
			}
		})
	}
	if calls.Wait(); acceptedCount.Load() == 0 {
		return fmt.Errorf("no replica of group %d on nodes %v has accepted the override", group, nodes)
	}
	return nil
}

// serveOverride ignores the request while the replica has a leader.
func (g *Group) serveOverride(ctx context.Context, request overrideRequest) ([]byte, error) {
	if g.GetLeader() != 0 {
		return nil, nil
	}
	if err := g.recordOverride(false); err != nil {
		return nil, err
	}
	return queryLoop(ctx, g, func(l *raftLoop, reply func([]byte)) {
		if l.leaderID == 0 {
			g.logger.Warn("operator override: recovering without the absent voters; acknowledged writes may be lost")
			l.recovery.overriddenGeneration, l.recovery.fenced = l.state.Membership.Generation, request.Fenced
			l.recovery.overriddenLast, l.recovery.overrideDeadline = l.storage.GetLast(), l.now.Add(overrideDuration)
		}
		reply(nil)
	})
}

func (g *Group) recordOverride(isChosen bool) error {
	if g.config.RecordOverride == nil {
		return nil
	}
	if err := g.config.RecordOverride(isChosen); err != nil {
		g.logger.Error("refusing an override that cannot be recorded", "error", err)
		return fmt.Errorf("record the override: %w", err)
	}
	return nil
}

// recoverByOverride continues with the voters that run. If they are no quorum, or lack committed entries or a
// learner's, the replica with the best log becomes the only voter of a new generation, and the others rejoin it.
func (s *supervisor) recoverByOverride(p poll) {
	summary := summarizeOverride(p)
	summary.AddMarks(s.marks, 1, p.ListHistories()...)
	switch {
	case checkFenced(summary, p.Self.Fenced) != nil: // a voter has fallen silent since the operator's command
	case summary.RunningCount >= summary.Quorum && !summary.IsRolledBack() &&
		!slices.Contains(p.GetMembership().Learners, summary.BestID):
		s.setFloor(p.Self, summary.Floor)
	case summary.BestID == p.Self.ID:
		s.group.logger.Warn("operator override: this replica becomes the only voter",
			"lastIndex", summary.Floor.Last.Index, "fenced", p.Self.Fenced, "lost", summary.Lost)
		s.update(p.Self, func(l *raftLoop) {
			l.raiseTerm(summary.Floor.Term)
			l.becomeOnlyVoter(summary.Commit.Generation, true)
		})
	}
}

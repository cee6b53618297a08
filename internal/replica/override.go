package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// ErrHasLeader means that a group needs no override.
var ErrHasLeader = errors.New("it has a leader and a quorum, so there is nothing to recover")

// errUncheckedOverride applies to groups with GroupConfig.RecordOverride, whose lost entries have results outside the group.
var errUncheckedOverride = errors.New("the override comes from an earlier release; send the command to an upgraded node")

// AbsentVotersError refuses an override that would give up replicas which may be intact.
type AbsentVotersError struct {
	Stopped  []clustermap.NodeID // their replica cannot run, but its log is readable
	Unfenced []clustermap.NodeID // they, or their drives, do not answer
}

func (e *AbsentVotersError) Error() string {
	return fmt.Sprintf("the voters on nodes %v may hold acknowledged writes", slices.Concat(e.Stopped, e.Unfenced))
}

// OutdatedLearnerError refuses an override whose best log is on a learner that runs a release which cannot continue from it.
type OutdatedLearnerError struct{ Node clustermap.NodeID }

func (e *OutdatedLearnerError) Error() string {
	return fmt.Sprintf("the learner on node %d has the best log, but runs the previous release", e.Node)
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
	summary := summarizeOverride(p)
	if node := getNode(summary.BestID); slices.Contains(p.GetMembership().Learners, summary.BestID) &&
		!p.Reports[node].MayRecoverAsLearner {
		return &OutdatedLearnerError{Node: node}
	}
	return checkFenced(summary, fenced)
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
// fenced nodes hold are lost. It returns ErrHasLeader or an *AbsentVotersError if it is refused.
func (h *Host) ForceRecovery(ctx context.Context, group GroupID, nodes []clustermap.NodeID, fenced ...clustermap.NodeID) error {
	p := h.pollMembers(ctx, group, nodes)
	if err := checkOverride(p, fenced); err != nil {
		return err
	}
	nodes = slices.Concat(nodes, p.GetMembership().ListNodes())
	if h.sendOverride(ctx, group, nodes, p) == 0 {
		return fmt.Errorf("no replica of group %d answered on nodes %v", group, nodes)
	}
	if len(fenced) > 0 { // a request of its own, because a release of format version 2 refuses the field
		h.pollNodes(ctx, group, nodes, pollRequest{Fenced: fenced})
	}
	return nil
}

// sendOverride returns the number of replicas on nodes that have answered.
// Those that run an earlier release according to p would refuse AreReleasesChecked as an unknown field.
func (h *Host) sendOverride(ctx context.Context, group GroupID, nodes []clustermap.NodeID, p poll) int {
	var current, outdated []clustermap.NodeID
	for _, node := range nodes {
		if r, hasAnswered := p.Reports[node]; hasAnswered && !r.MayRecoverAsLearner {
			outdated = append(outdated, node)
		} else {
			current = append(current, node)
		}
	}
	return len(h.pollNodes(ctx, group, outdated, pollRequest{Override: true}).Reports) +
		len(h.pollNodes(ctx, group, current, pollRequest{Override: true, AreReleasesChecked: true}).Reports)
}

// recoverByOverride continues with the voters that run. If they are no quorum, or lack committed entries or a
// learner's, the replica with the best log becomes the only voter of a new generation, and the others rejoin it.
func (s *supervisor) recoverByOverride(p poll) {
	summary := summarizeOverride(p)
	summary.AddWitness(s.witnessed, 1)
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
			l.becomeOnlyVoter(summary.Commit.Generation)
		})
	}
}

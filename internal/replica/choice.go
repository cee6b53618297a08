package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// Replicas whose state machines differ share one log, and may have a leader. The operator
// ends that by choosing one, which becomes the only voter of a new generation.

// ErrChoiceBehind refuses a choice that would give up entries of the log.
var ErrChoiceBehind = errors.New("its replica does not run, or lacks log entries that another one has")

// choiceRequest holds what the chosen replica, whose ID is ReplicaID, must start above.
type choiceRequest struct {
	ReplicaID        uint64 `json:"replica_id"`
	Term             uint64 `json:"term"`
	MarkedGeneration uint64 `json:"marked_generation"`
}

// CheckChoice returns the error with which ForceChoice would be refused. It changes nothing.
func (h *Host) CheckChoice(ctx context.Context, group GroupID, nodes []clustermap.NodeID, chosen clustermap.NodeID, fenced []clustermap.NodeID) error {
	_, err := planChoice(h.pollMembers(ctx, group, nodes), chosen, fenced)
	return err
}

// ForceChoice makes the group continue from the state machine on chosen. It returns nil once every other replica that ran has left
// the old generation, in which a quorum could otherwise go on. A refusal is ErrChoiceBehind, an *OutdatedReplicasError or an *AbsentVotersError.
func (h *Host) ForceChoice(ctx context.Context, group GroupID, nodes []clustermap.NodeID, chosen clustermap.NodeID, fenced []clustermap.NodeID) error {
	p := h.pollMembers(ctx, group, nodes)
	request, err := planChoice(p, chosen, fenced)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, overrideDuration)
	defer cancel()
	var generation uint64
	if err := (peer{h.transport, group, chosen}).callJSON(ctx, methodChoose, request, &generation); err != nil {
		return err
	}
	for remaining := slices.Sorted(maps.Keys(p.Reports)); ; {
		reports := h.pollNodes(ctx, group, remaining, pollRequest{Generation: generation}).Reports
		remaining = slices.DeleteFunc(remaining, func(node clustermap.NodeID) bool { return reports[node].Membership.Generation >= generation })
		if len(remaining) == 0 {
			return nil
		}
		if wait.Sleep(ctx, minPollInterval) != nil {
			return fmt.Errorf("the replicas on nodes %v have not confirmed generation %d; keep them off unless they reach node %d", remaining, generation, chosen)
		}
	}
}

func planChoice(p poll, chosen clustermap.NodeID, fenced []clustermap.NodeID) (choiceRequest, error) {
	if err := checkMembers(p, fenced); err != nil {
		return choiceRequest{}, err
	}
	summary, r := summarizeOverride(p), p.Reports[chosen]
	if r.Last.Index == 0 || r.IsRestoring || r.Membership.Generation != summary.Generation || r.Last.IsBehind(summary.Floor.Last) {
		return choiceRequest{}, ErrChoiceBehind
	}
	return choiceRequest{ReplicaID: r.ID, Term: summary.Floor.Term, MarkedGeneration: summary.Commit.Generation}, nil
}

// serveChoice returns the new generation.
func (g *Group) serveChoice(ctx context.Context, request choiceRequest) ([]byte, error) {
	if err := g.recordOverride(true); err != nil {
		return nil, err
	}
	generation, err := queryLoop(ctx, g, func(l *raftLoop, reply func(uint64)) {
		if l.state.ID != request.ReplicaID || l.restoring {
			reply(0)
			return
		}
		g.logger.Warn("operator override: this replica is chosen, and becomes the only voter", "lastIndex", l.storage.GetLast().Index)
		l.raiseTerm(request.Term)
		l.becomeOnlyVoter(request.MarkedGeneration, false)
		reply(l.state.Membership.Generation)
	})
	// A replica that has stopped meanwhile may not have stored the generation.
	if err = cmp.Or(err, context.Cause(g.ctx)); err != nil {
		return nil, err
	} else if generation == 0 {
		return nil, fmt.Errorf("replica %d has changed since it was polled", request.ReplicaID)
	}
	return json.Marshal(generation)
}

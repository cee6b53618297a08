package replica

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// CompareWithVoter runs compare. It returns nil only if the state machines of this replica and
// of the voter on node held prefixes of one log meanwhile, so that they must be equal at equal indexes.
func (g *Group) CompareWithVoter(ctx context.Context, node clustermap.NodeID, compare func() error) error {
	before, err := g.identifySharedLog(ctx, node)
	if err != nil {
		return err
	}
	if err := compare(); err != nil {
		return err
	}
	after, err := g.identifySharedLog(ctx, node)
	if err == nil && after != before {
		err = fmt.Errorf("the log shared with node %d has changed from %+v to %+v", node, before, after)
	}
	return err
}

type sharedLog struct{ generation, term, localID, voterID uint64 }

// identifySharedLog fails unless both logs end with an entry of the present leader. A replica that an override
// or a rollback has left with another history gets such an entry only after a snapshot has replaced its state.
func (g *Group) identifySharedLog(ctx context.Context, node clustermap.NodeID) (sharedLog, error) {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var voter report
	if err := (peer{g.host.transport, g.config.ID, node}).callJSON(ctx, methodPoll, pollRequest{}, &voter); err != nil {
		return sharedLog{}, err
	}
	self, err := queryLoop(ctx, g, func(l *raftLoop, reply func(report)) { reply(l.getReport()) })
	if err != nil {
		return sharedLog{}, err
	}
	isCurrent := func(r report) bool {
		return r.IsRecovered && !r.IsRestoring && self.Membership.IsVoter(r.ID) &&
			r.Membership.Generation == self.Membership.Generation && r.Term == self.Term && r.Last.Term == self.Term
	}
	if !isCurrent(self) || !isCurrent(voter) {
		return sharedLog{}, fmt.Errorf("this replica and that of node %d are not both current voters in term %d", node, self.Term)
	}
	return sharedLog{self.Membership.Generation, self.Term, self.ID, voter.ID}, nil
}

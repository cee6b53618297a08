package replica

import (
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Integrity is what the owner of a state machine knows from comparing it with those of the other voters.
type Integrity uint32

// The results of a comparison. A replica stores entries and votes with each of them.
const (
	IntegrityAccepted Integrity = iota
	// IntegrityUnknown declines transfers of the leadership.
	IntegrityUnknown
	// IntegrityDiverged also makes IsLeader false, and refuses to send snapshots. The replica still
	// campaigns, because it may have the only complete log, and then transfers the leadership.
	IntegrityDiverged
)

var errDiverged = errors.New("the leader's state machine has diverged from another voter's")

// SetIntegrity replaces GroupConfig.InitialIntegrity. It does not end the context of GroupConfig.Lead.
func (g *Group) SetIntegrity(integrity Integrity) { g.integrity.Store(uint32(integrity)) }

// GetIntegrity returns the last value of SetIntegrity, or GroupConfig.InitialIntegrity.
func (g *Group) GetIntegrity() Integrity { return Integrity(g.integrity.Load()) }

// HasDiverged reports whether the integrity is IntegrityDiverged.
func (g *Group) HasDiverged() bool { return g.GetIntegrity() == IntegrityDiverged }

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
	var voter report // pollNodes would also make the transport refuse the processes that the voter refuses.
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

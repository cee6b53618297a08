package control

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// While one pool has every control replica, its loss leaves none from which `pool abandon` could override the group.
// So no other pool receives slots in that time, and `pool add` ends it before it returns.

// voteWaitInterval is how often a command checks whether the control group has changed its voters.
const voteWaitInterval = 20 * time.Millisecond

// listPoolsAwaitingVote returns the pools that accept slots, and whose data the loss of one other pool would strand.
func (t *leaderTerm) listPoolsAwaitingVote(m *clustermap.Map) (pools []*clustermap.Pool) {
	votingPools := map[clustermap.PoolID]bool{}
	for _, voter := range t.group.GetStatus().Voters {
		if node := m.GetNode(voter); node != nil {
			votingPools[node.Pool] = true
		}
	}
	if len(votingPools) > 1 || m.GetFormatVersion() < clustermap.FormatVersion5 {
		return nil
	}
	for index := range m.Pools {
		if pool := &m.Pools[index]; pool.AcceptsSlots() && !votingPools[pool.ID] {
			pools = append(pools, pool)
		}
	}
	return pools
}

// spreadControlVotes returns nil once no pool awaits a vote. The caller must not hold mapLock.
func (c *mapChanger) spreadControlVotes(ctx context.Context) error {
	if len(c.listPoolsAwaitingVote(c.getState().Map)) == 0 {
		return nil
	}
	if err := c.applyDecision(policy.MembershipDecision{Kind: controlstate.KindVoterChange, Decide: policy.MoveControlVotes}); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	for {
		pools := c.listPoolsAwaitingVote(c.getState().Map)
		if len(pools) == 0 {
			return nil
		} else if !waitForSignal(ctx, nil, voteWaitInterval) {
			return fmt.Errorf("%s takes no data until a second pool has a vote in the control group; "+
				"that follows by itself once its nodes and the control voters are up", pools[0].Name)
		}
	}
}

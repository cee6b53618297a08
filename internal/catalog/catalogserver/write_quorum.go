package catalogserver

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// checkWriteQuorum returns catalog.ErrUnavailable unless a commit needs more voters than the set's
// parity. A new generation starts with one voter, which answers reads while the others copy its catalog.
func (s *Set) checkWriteQuorum() error {
	pool, err := s.getPool()
	if err != nil {
		return err
	}
	voterCount, requiredCount := len(s.group.GetStatus().Voters), 2*pool.ParityShards
	if voterCount < requiredCount { // An eviction gives up redundancy, and may leave fewer members.
		requiredCount = min(requiredCount, len(s.server.config.View.GetMap().GetVoters(s.ID())))
	}
	// A replica that knows no voter does not lead, and its refusal sends the client to another.
	if voterCount > 0 && voterCount < requiredCount {
		return fmt.Errorf("%w: %w: set %d has %d, and needs %d",
			catalog.ErrUnavailable, catalog.ErrTooFewVoters, s.ID(), voterCount, requiredCount)
	}
	return nil
}

func (s *Set) getPool() (*clustermap.Pool, error) {
	if current := s.server.config.View.GetMap(); current != nil {
		if pool := current.GetSetPool(s.ID()); pool != nil {
			return pool, nil
		}
	}
	return nil, fmt.Errorf("%w: the cluster map has no set %d", catalog.ErrUnavailable, s.ID())
}

// needsWriteQuorum is false for the entries with which a leader starts its term, and for the control group's.
// That group stores them too, and cannot give the set new drives before they are applied.
// Nor may the release wait for voters, because their kept catalogs can take the space that they need.
func needsWriteQuorum(op catalog.Opcode) bool {
	switch op {
	case catalog.OpKeepExtents, catalog.OpSkipPositions, catalog.OpSkipUnconfirmedExtentIDs, catalog.OpRaiseFormat,
		catalog.OpApplySettings, catalog.OpApplySettingsDelta, catalog.OpApplyEpoch, catalog.OpSeal, catalog.OpAcquire,
		catalog.OpQuarantineExtents, catalog.OpEndDeferrals, catalog.OpConfirmHold, catalog.OpApplySettingsPage,
		catalog.OpReleaseRetainedExtentsForKey:
		return false
	default:
		return true
	}
}

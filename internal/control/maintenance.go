package control

import (
	"time"

	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
)

// runMaintenanceLoop makes the map changes that need no operator.
func (c *coordinator) runMaintenanceLoop() {
	witnessTime, decisions := time.Now(), append(policy.ListMembershipDecisions(),
		policy.MembershipDecision{Kind: controlstate.KindCatalogVoterChange, Decide: policy.ReplaceLockedLeaders},
		policy.MembershipDecision{Kind: controlstate.KindCatalogVoterChange, Decide: policy.ReplaceSlowLeader},
		policy.MembershipDecision{Kind: controlstate.KindCatalogVoterChange, Decide: policy.SelectIdleLeaders})
	for {
		if !waitForSignal(c.ctx, nil, getMaintenanceInterval(c.getState().Map)) {
			return
		}
		c.logBackgroundError("complete an abandonment", c.completeAbandonments())
		c.logBackgroundError("rebuild the handoffs", c.maps.rebuildHandoffs())
		c.logBackgroundError("align the slots of overridden sets", c.maps.reconcileOverriddenSets())
		c.logBackgroundError("raise the format version", c.maps.raiseLoggedFormat())
		c.logBackgroundError("update diversions", c.diverter.updateDiversions())
		c.monitor.checkSetsWithSwappedDrives()
		for _, decision := range decisions {
			c.logBackgroundError(string(decision.Kind), c.maps.applyDecision(decision))
		}
		m := c.getState().Map
		c.publisher.isClusterFull.Store(m.IsFull(c.monitor.collectDriveSpace(m)))
		if time.Since(witnessTime) >= witnessInterval {
			witnessTime = time.Now()
			c.logBackgroundError("record commit indexes", c.monitor.recordCommits())
			c.logBackgroundError("record the sets' figures", c.monitor.recordSetStatistics())
		}
	}
}

func (c *mapChanger) applyDecision(decision policy.MembershipDecision) error {
	return c.changeMapAutomatically(decision.Kind, func(change *controlstate.MapChange) bool {
		subjects := decision.Decide(c.monitor.takeSnapshot(0), change.Map)
		change.Operation.Subject = phrase.FormatList(subjects)
		return len(subjects) > 0
	})
}

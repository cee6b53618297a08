package control

import (
	"time"
)

// runMaintenanceLoop makes the map changes that need no operator.
func (c *coordinator) runMaintenanceLoop() {
	witnessTime, decisions := time.Now(), append(listMembershipDecisions(),
		membershipDecision{kindCatalogVoterChange, (*clusterSnapshot).replaceSlowLeader})
	for {
		if !waitForSignal(c.ctx, nil, getMaintenanceInterval(c.getState().Map)) {
			return
		}
		c.logBackgroundError("rebuild the handoffs", c.maps.rebuildHandoffs())
		c.logBackgroundError("update diversions", c.diverter.updateDiversions(0))
		c.monitor.checkSetsWithSwappedDrives()
		for _, decision := range decisions {
			c.logBackgroundError(string(decision.kind), c.maps.applyDecision(decision))
		}
		m := c.getState().Map
		c.publisher.isClusterFull.Store(m.IsFull(c.monitor.collectDriveSpace(m)))
		if time.Since(witnessTime) >= witnessInterval {
			witnessTime = time.Now()
			c.logBackgroundError("record commit indexes", c.monitor.recordCommits())
			c.logBackgroundError("record the sets' figures", c.monitor.recordSetFigures())
		}
	}
}

func (c *mapChanger) applyDecision(decision membershipDecision) error {
	return c.changeMapAutomatically(decision.kind, func(change *mapChange) bool {
		subjects := decision.decide(c.monitor.takeSnapshot(0), change.Map)
		change.Operation.Subject = formatList(subjects)
		return len(subjects) > 0
	})
}

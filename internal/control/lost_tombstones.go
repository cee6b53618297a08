package control

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// watchForOverriddenSets marks tombstones as lost once a set reports an override, which is not in the control log.
// An abandonment and a restore set the mark with their deletion hold.
func (c *settingsChanger) watchForOverriddenSets() {
	isOverridden := func(set clustermap.SetID) bool { return c.monitor.getSetObservation(set).Summary.Generation > 1 }
	for waitForSignal(c.ctx, nil, getMaintenanceInterval(c.getState().Map)) && !c.getState().Settings.MayHaveLostTombstones() {
		if s := c.getState(); s.GetFormatVersion() >= clustermap.FormatVersion5 && slices.ContainsFunc(s.Map.ListLiveSets(), isOverridden) {
			c.logBackgroundError("mark tombstones as lost", c.markTombstonesLost())
		}
	}
}

func (c *settingsChanger) markTombstonesLost() error {
	if err := c.checkNotRolledBack(c.ctx, controlstate.Request{}); err != nil {
		return err
	}
	c.settingsLock.lock()
	defer c.settingsLock.unlock()
	s := c.getState()
	change := s.Settings.BeginChange(s.GetFormatVersion())
	change.MarkTombstonesLost()
	next, err := change.Commit()
	return c.commitDecision(controlstate.Command{Settings: next}, err)
}

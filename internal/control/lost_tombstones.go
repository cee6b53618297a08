package control

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// watchForOverriddenSets marks tombstones as lost once a set reports an override, which is not in the control log.
// An abandonment and a restore set the mark with their deletion hold.
func (c *settingsChanger) watchForOverriddenSets() {
	isOverridden := func(set clustermap.SetID) bool { return c.monitor.getSetObservation(set).Summary.Generation > 1 }
	for waitForSignal(c.ctx, nil, getMaintenanceInterval(c.getState().Map)) && !c.getState().Settings.MayHaveLostTombstones() {
		if s := c.getState(); s.GetFormatVersion() >= clustermap.FormatVersion5 && slices.ContainsFunc(s.Map.ListLiveSets(), isOverridden) {
			c.logBackgroundError("mark tombstones as lost", c.commitOwnChange(c.ctx, markTombstonesLost{}))
		}
	}
}

type markTombstonesLost struct{}

// Apply implements settings.Command.
func (markTombstonesLost) Apply(c *settings.Change) error {
	c.MarkTombstonesLost()
	return nil
}

package control

import (
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/settings"
)

// watchForOverriddenSets marks tombstones as lost once a set reports an override, which is not in the control log.
// An abandonment and a restore set the mark with their deletion hold.
func (c *settingsChanger) watchForOverriddenSets() {
	for waitForSignal(c.ctx, nil, getMaintenanceInterval(c.getState().Map)) {
		s := c.getState()
		for _, set := range s.Map.ListLiveSets() {
			generation := c.monitor.getSetObservation(set).Summary.Generation
			if s.GetFormatVersion() >= clustermap.FormatVersion5 && generation > 1 && generation > s.Settings.GetTombstoneLoss(set).Generation {
				c.logBackgroundError("mark tombstones as lost", c.commitOwnChange(c.ctx, markTombstonesLost{set, generation}))
			}
		}
	}
}

type markTombstonesLost struct {
	set        clustermap.SetID
	generation uint64
}

// Apply implements settings.Command.
func (command markTombstonesLost) Apply(c *settings.Change) error {
	c.Epoch++ // The set already serves, so the next map may be activated before every set has the mark.
	c.MarkTombstonesLost(command.set, command.generation)
	return nil
}

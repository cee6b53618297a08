package control

import (
	"context"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/settings"
)

// watchForOverriddenSets records the losses that the sets report, which are not in the control log.
// An abandonment and a restore place their deletion hold themselves.
func (c *settingsChanger) watchForOverriddenSets() {
	for waitForSignal(c.ctx, nil, getMaintenanceInterval(c.getState().Map)) {
		for _, set := range c.getState().Map.ListLiveSets() {
			s, observation := c.getState(), c.monitor.getSetObservation(set)
			switch generation := observation.Summary.Generation; {
			case observation.Summary.UnheldLoss != nil:
				if !observation.IsDown() {
					c.logBackgroundError("hold the deletions after a loss", c.holdDeletionsAfterLoss(set))
				}
			case s.GetFormatVersion() >= clustermap.FormatVersion5 && generation > 1 && generation > s.Settings.GetTombstoneLoss(set).Generation:
				c.logBackgroundError("mark tombstones as lost", c.commitOwnChange(c.ctx, markTombstonesLost{set, generation}))
			}
		}
	}
}

// holdDeletionsAfterLoss places the hold for the UnheldLoss of set, and confirms it once the sets that answer have applied it.
func (c *settingsChanger) holdDeletionsAfterLoss(set clustermap.SetID) error {
	ctx, cancel := context.WithTimeout(c.ctx, 2*clusterhealth.SetCallTimeout+2*setApplyTimeout)
	defer cancel()
	summary, err := c.catalogs.GetSummary(ctx, set) // An observation may precede the confirmation, and the hold's release.
	if err != nil || summary.UnheldLoss == nil || summary.UnheldLoss.Position == 0 {
		return err
	}
	if err := c.commitOwnChange(ctx, recordSetLoss{set, summary, c.getState().Map}); err != nil {
		return err
	}
	revision := c.getState().Settings.Revision
	if err := c.waitForSettings(false); err != nil {
		return err
	}
	return c.catalogs.ConfirmHold(ctx, set, catalog.ConfirmHoldCommand{Position: summary.UnheldLoss.Position, SettingsRevision: revision})
}

// recordSetLoss places the deletion holds for summary.UnheldLoss.
type recordSetLoss struct {
	set        clustermap.SetID
	summary    clustermap.SetSummary
	clusterMap *clustermap.Map
}

// Apply implements settings.Command.
func (command recordSetLoss) Apply(c *settings.Change) error {
	loss, generation := command.summary.UnheldLoss, command.summary.Generation
	if loss.HasLostSettings {
		if err := c.HoldDeletionsAfterRestorations(); err != nil {
			return err
		}
	}
	if !loss.HasLostEntries {
		return nil
	}
	hold := settings.PlaceDeletionHold{Set: command.set, Cause: settings.HoldAfterOverride}
	if generation <= 1 {
		hold.Cause = settings.HoldAfterRollback
	}
	for _, assignment := range command.clusterMap.Assignments {
		// The lost entries may have changed any slot that has been handed off since.
		if assignment.Owner == command.set || assignment.Epoch >= loss.Epoch {
			hold.Slots = append(hold.Slots, assignment.Slots)
		}
	}
	if err := (markTombstonesLost{command.set, generation}).Apply(c); err != nil {
		return err
	}
	return hold.Apply(c)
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

// waitForDeletionHold returns once set has no UnheldLoss, so that `status` shows the hold, or after holdTimeout.
func (r *groupRecoverer) waitForDeletionHold(set clustermap.SetID) {
	ctx, cancel := context.WithTimeout(r.ctx, holdTimeout)
	defer cancel()
	for {
		summary, err := r.agent.services.Catalog.GetSummary(ctx, set)
		if err == nil && summary.UnheldLoss == nil || !waitForSignal(ctx, nil, probeRetryInterval) {
			return
		}
	}
}

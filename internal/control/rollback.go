package control

import (
	"context"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/fault"
)

const rollbackRemedy = "put the original drives back. Only if they are gone, stop a majority of the control voters and run " +
	"`poolstore cluster recover control --fence` with their names, which gives up the lost buckets and keys"

// checkRevisionLogged returns an error if set has applied a revision of the settings that the control log lacks.
// That happens if the drives of all nodes were restored from a copy, and their catalogs were not.
func (t *leaderTerm) checkRevisionLogged(ctx context.Context, set clustermap.SetID, revision uint64) error {
	if revision <= t.getState().Settings.Revision {
		return nil
	}
	if !t.confirmLeadership(ctx) { // a successor may have logged it
		return errInterrupted
	}
	s := t.getState()
	cause := fmt.Sprintf("set %d has revision %d of the settings, and the control group only %d", set, revision,
		s.Settings.Revision)
	t.agent.config.Faults.SetReportFor(2*getSetPollInterval(s.Map)+clusterhealth.SetCallTimeout,
		fault.Report{Kind: fault.ControlRolledBack, Cause: cause, Remedy: rollbackRemedy})
	return fmt.Errorf("%w: it was rolled back: %s; %s", ErrUnavailable, cause, rollbackRemedy)
}

// checkNotRolledBack must precede a change of the settings. After a rollback, the
// sets would ignore it, and a new bucket would get the ID and the objects of a lost one.
// So a new bucket needs an answer of every set in this term.
func (c *settingsChanger) checkNotRolledBack(ctx context.Context, request controlstate.Request) error {
	_, isLogged := c.getState().FindOperation(request.ID)
	needsEverySet := request.Kind == controlstate.KindBucketCreate && !isLogged
	silent, err := c.monitor.waitForSets(func(_ clustermap.SetID, observation clusterhealth.SetObservation) bool {
		return observation.Err == nil || observation.Summary.Leader != 0 || !needsEverySet && observation.IsDown()
	})
	if err != nil {
		return err
	}
	if needsEverySet && len(silent) > 0 {
		return fmt.Errorf("%w: no answer from %s", ErrUnavailable, c.monitor.describeSets(c.getState().Map, silent))
	}
	for _, set := range c.getState().Map.ListLiveSets() {
		if err := c.checkRevisionLogged(ctx, set, c.monitor.getSetObservation(set).Summary.SettingsRevision); err != nil {
			return err
		}
	}
	return nil
}

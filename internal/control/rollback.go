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
	"`poolstore cluster recover control --fence` with their names, which gives up the lost buckets, keys and pool states"

// checkSummaryLogged returns an error if set has applied settings or a map that the control log lacks.
// That happens if the drives of all nodes were restored from a copy, and their catalogs were not.
func (t *leaderTerm) checkSummaryLogged(ctx context.Context, set clustermap.SetID, summary clustermap.SetSummary) error {
	var cause string
	s := t.getState()
	switch {
	case summary.SettingsRevision > s.Settings.Revision:
		cause = fmt.Sprintf("set %d has revision %d of the settings, and the control group only %d", set,
			summary.SettingsRevision, s.Settings.Revision)
	case summary.SettingsRevision == s.Settings.Revision && s.HasLostSettings(summary):
		cause = fmt.Sprintf("set %d and the control group have different settings with revision %d", set, s.Settings.Revision)
	case summary.Epoch > s.LastEpoch:
		cause = fmt.Sprintf("set %d has epoch %d of the map, and the control group only %d", set, summary.Epoch, s.LastEpoch)
	default:
		return nil
	}
	if !t.confirmLeadership(ctx) { // a successor may have logged it
		return errInterrupted
	}
	if s.IsRestorationUnconfirmed { // The operator has given up what the set has, so only the numbers are too low.
		revisionCount := summary.SettingsRevision - min(summary.SettingsRevision, s.Settings.Revision)
		t.agent.voterHost.missingSkip.Store(max(1, uint32(revisionCount), uint32(summary.Epoch-min(summary.Epoch, s.LastEpoch))))
		t.cancel()
		return errInterrupted
	}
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
	return c.monitor.checkSummariesLogged(ctx)
}

// checkSummariesLogged must precede a change of the map, which would reuse a lost epoch and hide the rollback.
func (h *healthMonitor) checkSummariesLogged(ctx context.Context) error {
	for _, set := range h.getState().Map.ListLiveSets() {
		if err := h.checkSummaryLogged(ctx, set, h.getSetObservation(set).Summary); err != nil {
			return err
		}
	}
	return nil
}

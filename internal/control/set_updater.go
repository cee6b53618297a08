package control

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/control/internal/policy"
	"github.com/poolstore/poolstore/internal/replica"
)

// setUpdater performs the steps that ChooseSetStep names.
type setUpdater struct {
	*leaderTerm
	monitor   *healthMonitor
	maps      *mapChanger
	settings  *settingsChanger
	setWakeup broadcaster
}

// runSetWorker brings one set up to date with the state, and polls its summary.
func (u *setUpdater) runSetWorker(set clustermap.SetID) {
	for u.ctx.Err() == nil {
		wakeup, s := u.setWakeup.getChannel(), u.getState()
		if pool := s.Map.GetSetPool(set); pool == nil || pool.State == clustermap.PoolRetired {
			return
		}
		observation := u.monitor.getSetObservation(set)
		step := policy.ChooseSetStep(s, set, u.monitor.getSetObservation)
		untilDue := getSetPollInterval(s.Map) - time.Since(observation.StartTime)
		if step.Kind == policy.StepNone && untilDue > 0 {
			waitForSignal(u.ctx, wakeup, untilDue)
		} else if u.contactSet(s, set, step) != nil {
			u.setWakeup.notifyAll() // the set's sources stop waiting for it
			waitForSignal(u.ctx, nil, setRetryInterval)
		}
	}
}

// contactSet performs step, and records the set's summary.
func (u *setUpdater) contactSet(s *controlstate.State, set clustermap.SetID, step policy.SetStep) (err error) {
	// The catalog client routes by this node's own view, which may not have a new set yet.
	u.agent.changed.waitUntil(u.ctx, clusterhealth.SetCallTimeout, func() bool {
		m := u.agent.GetMap()
		return m.Epoch >= s.Map.Epoch || m.GetSet(set) != nil
	})
	ctx, cancel := context.WithTimeout(u.ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	startTime := time.Now()
	var summary clustermap.SetSummary
	switch step.Kind {
	case policy.StepApplySettings:
		err = u.applySettings(ctx, set, s.Settings)
	case policy.StepFenceAbandoned:
		err = u.catalogs.FenceAbandonedSets(ctx, set, policy.BuildFenceCommand(s))
	case policy.StepAdvanceHandoffs:
		err = u.advanceHandoffs(ctx, s, set, step.Handoffs)
	case policy.StepApplyEpoch:
		err = u.catalogs.ApplyEpoch(ctx, set, policy.BuildEpochCommand(s, set))
	}
	if err == nil {
		summary, err = u.catalogs.GetSummary(ctx, set)
	}
	if err == nil {
		u.agent.services.Replicas.ReportMissingMark(u.ctx, s.Map.GetSet(set), summary, s.GetWitnessedMark(set))
		err = u.recordOverride(ctx, set, summary)
	}
	if u.ctx.Err() != nil {
		return errInterrupted
	}
	u.monitor.recordSetSummary(set, startTime, summary, err)
	_ = u.checkSummaryLogged(ctx, set, summary) // it reports to `status` by itself
	return err
}

// recordOverride adds a new generation of set to the history, which the command that started it may not have reached.
// It precedes the observation, and so the commit mark of that generation and any end of a run that is based on it.
func (u *setUpdater) recordOverride(ctx context.Context, set clustermap.SetID, summary clustermap.SetSummary) error {
	s := u.getState()
	generation, witnessed := summary.Generation, max(s.WitnessedGenerations[set], 1)
	if generation <= witnessed {
		return nil
	}
	operation := controlstate.Operation{
		ID: fmt.Sprintf("set-%d-%d", set, generation), Kind: controlstate.KindForcedRecovery, Subject: fmt.Sprint("set ", set),
		Actor: controlstate.ClusterActor, Time: u.getTime(), State: controlstate.OperationApplied,
		Message: fmt.Sprintf("the set has started generation %d", generation),
	}
	if _, exists := s.FindOperation(operation.ID); exists {
		return nil
	}
	if summary.IntactParent == witnessed { // Otherwise there may have been another override in between.
		operation.Message += controlstate.HadQuorumSuffix
	} else if isRestored, err := u.agent.services.IsRestoredCompletely(ctx, set, generation); err != nil {
		return err
	} else if isRestored {
		operation.Message += controlstate.RestoredSuffix
	}
	if startTime := time.UnixMilli(int64(generation)).UTC(); !replica.IsCountedOverride(generation) && startTime.Before(operation.Time) {
		operation.Time = startTime
	}
	return u.commitCommand(controlstate.Command{Operation: &operation})
}

// advanceHandoffs takes the next step of each handoff at once. Writes to a slot
// wait between its seal and its acquisition, so no step queues behind another.
func (u *setUpdater) advanceHandoffs(ctx context.Context, s *controlstate.State, set clustermap.SetID, handoffs []controlstate.Handoff) error {
	generation := u.monitor.getSetObservation(set).Summary.Generation // Only this worker changes it.
	sealErr := u.checkSealable(ctx, s, set)
	if sealErr != nil {
		handoffs = s.ListAcquirable(set)
	}
	_, errs := mapConcurrently(handoffs, func(h controlstate.Handoff) (struct{}, error) {
		return struct{}{}, u.advanceHandoff(ctx, h, generation)
	})
	return cmp.Or(sealErr, cmp.Or(errs...))
}

// checkSealable withholds the seals of an overridden set that reconcileOverriddenSets has yet to correct. A seal would give its
// outdated source lists the highest epoch. Every error is ErrFenced, because any other suspends the alignment.
func (u *setUpdater) checkSealable(ctx context.Context, s *controlstate.State, set clustermap.SetID) error {
	unsealed := s.ListUnsealed(set)
	if len(unsealed) == 0 || !u.maps.needsReconciliation(set) {
		return nil
	}
	tables, lastOwners, err := u.maps.fetchLastOwners(ctx, s.Map.ListLiveSets())
	if err != nil {
		return fmt.Errorf("%w: overridden set %d seals no slots until every set answers: %w", catalog.ErrFenced, set, err)
	}
	for _, handoff := range unsealed {
		if tables.isUnsealable(handoff) || tables.hasOutdatedOwnership(handoff, lastOwners) {
			return fmt.Errorf("%w: overridden set %d has lost earlier handoffs of the slots to seal at epoch %d",
				catalog.ErrFenced, set, handoff.ID.Epoch)
		}
	}
	return nil
}

func (u *setUpdater) advanceHandoff(ctx context.Context, h controlstate.Handoff, generation uint64) error {
	if h.Output != nil {
		if err := u.catalogs.Acquire(ctx, h.ID.Target, h.ID.Epoch, h.Output); err != nil {
			return fmt.Errorf("acquire slots: %w", err)
		}
		return u.commitCommand(controlstate.Command{Acquired: &controlstate.AcquireOutcome{ID: h.ID}})
	}
	output, err := u.catalogs.SealInGeneration(ctx, h.ID.Source, generation, catalog.SealCommand{Epoch: h.ID.Epoch, Slots: h.Slots})
	if err != nil {
		return fmt.Errorf("seal slots: %w", err)
	}
	return u.commitCommand(controlstate.Command{Sealed: &controlstate.SealOutcome{ID: h.ID, Output: output}})
}

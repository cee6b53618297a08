package control

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// setUpdater performs the steps that chooseSetStep names.
type setUpdater struct {
	*leaderTerm
	monitor   *healthMonitor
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
		step := s.chooseSetStep(set, u.monitor.getSetObservation)
		untilDue := getSetPollInterval(s.Map) - time.Since(observation.startTime)
		if step.kind == stepNone && untilDue > 0 {
			waitForSignal(u.ctx, wakeup, untilDue)
		} else if u.contactSet(s, set, step) != nil {
			u.setWakeup.notifyAll() // the set's sources stop waiting for it
			waitForSignal(u.ctx, nil, setRetryInterval)
		}
	}
}

// contactSet performs step, and records the set's summary.
func (u *setUpdater) contactSet(s *state, set clustermap.SetID, step setStep) (err error) {
	// The catalog client routes by this node's own view, which may not have a new set yet.
	u.agent.changed.waitUntil(u.ctx, setCallTimeout, func() bool {
		m := u.agent.GetMap()
		return m.Epoch >= s.Map.Epoch || m.GetSet(set) != nil
	})
	ctx, cancel := context.WithTimeout(u.ctx, setCallTimeout)
	defer cancel()
	startTime := time.Now()
	var summary clustermap.SetSummary
	switch step.kind {
	case stepApplySettings:
		err = u.catalogs.ApplySettings(ctx, set, s.Settings)
	case stepAdvanceHandoffs:
		err = u.advanceHandoffs(ctx, step.handoffs)
	case stepApplyEpoch:
		err = u.catalogs.ApplyEpoch(ctx, set, s.buildEpochCommand(set))
	}
	if err == nil {
		summary, err = u.catalogs.GetSummary(ctx, set)
	}
	if u.ctx.Err() != nil {
		return errInterrupted
	}
	u.monitor.recordSetSummary(set, startTime, summary, err)
	return err
}

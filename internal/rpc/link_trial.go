package rpc

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/trial"
	"github.com/poolstore/poolstore/internal/wait"
)

// All nodes pause their background transfers for the first pauseTime of each second of the wall clock.
const pauseTime, pauseSettlingTime = 120 * time.Millisecond, 30 * time.Millisecond

// linkTrial has the two rivals of the budgets: the gate of f5cd6ea, and one that backs off only for its own delay.
type linkTrial struct {
	ownDelayGate              *admission.Gate
	pausedDelay, runningDelay movingAverage
	lastProbeTime             atomic.Int64
}

func (l *Link) startTrial() {
	l.trial.ownDelayGate = l.NewSibling(processorResource)
	trial.OnChange(func() {
		if rate := trial.Get("budget"); rate > 0 {
			l.sendGate.SetCapacity(rate * 2e6)
			l.receiveGate.SetCapacity(rate * 2e6)
		}
	})
}

func (t *linkTrial) recordDelay(delay, roundTrip time.Duration) {
	if trial.Get("rival") == 0 {
		return
	}
	if phase := time.Duration(time.Now().Nanosecond()); phase-roundTrip > pauseTime {
		t.runningDelay.nanoseconds.Add(int64(delay-t.runningDelay.getValue()) / 100)
	} else if phase-roundTrip > pauseSettlingTime && phase < pauseTime+roundTrip {
		t.pausedDelay.addSample(delay)
	}
	t.ownDelayGate.RecordDelay(t.runningDelay.getValue() - t.pausedDelay.getValue())
}

func (l *Link) admitPiece(ctx context.Context, gate *admission.Gate) error {
	switch {
	case !l.IsLimited(admission.GetClass(ctx)):
		return context.Cause(ctx)
	case trial.Get("old") > 0:
		return l.Admit(ctx, pieceBytes)
	case trial.Get("rival") > 0:
		if l.isProbeDue.CompareAndSwap(false, true) {
			time.AfterFunc(probeInterval, l.sendProbe)
		}
		if err := l.trial.ownDelayGate.Wait(ctx, pieceBytes); err != nil {
			return err
		}
		phase := time.Duration(time.Now().Nanosecond())
		if phase >= pauseTime {
			return nil
		}
		if second := time.Now().Unix(); l.trial.lastProbeTime.Swap(second) != second {
			for due := pauseSettlingTime; due < pauseTime; due += 10 * time.Millisecond {
				time.AfterFunc(due-phase, l.sendProbe)
			}
		}
		if err := wait.Sleep(ctx, pauseTime-phase); err != nil {
			return err
		}
		return l.trial.ownDelayGate.Wait(ctx, 1)
	}
	return gate.Wait(ctx, pieceBytes)
}

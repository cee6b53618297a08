package migration

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/settings"
)

const (
	// maxSuspendDuration is how long a paused walk keeps its scans, buffers and open extents, so that a short pause
	// repeats no work. After it the walk ends, and the resume starts a new one. It is below attemptTimeout.
	maxSuspendDuration = time.Minute
	// windowPollInterval bounds the time to notice that the daily window has opened or closed.
	windowPollInterval = 500 * time.Millisecond
)

var errLongPause = fmt.Errorf("migration has been paused for %v", maxSuspendDuration)

// pauseGate blocks the steps of all walks on this node while the operator has paused migration, or the daily window is
// closed. Leaders and workers each follow their own settings and clock: the gate affects only progress, never safety.
type pauseGate struct {
	view settings.View
	now  func() time.Time
	// yieldToClients is throttle.Service.YieldMove. Only a source's leader calls it, and its workers wait for their permits.
	yieldToClients func(context.Context) error
	// set, unless nil, is the source that this node leads. Settings that are older than the set's may lack a pause.
	set *catalogserver.Set
}

func (g pauseGate) forSet(set *catalogserver.Set) pauseGate {
	g.set = set
	return g
}

func (g pauseGate) isPaused() bool {
	settings := g.view.GetSettings()
	return settings.GetMigration().IsPausedAt(g.now()) || g.set != nil && settings.Revision < g.set.GetSettingsRevision()
}

// waitUntilResumed precedes each step that uses a drive, the network or a log. It also waits for the end of an overload.
// It fails with errLongPause after a pause of maxSuspendDuration.
func (g pauseGate) waitUntilResumed(ctx context.Context) error {
	if g.set != nil {
		if err := g.yieldToClients(ctx); err != nil {
			return err
		}
	}
	return g.waitForPauseEnd(ctx)
}

func (g pauseGate) waitForPauseEnd(ctx context.Context) error {
	if !g.isPaused() {
		return nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, maxSuspendDuration, errLongPause)
	defer cancel()
	return g.waitForState(ctx, false)
}

// waitForState returns when g.isPaused() equals isPaused.
func (g pauseGate) waitForState(ctx context.Context, isPaused bool) error {
	for {
		changed := g.view.Changed()
		if g.isPaused() == isPaused {
			return nil
		}
		select {
		case <-changed:
		case <-time.After(windowPollInterval):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// watchPauses ends the walk in a long pause, and keeps a short one from counting towards its deadlines.
func (w *walk) watchPauses() {
	for w.ctx.Err() == nil && w.gate.waitForState(w.ctx, true) == nil {
		startTime := time.Now()
		w.pauseCount.Add(1)
		if err := w.gate.waitForPauseEnd(w.ctx); err != nil {
			w.cancel(err)
		}
		w.tasks.excludePause(startTime)
	}
}

// excludePause postpones each deadline by its part of the time since startTime.
func (k *taskTracker) excludePause(startTime time.Time) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	now := time.Now()
	postpone := func(instant time.Time) time.Time { return now.Add(min(instant.Sub(startTime), 0)) }
	for t := range k.tasks {
		t.blockedTime = postpone(t.blockedTime)
		if t.current != nil {
			t.current.activityTime = postpone(t.current.activityTime)
		}
	}
	for target, progressTime := range k.progressTimes {
		k.progressTimes[target] = postpone(progressTime)
	}
}

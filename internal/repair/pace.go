package repair

import (
	"cmp"
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/wait"
)

// While a set serves clients, compaction and scrubbing pause after each step for a multiple
// of the time that the step took. Steps take longer as the drives, network or CPU
// get busier, so the work slows down with them, and it never stops.
const (
	compactionPauseFactor = 3 // A quarter of the time keeps up with deletes.
	scrubPauseFactor      = 9 // A tenth reads a hard disk of 8 TB in about a scrubPeriod.
	// maxPause keeps one stalled step from stopping the work for minutes.
	maxPause = 5 * time.Second

	// minBusyRate is the rate of log entries and reads, per second, at which a set counts as serving clients.
	// An idle set's own entries and probes stay far below it.
	minBusyRate = 100
)

func newPace(getPauseFactor func() int) extent.Pace {
	stepStart := time.Now()
	return func(ctx context.Context) error {
		if pause := min(time.Since(stepStart)*time.Duration(getPauseFactor()), maxPause); pause > 0 {
			if err := wait.Sleep(ctx, pause); err != nil {
				return err
			}
		}
		stepStart = time.Now()
		return ctx.Err()
	}
}

// newGatedPace is newPace followed by waitUntilResumed, whose time does not count as a part of the next step.
func newGatedPace(waitUntilResumed extent.Pace, getPauseFactor func() int) extent.Pace {
	pace := newPace(getPauseFactor)
	return func(ctx context.Context) error {
		err := cmp.Or(pace(ctx), waitUntilResumed(ctx))
		pace = newPace(getPauseFactor)
		return err
	}
}

// NewScanPace returns a Pace that uses half of a core while isThrottled returns true.
func NewScanPace(isThrottled func() bool, waitUntilResumed extent.Pace) extent.Pace {
	return newGatedPace(waitUntilResumed, func() int {
		if isThrottled() {
			return 1
		}
		return 0
	})
}

// needsPauses reports whether the set serves clients from drives whose schedulers do not put them first.
func (w *setWorker) needsPauses() bool { return w.isBusy.Load() && !w.hasHardDisks.Load() }

func (w *setWorker) getPauseFactor(busyFactor int) int {
	if w.needsPauses() {
		return busyFactor
	}
	return 0
}

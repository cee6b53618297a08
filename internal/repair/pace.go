package repair

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// RecordsPerScanStep takes about two milliseconds, for which a scan holds an iterator.
	RecordsPerScanStep = 4096
	// scanStepBytes is the transfer that takes as much CPU time as a step of a scan.
	scanStepBytes = 256 << 10

	// A periodic scrub uses a tenth of the time, which reads a hard disk of 8 TB in about a scrubPeriod.
	scrubPauseFactor = 9
	// maxScrubPause keeps one stalled step from stopping the scrub for minutes.
	maxScrubPause = 5 * time.Second
)

// NewScanPace returns a Pace that has link admit the CPU time of each step of a scan.
func NewScanPace(link *rpc.Link) extent.Pace {
	return func(ctx context.Context) error { return link.Admit(ctx, scanStepBytes) }
}

// newScrubPace spreads a periodic scrub over its period. The drives admit the reads of any scrub.
func newScrubPace(status *ScrubStatus) extent.Pace {
	stepStart := time.Now()
	return func(ctx context.Context) error {
		if status.IsRequested {
			return ctx.Err()
		}
		defer func() { stepStart = time.Now() }()
		return wait.Sleep(ctx, min(time.Since(stepStart)*scrubPauseFactor, maxScrubPause))
	}
}

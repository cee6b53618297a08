package progress

import "math"

const (
	// maxStepBytes is the work by which a job's reports may lag: one read buffer.
	maxStepBytes = 64 << 20
	// limitTolerance is the fraction by which a job that its Limit holds may deviate from it. VersionBytes is
	// approximate, and a token bucket loses credit while nothing waits.
	limitTolerance = 0.1
)

// Limit is a fixed throttle of a job. The zero value is none.
//
// While a job keeps up with its limit, the limit is a better forecast than the measured rate: it is known
// from the start, and does not depend on the sizes that happened to come first.
type Limit struct {
	BytesPerSecond float64
	VersionBytes   float64 // what the throttle charges for each version, besides its body
}

// getSeconds returns how long amount takes at the limit.
func (l Limit) getSeconds(amount Amount) float64 {
	return (float64(amount.Bytes) + l.VersionBytes*float64(amount.Versions)) / l.BytesPerSecond
}

// limitTracker compares a job with its Limit.
type limitTracker struct {
	Limit
	last sample
	// These sum the elapsed time and the work's time at the limit, decaying over minForecastWindow.
	elapsedSeconds, workSeconds float64
}

func (t *limitTracker) addSample(next sample, isStalled bool) {
	previous := t.last
	if t.last = next; t.BytesPerSecond == 0 || previous.time.IsZero() || isStalled {
		return
	}
	elapsedSeconds := next.time.Sub(previous.time).Seconds()
	workSeconds := t.getSeconds(next.done) - t.getSeconds(previous.done)
	decay := math.Exp(-elapsedSeconds / minForecastWindow.Seconds())
	t.elapsedSeconds, t.workSeconds = decay*t.elapsedSeconds+elapsedSeconds, decay*t.workSeconds+workSeconds
}

// isLimiting reports whether the job keeps up with a limit.
func (t *limitTracker) isLimiting() bool {
	return t.BytesPerSecond > 0 && t.workSeconds+maxStepBytes/t.BytesPerSecond >= (1-limitTolerance)*t.elapsedSeconds
}

func (t *limitTracker) getRemainingSeconds(total Amount) float64 {
	return t.getSeconds(total) - t.getSeconds(t.last.done)
}

package progress

import "math"

const (
	// maxStepBytes is the most work that a job does between two reports: one read buffer.
	maxStepBytes = 64 << 20
	// limitTolerance is the fraction by which a job that its Limit holds may deviate from it. VersionBytes is
	// approximate, and a token bucket loses credit while nothing waits.
	limitTolerance = 0.1
)

// Limit is a fixed throttle of a job. The zero value is none.
//
// Under a low limit, a job with large bodies advances in a few steps with long waits between them. Its measured rate
// then depends on the instant of the measurement, so the limit itself is the better forecast.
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
	// lagSeconds is the time that the job has waited for work that it has not reported yet. It is negative after a step
	// that the job has not waited for yet. It decays by limitTolerance, so that a steady deviation does not accumulate.
	lagSeconds float64
	// These sum the elapsed time and the work's time at the limit, decaying over minForecastWindow.
	elapsedSeconds, workSeconds float64
}

func (t *limitTracker) addSample(next sample, isStalled bool) {
	previous := t.last
	if t.last = next; t.BytesPerSecond == 0 || previous.time.IsZero() || isStalled {
		t.lagSeconds = 0
		return
	}
	elapsedSeconds := next.time.Sub(previous.time).Seconds()
	workSeconds := t.getSeconds(next.done) - t.getSeconds(previous.done)
	decay := math.Exp(-elapsedSeconds / minForecastWindow.Seconds())
	t.elapsedSeconds, t.workSeconds = decay*t.elapsedSeconds+elapsedSeconds, decay*t.workSeconds+workSeconds
	lagSeconds := t.lagSeconds + elapsedSeconds - workSeconds
	magnitude := max(math.Abs(lagSeconds)-limitTolerance*elapsedSeconds, 0)
	t.lagSeconds = math.Copysign(min(magnitude, maxStepBytes/t.BytesPerSecond), lagSeconds)
}

// isLimiting reports whether the job keeps up with a limit.
func (t *limitTracker) isLimiting() bool {
	return t.BytesPerSecond > 0 && t.workSeconds+maxStepBytes/t.BytesPerSecond >= (1-limitTolerance)*t.elapsedSeconds
}

func (t *limitTracker) getRemainingSeconds(total Amount) float64 {
	return t.getSeconds(total) - t.getSeconds(t.last.done) - t.lagSeconds
}

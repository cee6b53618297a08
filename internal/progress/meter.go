// Package progress turns observations of a long job into its rate and its remaining time. It performs no I/O.
package progress

import (
	"math"
	"slices"
	"time"
)

const (
	// versionCostBytes is how many body bytes take as long to move as one record. The same 80 machines
	// moved 810 MB of an archive, or 100,000 small versions, in a second.
	versionCostBytes = 8192
	// rateWindow is the history behind the rate. It spans several batches, and follows a change within a minute.
	rateWindow = time.Minute
	// The remaining time rests on the last half of the job, at least on minForecastWindow,
	// because the load of the clients varies over a job of days.
	minForecastWindow = 10 * time.Minute
	// A gap in the progress is an interruption if it exceeds both minInterruption and
	// interruptionFactor times the usual gap. Until then, the rate holds.
	minInterruption    = 5 * time.Second
	interruptionFactor = 5
	// historyResolution is the ratio of the history's length to the distance of its newest samples.
	historyResolution = 2000
)

// Amount is a quantity of work.
type Amount struct{ Versions, Bytes int64 }

// GetCost returns the number of body bytes that take as long as a.
func (a Amount) GetCost() float64 { return float64(a.Bytes) + versionCostBytes*float64(a.Versions) }

func (a Amount) addDifference(from, to Amount) Amount {
	return Amount{a.Versions + to.Versions - from.Versions, a.Bytes + to.Bytes - from.Bytes}
}

// sample is the work done by a time.
type sample struct {
	time time.Time
	done Amount
}

// Meter measures one job. Its history leaves out the time and the work of each stall, so the
// figures are those of the running job as soon as it resumes. The zero value has seen nothing.
type Meter struct {
	// recent holds the observations that showed progress within minInterruption, and the one before them.
	recent []sample
	// history is on a clock, and has totals, that stand still during a stall.
	history    []sample
	usualGap   time.Duration
	hasStalled bool // since the last progress
	// wasInterrupted keeps a second long gap in the history: the job has then become slower.
	wasInterrupted bool
	// pauseTime is the start of the current pause, or zero. pausedDuration is the length of all earlier ones.
	pauseTime      time.Time
	pausedDuration time.Duration
	limit          limitTracker
}

// Forecast is a Meter's result.
type Forecast struct {
	VersionsPerSecond, BytesPerSecond float64
	// RemainingSeconds is nil while the job has no measurable rate.
	RemainingSeconds *float64
}

// SetPaused stops or restarts the meter's clock at now, so that a pause affects no figure.
func (m *Meter) SetPaused(now time.Time, isPaused bool) {
	if wasPaused := !m.pauseTime.IsZero(); isPaused && !wasPaused {
		m.pauseTime = now
	} else if wasPaused && !isPaused {
		m.pausedDuration, m.pauseTime = m.pausedDuration+now.Sub(m.pauseTime), time.Time{}
	}
}

// subtractPauses converts now to the meter's clock.
func (m *Meter) subtractPauses(now time.Time) time.Time {
	if !m.pauseTime.IsZero() {
		now = m.pauseTime
	}
	return now.Add(-m.pausedDuration)
}

// AddObservation takes the total that is done at now. A lower total than before counts as no progress.
func (m *Meter) AddObservation(now time.Time, done Amount, isStalled bool) {
	now = m.subtractPauses(now)
	m.hasStalled = m.hasStalled || isStalled
	if len(m.recent) == 0 {
		m.recent = []sample{{now, done}}
	}
	last := m.recent[len(m.recent)-1]
	done = Amount{max(done.Versions, last.done.Versions), max(done.Bytes, last.done.Bytes)}
	m.limit.addSample(sample{now, done}, isStalled)
	if done == last.done {
		return
	}
	gap := now.Sub(last.time)
	isInterrupted := len(m.history) > 1 && m.isInterruption(gap) && !m.wasInterrupted
	if len(m.history) == 0 { // the time before the first progress says nothing about the rate
		m.history = []sample{{}}
	} else if !m.hasStalled && !isInterrupted {
		m.extendHistory(gap, last.done, done)
	}
	m.hasStalled, m.wasInterrupted = isStalled, isInterrupted
	m.recent = dropOlderSamples(append(m.recent, sample{now, done}), minInterruption)
}

// SetLimit tells the meter the job's throttle, and forgets the rate that was measured under the previous one.
func (m *Meter) SetLimit(limit Limit) {
	m.history, m.usualGap, m.limit = nil, 0, limitTracker{Limit: limit}
}

// IsLimited reports whether the Limit decides the job's rate.
func (m *Meter) IsLimited() bool { return m.limit.isLimiting() }

// GetFraction returns the share of total that is done. It weighs versions against bytes by the time that they take.
func (m *Meter) GetFraction(total Amount) float64 {
	if len(m.recent) == 0 || total == (Amount{}) {
		return 0
	}
	done := m.recent[len(m.recent)-1].done
	if m.IsLimited() {
		return m.limit.getSeconds(done) / m.limit.getSeconds(total)
	}
	return done.GetCost() / total.GetCost()
}

func (m *Meter) isInterruption(gap time.Duration) bool {
	return gap > max(minInterruption, interruptionFactor*m.usualGap)
}

func (m *Meter) extendHistory(gap time.Duration, from, to Amount) {
	count := len(m.history)
	last := m.history[count-1]
	next := sample{last.time.Add(gap), last.done.addDifference(from, to)}
	if m.usualGap = (3*m.usualGap + gap) / 4; count == 1 {
		m.usualGap = gap
	}
	length := next.time.Sub(time.Time{})
	if count > 1 && last.time.Sub(m.history[count-2].time) < length/historyResolution {
		m.history = m.history[:count-1]
	}
	m.history = dropOlderSamples(append(m.history, next), max(minForecastWindow, length/2))
}

// dropOlderSamples keeps the samples within window of the last one, and the one before them.
func dropOlderSamples(samples []sample, window time.Duration) []sample {
	start := samples[len(samples)-1].time.Add(-window)
	index, _ := slices.BinarySearchFunc(samples, start, func(s sample, t time.Time) int { return s.time.Compare(t) })
	return samples[max(index-1, 0):]
}

func measureRates(first, last sample) (versionsPerSecond, bytesPerSecond float64) {
	seconds, done := last.time.Sub(first.time).Seconds(), Amount{}.addDifference(first.done, last.done)
	if seconds <= 0 {
		return 0, 0
	}
	return float64(done.Versions) / seconds, float64(done.Bytes) / seconds
}

// GetIdleTime returns the time since the last progress, or since the first observation.
func (m *Meter) GetIdleTime(now time.Time) time.Duration {
	if len(m.recent) == 0 {
		return 0
	}
	return m.subtractPauses(now).Sub(m.recent[len(m.recent)-1].time)
}

// GetForecast returns the figures for a job whose whole size is total.
func (m *Meter) GetForecast(now time.Time, total Amount) Forecast {
	forecast := m.extrapolateHistory(now, total)
	if m.IsLimited() && !m.hasStalled && !m.limit.last.time.IsZero() {
		forecast.RemainingSeconds = roundSeconds(m.limit.getRemainingSeconds(total))
	}
	return forecast
}

func roundSeconds(seconds float64) *float64 { return new(math.Round(10*max(seconds, 0)) / 10) }

func (m *Meter) extrapolateHistory(now time.Time, total Amount) (forecast Forecast) {
	idleTime, now := m.GetIdleTime(now), m.subtractPauses(now)
	if len(m.recent) == 0 || m.isInterruption(idleTime) {
		return forecast
	}
	last := m.recent[len(m.recent)-1]
	if m.hasStalled { // only some of the work may have stalled
		current := dropOlderSamples(append(slices.Clip(m.recent), sample{now, last.done}), minInterruption)
		forecast.VersionsPerSecond, forecast.BytesPerSecond = measureRates(current[0], sample{now, last.done})
		return forecast
	}
	if len(m.history) < 2 {
		return forecast
	}
	newest := m.history[len(m.history)-1]
	forecast.VersionsPerSecond, forecast.BytesPerSecond = measureRates(dropOlderSamples(m.history, rateWindow)[0],
		newest)
	if versionsPerSecond, bytesPerSecond := measureRates(m.history[0], newest); versionsPerSecond+bytesPerSecond > 0 {
		seconds := (total.GetCost()-last.done.GetCost())/(bytesPerSecond+versionCostBytes*versionsPerSecond) - idleTime.Seconds()
		forecast.RemainingSeconds = roundSeconds(seconds)
	}
	return forecast
}

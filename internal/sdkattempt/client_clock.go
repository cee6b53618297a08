package sdkattempt

import (
	"cmp"
	"fmt"
	"time"
)

// ClientClock bounds a leader's clock by those of its clients, so that one that is far ahead neither refuses attempts nor
// forgets retries. A gateway has compared each signing time with its own clock.
type ClientClock struct {
	// An attempt without a signature of its own has its gateway's time, and that can be the leader.
	latestSigned, latestUnsigned int64
}

// ObserveAttempt returns ErrTooOld if a retry of attempt, which belongs to w, may have been forgotten.
func (c *ClientClock) ObserveAttempt(attempt Attempt, w *Write, now time.Time) error {
	switch {
	case attempt.IsZero():
		return nil
	case w.IsZero() || w.SigningTime != 0:
		c.latestSigned = max(c.latestSigned, attempt.SigningTime)
	default:
		c.latestUnsigned = max(c.latestUnsigned, attempt.SigningTime)
	}
	if age := now.Sub(w.ArrivalTime); !w.IsZero() && age > MaxAge { // this holds in a term without other attempts too
		return fmt.Errorf("%w: it arrived %v ago", ErrTooOld, age.Round(time.Second))
	}
	return attempt.CheckAge(c.GetConfirmedTime(now))
}

// GetConfirmedTime returns now, or the latest signing time if that is earlier.
func (c *ClientClock) GetConfirmedTime(now time.Time) time.Time {
	return time.Unix(min(now.Unix(), cmp.Or(c.latestSigned, c.latestUnsigned)), 0)
}

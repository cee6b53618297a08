package controlstate

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/sdkattempt"
	"github.com/poolstore/poolstore/internal/settings"
)

// A bucket change whose client has given up must not follow that client's later ones. As for the writes of a key, there are three rules:
//
//   - The gateway names a revision of the settings that it read before it checked its client. If the bucket has changed since,
//     the change is refused, and the gateway checks its client again. An update has that in LeaderRequest.ExpectedRevision.
//     A bucket that does not exist has no entry, so a creation or deletion is compared with State.BucketOperations.
//   - An SDK's retry is stored, and its earlier attempts are refused.
//   - From format version 6, the leader's sdkattempt.History refuses a change that its client's later one has overtaken.
//     That also covers the attempts of a retry that is no longer stored.

// BucketRetries holds the last maxOperations retries among the bucket changes. It needs format version 5.
type BucketRetries struct {
	Attempts []sdkattempt.Attempt `json:"attempts"`
	// DroppedHorizon is the latest signing time of an attempt that an older retry can supersede, or zero.
	DroppedHorizon int64 `json:"dropped_horizon,omitempty"`
}

// discardFutureHorizon returns zero for a horizon that only a wrong clock can have caused.
// It would refuse every SDK's bucket changes until the true time reaches it.
func discardFutureHorizon(horizon int64, now time.Time) int64 {
	if horizon > now.Add(time.Hour).Unix() {
		return 0
	}
	return horizon
}

func (r *BucketRetries) recordAttempt(attempt sdkattempt.Attempt, now time.Time) {
	if !attempt.IsRetry() || slices.Contains(r.Attempts, attempt) {
		return
	}
	if len(r.Attempts) == maxOperations {
		r.DroppedHorizon = max(discardFutureHorizon(r.DroppedHorizon, now), discardFutureHorizon(r.Attempts[0].GetHorizon(), now))
	}
	r.Attempts = appendBounded(r.Attempts, attempt, maxOperations)
}

func (r *BucketRetries) checkAttempt(attempt sdkattempt.Attempt, hasHistory bool, now time.Time) error {
	if attempt.IsZero() {
		return nil
	}
	if !hasHistory && attempt.SigningTime <= discardFutureHorizon(r.DroppedHorizon, now) {
		return fmt.Errorf("%w, or may have been: over %d bucket changes were retried within 30 minutes of this one's signature or later",
			sdkattempt.ErrSuperseded, maxOperations)
	}
	for _, retry := range r.Attempts {
		if err := attempt.CheckAgainst(retry); err != nil {
			return err
		}
	}
	return nil
}

// CheckBucketChangeOrder returns an error if request may have been abandoned before a change that is logged.
func (s *State) CheckBucketChangeOrder(request *LeaderRequest, now time.Time) error {
	return cmp.Or(s.BucketRetries.checkAttempt(request.Attempt, !request.Write.IsZero(), now),
		s.checkBucketUnchanged(request.Name, request.CheckedRevision))
}

func (s *State) checkBucketUnchanged(name string, checkedRevision uint64) error {
	for index, operation := range s.BucketOperations {
		followsDroppedOnes := index == 0 && len(s.BucketOperations) == maxOperations
		if checkedRevision != 0 && operation.BaseRevision >= checkedRevision && (operation.Subject == name || followsDroppedOnes) {
			return settings.ErrBucketChanged
		}
	}
	return nil
}

// GetBucketChangeTime returns a time at or after the last change of the bucket name, or zero if there was none.
func (s *State) GetBucketChangeTime(name string) (latest time.Time) {
	for index, operation := range s.BucketOperations {
		followsDroppedOnes := index == 0 && len(s.BucketOperations) == maxOperations
		if (operation.Subject == name || followsDroppedOnes) && operation.Time.After(latest) {
			latest = operation.Time
		}
	}
	return latest
}

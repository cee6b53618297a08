// Package peer tracks the peers on which a job has failed, so that its next attempts go to others.
// A peer is a node or a set or, for a URLSelector, a URL of another site or of an import's source.
//
// A failure says little about other jobs: a relay may lack its link to one leader, and an importing node its link to
// the source. So each job has its own Tracker. Whether a member of a set answers at all is known to package extent.
// A Tracker only steers traffic, and no safety property depends on it.
package peer

import (
	"sync"
	"time"
)

// Tracker holds a penalty for each peer that has failed. Its zero value is empty, and it is safe for concurrent use.
type Tracker[ID comparable] struct {
	mutex       sync.Mutex
	penaltyEnds map[ID]time.Time
}

// RecordFailure starts a penalty for id, in place of any earlier one.
func (t *Tracker[ID]) RecordFailure(id ID, penalty time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.penaltyEnds == nil {
		t.penaltyEnds = map[ID]time.Time{}
	}
	t.penaltyEnds[id] = time.Now().Add(penalty)
}

// GetRemainingPenalty returns for how long after now id is to be avoided, or zero.
func (t *Tracker[ID]) GetRemainingPenalty(id ID, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.penaltyEnds[id].Sub(now), 0)
}

// IsAvoidedUntilProbed is for a job that risks no request on a peer that has failed. It returns true until probe has
// succeeded. It calls probe in the background whenever the peer's penalty has ended, and starts another penalty.
func (t *Tracker[ID]) IsAvoidedUntilProbed(id ID, penalty time.Duration, probe func() error) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	penaltyEnd, hasFailed := t.penaltyEnds[id]
	if hasFailed && time.Now().After(penaltyEnd) {
		t.penaltyEnds[id] = time.Now().Add(penalty)
		go func() {
			if probe() == nil {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				delete(t.penaltyEnds, id)
			}
		}()
	}
	return hasFailed
}

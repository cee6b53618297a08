// Package peer tracks the nodes on which a job has failed, so that its next attempts go to others.
//
// A failure says little about other jobs: a relay may lack its link to one leader, and an importing node its link to
// the source. So each job has its own Tracker. Whether a member of a set answers at all is known to package extent.
// A Tracker only steers traffic, and no safety property depends on it.
package peer

import (
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Tracker holds a penalty for each node that has failed. Its zero value is empty, and it is safe for concurrent use.
type Tracker struct {
	mutex       sync.Mutex
	penaltyEnds map[clustermap.NodeID]time.Time
}

// RecordFailure starts a penalty for node, in place of any earlier one.
func (t *Tracker) RecordFailure(node clustermap.NodeID, penalty time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.penaltyEnds == nil {
		t.penaltyEnds = map[clustermap.NodeID]time.Time{}
	}
	t.penaltyEnds[node] = time.Now().Add(penalty)
}

// GetRemainingPenalty returns for how long after now node is to be avoided, or zero.
func (t *Tracker) GetRemainingPenalty(node clustermap.NodeID, now time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return max(t.penaltyEnds[node].Sub(now), 0)
}

// IsAvoidedUntilProbed is for a job that risks no request on a node that has failed. It returns true until probe has
// succeeded. It calls probe in the background whenever the node's penalty has ended, and starts another penalty.
func (t *Tracker) IsAvoidedUntilProbed(node clustermap.NodeID, penalty time.Duration, probe func() error) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	penaltyEnd, hasFailed := t.penaltyEnds[node]
	if hasFailed && time.Now().After(penaltyEnd) {
		t.penaltyEnds[node] = time.Now().Add(penalty)
		go func() {
			if probe() == nil {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				delete(t.penaltyEnds, node)
			}
		}()
	}
	return hasFailed
}

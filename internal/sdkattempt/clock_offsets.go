package sdkattempt

import (
	"sync"
	"time"
)

// maxSignatureLead is how far ahead of a gateway's clock a valid signing time can be.
const maxSignatureLead = 15 * time.Minute

// ClockOffsets lets a gateway tell a client whose clock differs from its own from a request that was delayed.
// The zero value is ready, and safe for concurrent use.
type ClockOffsets struct {
	mutex         sync.Mutex
	firstArrivals generations[clockOffset, time.Time]
}

type clockOffset struct {
	client  uint64
	seconds int64
}

// IsOnTime reports whether a request's signing time agrees with the gateway's clock.
func IsOnTime(signingTime, arrivalTime time.Time) bool {
	offset := arrivalTime.Sub(signingTime)
	return -MaxOvertakingAge <= offset && offset <= signingResolution+MaxOvertakingAge
}

// EstimateDelay returns Write.Delay for a request of client. It is zero if an earlier request has shown the same clock, so call it for reads too.
func (c *ClockOffsets) EstimateDelay(client uint64, signingTime, arrivalTime time.Time) time.Duration {
	if IsOnTime(signingTime, arrivalTime) {
		return 0
	}
	offset := arrivalTime.Sub(signingTime)
	own := clockOffset{client, int64(offset / time.Second)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isKnown := c.firstArrivals.get(own); !isKnown {
		c.firstArrivals.put(own, arrivalTime)
	}
	for seconds := own.seconds - 1; seconds <= own.seconds+1; seconds++ {
		// Delayed requests that are released together do not confirm each other.
		if firstArrival, isKnown := c.firstArrivals.get(clockOffset{client, seconds}); isKnown && arrivalTime.Sub(firstArrival) > MaxOvertakingAge {
			return 0
		}
	}
	if offset < 0 { // the client's clock is ahead by an unknown amount
		return max(0, offset+maxSignatureLead)
	}
	return offset
}

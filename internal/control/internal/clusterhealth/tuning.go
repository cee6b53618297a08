package clusterhealth

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

const (
	// SetCallTimeout covers an election and one log entry of a set.
	SetCallTimeout = 5 * time.Second

	// inheritedCheckLifetime covers a new set leader's first inventory, which takes seconds on hard disks.
	inheritedCheckLifetime = time.Minute
)

// ScaleInterval keeps the total rate of a periodic task bounded, however many peers it has.
func ScaleInterval(minimum, spacing time.Duration, peerCount int) time.Duration {
	return max(minimum, spacing*time.Duration(peerCount))
}

// GetIdleSetPollInterval allows 10 polls a second.
func GetIdleSetPollInterval(m *clustermap.Map) time.Duration {
	return ScaleInterval(5*time.Second, 100*time.Millisecond, len(m.Sets))
}

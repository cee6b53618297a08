package packer

import (
	"slices"
	"time"
)

// MaxStagingAge is how long a byte may be only in the journals before its stripe is due. A loss of all SSDs of a set
// therefore loses no older body, apart from the time that the drives take for the write.
const MaxStagingAge = 12 * time.Minute

// stripeTime is when the first byte of the stripe at offset was appended.
type stripeTime struct {
	offset int64
	time   time.Time
}

// recordStripeTimes follows an append that began at offset start.
func (e *sharedExtent) recordStripeTimes(start int64) {
	if !e.packer.policy.isStaged {
		return
	}
	stripeBytes := e.GetStripeBytes()
	for offset := e.GetStripeStart(start + stripeBytes - 1); offset < e.length; offset += stripeBytes {
		e.stripeTimes = append(e.stripeTimes, stripeTime{offset, time.Now()})
	}
}

// flushOldStripes writes and syncs the full stripes once the first has reached MaxStagingAge.
// A stripe is never written twice, so one that is that old and still not full ends the extent. So does
// one of an extent that would soon be closed as idle, which saves a sync.
func (e *sharedExtent) flushOldStripes() {
	e.stripeTimes = slices.DeleteFunc(e.stripeTimes, func(stripe stripeTime) bool { return stripe.offset < e.flushed })
	switch {
	case len(e.stripeTimes) == 0 || time.Since(e.stripeTimes[0].time) < MaxStagingAge:
	case e.stripeTimes[0].offset >= e.GetStripeStart(e.acknowledged) || time.Since(e.activeTime) > e.packer.policy.maxIdleTime/2:
		e.retire()
	default:
		e.isUrgent = true
		e.advance()
	}
}

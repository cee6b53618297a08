package catalogserver

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/wait"
)

// Any replica that has applied a seal gives correct answers about the sealed records. But one that lags may
// name a location that compaction has replaced and dropped, and the read of the body would fail. So it answers
// late, and the caller's hedge reaches another replica first. If the set has no quorum, all answer late.

const (
	// maxFollowerLag leaves a read the time to pin an extent before it is dropped.
	maxFollowerLag = DropGracePeriod - catalog.PinInterval
	// lagCheckInterval lets two consecutive barriers take half of maxFollowerLag together.
	lagCheckInterval = maxFollowerLag / 2
	// laggingReplyDelay exceeds the time in which a caller's hedges reach all of nine voters.
	laggingReplyDelay = 300 * time.Millisecond
)

// checkFollowerLag passes a read barrier periodically while the replica follows and has sealed slots.
func (s *Set) checkFollowerLag() {
	for s.ctx.Err() == nil {
		stateChanged := s.StateChanged()
		var nextCheck <-chan time.Time
		if catalog.SlotTable(s.GetSlotStates()).ComputeShare(catalog.SlotSealed) > 0 {
			if startTime := time.Now(); s.group.IsLeader() || s.group.ReadBarrier(s.ctx) == nil {
				s.caughtUpTime.Store(&startTime)
			}
			stateChanged, nextCheck = nil, time.After(lagCheckInterval)
		}
		select {
		case <-stateChanged:
		case <-nextCheck:
		case <-s.ctx.Done():
		}
	}
}

func (s *Set) delayIfLagging(ctx context.Context) error {
	if caughtUp := s.caughtUpTime.Load(); s.group.IsLeader() || caughtUp != nil && time.Since(*caughtUp) < maxFollowerLag {
		return nil
	}
	return wait.Sleep(ctx, laggingReplyDelay)
}

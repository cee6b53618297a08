package extent

import (
	"context"
	"fmt"
	"time"
)

const (
	// minStallTime is several times a busy drive's longest write.
	minStallTime = 600 * time.Millisecond
	// longStallTime replaces it for long writes, because a narrow extent is later written again.
	longStallTime = 5 * time.Second
	// A drive is slow only if it also takes stallFactor times as long as the other drives needed.
	stallFactor = 4
	// A slow drive gets no new extents for minSlowPenalty. Only a client's write can show whether
	// it has recovered, so the penalty doubles while the drive stalls soon after each.
	minSlowPenalty = 10 * time.Second
	maxSlowPenalty = 5 * time.Minute
)

// stragglerPolicy says when a write to many members gives up on one of the last.
type stragglerPolicy struct {
	// stallTime is how long a write of its drive may take.
	stallTime time.Duration
	// maxIdleTime, if not 0, is how long it may fail its probes. Otherwise it is given up as soon as it is avoided.
	maxIdleTime time.Duration
	// isJournalWrite means that a slow member is avoided only for staging. Its hard disk may be merely busy.
	isJournalWrite bool
}

var (
	shortWritePolicy   = stragglerPolicy{stallTime: minStallTime}
	journalWritePolicy = stragglerPolicy{stallTime: minStallTime, isJournalWrite: true}
	longWritePolicy    = stragglerPolicy{stallTime: longStallTime}
	// No client waits for staged stripes, and giving up makes repair read and write the whole tail.
	stagedStripePolicy = stragglerPolicy{stallTime: longStallTime, maxIdleTime: longStallTime}
)

type shardResult struct {
	shard int
	err   error
}

// runOnShards runs operation for every shard at once and succeeds if all do. It
// gives up early when only a few members are outstanding and one is down or slow.
// Overload slows all members alike, and is waited out.
func (s *setClient) runOnShards(
	parent context.Context,
	members []uint8,
	policy stragglerPolicy,
	operation func(ctx context.Context, shard int) error,
) error {
	ctx, cancel := context.WithTimeout(parent, getOperationTimeout(parent))
	defer cancel()
	results := make(chan shardResult, len(members))
	outstanding := make(map[int]uint8, len(members))
	for shard, member := range members {
		outstanding[shard] = member
		go func() { results <- shardResult{shard, operation(ctx, shard)} }()
	}
	ticker := time.NewTicker(stragglerInterval)
	defer ticker.Stop()
	startTime := time.Now()
	var quorumTime time.Duration
	var failure error
	for len(outstanding) > 0 {
		var err error
		select {
		case result := <-results:
			if delete(outstanding, result.shard); len(outstanding) == s.parityShards {
				quorumTime = time.Since(startTime)
			}
			err = result.err
		case <-ticker.C:
			if failure == nil && len(outstanding) <= s.parityShards {
				err = s.checkStragglers(outstanding, time.Since(startTime), quorumTime, policy)
			}
		}
		if err != nil && failure == nil {
			failure = err
			cancel()
		}
	}
	return classifyFailure(parent, failure)
}

func (s *setClient) checkStragglers(
	outstanding map[int]uint8,
	elapsed, quorumTime time.Duration,
	policy stragglerPolicy,
) (failure error) {
	stallTime := max(policy.stallTime, stallFactor*quorumTime)
	for _, member := range outstanding {
		s.startProbe(member)
		health := &s.health[member]
		if writeAge := time.Duration(health.writeAge.Load()); elapsed > stallTime && writeAge > stallTime {
			failure = fmt.Errorf("member %d of set %d has not finished a write in %v", member, s.id, writeAge)
			if policy.isJournalWrite {
				health.suspendStaging()
			} else {
				s.markDown(member, failure, health.chooseSlowPenalty())
			}
		} else if health.isDown.Load() && s.getUnresponsiveTime(member) >= policy.maxIdleTime &&
			s.countDownMembers() <= s.parityShards {
			failure = fmt.Errorf("member %d of set %d does not respond", member, s.id)
		}
	}
	return failure
}

func (h *memberHealth) chooseSlowPenalty() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch sinceEnd := time.Since(h.penaltyEnd); {
	case sinceEnd > minSlowPenalty:
		h.slowPenalty = minSlowPenalty
	case sinceEnd > 0:
		h.slowPenalty = min(2*h.slowPenalty, maxSlowPenalty)
	}
	return h.slowPenalty
}

func (s *setClient) countDownMembers() (count int) {
	for member := range s.health {
		if s.health[member].isDown.Load() {
			count++
		}
	}
	return count
}

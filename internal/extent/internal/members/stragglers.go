package members

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// minStallTime is several times a busy drive's longest write.
	minStallTime = 600 * time.Millisecond
	// longStallTime replaces it for long writes, because a narrow extent is later written again.
	longStallTime = 5 * time.Second
	// A drive is slow only if it also takes stallFactor times as long as the other drives needed.
	stallFactor = 4
	// MinSlowPenalty is how long a slow drive gets no new extents. Only a client's write can show whether
	// it has recovered, so the penalty doubles while the drive stalls soon after each.
	MinSlowPenalty = 10 * time.Second
	maxSlowPenalty = 5 * time.Minute
)

// StragglerPolicy says when a write to many members gives up on one of the last.
type StragglerPolicy struct {
	// stallTime is how long a write of its drive may take.
	stallTime time.Duration
	// maxIdleTime, if not 0, is how long it may fail its probes. Otherwise it is given up as soon as it is avoided.
	maxIdleTime time.Duration
	// isJournalWrite means that a slow member is avoided only for staging. Its hard disk may be merely busy.
	isJournalWrite bool
}

var (
	shortWritePolicy = StragglerPolicy{stallTime: minStallTime}
	// JournalWritePolicy is for pieces.
	JournalWritePolicy = StragglerPolicy{stallTime: minStallTime, isJournalWrite: true}
	// LongWritePolicy is for a stream with large cells.
	LongWritePolicy = StragglerPolicy{stallTime: longStallTime}
	// StagedStripePolicy waits longest. No client waits for staged stripes, and giving up makes repair read and write the whole tail.
	StagedStripePolicy = StragglerPolicy{stallTime: longStallTime, maxIdleTime: longStallTime}
)

type shardResult struct {
	shard int
	err   error
}

// RunOnShards runs operation for every shard at once and succeeds if all do. It
// gives up early when only a few members are outstanding and one is down or slow.
// Overload slows all members alike, and is waited out.
func (s *Set) RunOnShards(
	parent context.Context,
	members []uint8,
	policy StragglerPolicy,
	operation func(ctx context.Context, shard int) error,
) error {
	ctx, cancel := context.WithTimeout(parent, GetOperationTimeout(parent))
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
			if delete(outstanding, result.shard); len(outstanding) == s.ParityShards {
				quorumTime = time.Since(startTime)
			}
			err = result.err
		case <-ticker.C:
			if failure == nil && len(outstanding) <= s.ParityShards {
				err = s.checkStragglers(outstanding, time.Since(startTime), quorumTime, policy)
			}
		}
		if err != nil && failure == nil {
			failure = err
			cancel()
		}
	}
	return ClassifyFailure(parent, failure)
}

func (s *Set) checkStragglers(
	outstanding map[int]uint8,
	elapsed, quorumTime time.Duration,
	policy StragglerPolicy,
) (failure error) {
	stallTime := max(policy.stallTime, stallFactor*quorumTime)
	for _, member := range outstanding {
		s.StartProbe(member)
		health := &s.health[member]
		if writeAge := time.Duration(health.writeAge.Load()); elapsed > stallTime && writeAge > stallTime {
			failure = fmt.Errorf("member %d of set %d has not finished a write in %v", member, s.ID, writeAge)
			if policy.isJournalWrite {
				health.suspendStaging()
			} else if s.markDown(member, failure, health.chooseSlowPenalty()) && policy == shortWritePolicy {
				s.reportSlowMember(member)
			}
		} else if health.isDown.Load() && s.GetUnresponsiveTime(member) >= policy.maxIdleTime &&
			s.CountDownMembers() <= s.ParityShards {
			failure = fmt.Errorf("member %d of set %d does not respond", member, s.ID)
		}
	}
	return failure
}

// reportSlowMember makes the set's nodes avoid member too. Each would otherwise stall a client's write to
// learn that, and one that packs only forwarded bodies might do so seconds later. With SSDs, no packed body waits for a stripe.
func (s *Set) reportSlowMember(member uint8) {
	config := &s.Client.Config
	if config.SSD != nil || config.View.GetMap().GetFormatVersion() < clustermap.FormatVersion5 {
		return
	}
	message := protocol.EncodeIntegers(int64(s.ID), int64(member))
	for _, recipient := range s.ListMembers() {
		if node := s.GetNode(recipient); node != 0 && node != config.Transport.GetNodeID() {
			config.Transport.Send(node, rpc.ClassInteractive, protocol.MethodReportSlowMember, message)
		}
	}
}

// handleReportSlowMember allows for a reporter that is itself the faulty one. Reports cost at most one member, and
// never prolong a penalty, so a probe ends it after MinSlowPenalty. The reporter's next try comes ever later.
func (c *Client) handleReportSlowMember(reporter clustermap.NodeID, message []byte) {
	reader := codec.NewReader(message)
	id, member := clustermap.SetID(reader.Uvarint()), reader.Size()
	if reader.Finish() != nil {
		return
	}
	set, err := c.FindSet(id)
	if err != nil || member >= int64(len(set.health)) {
		return
	}
	health := &set.health[member]
	isOtherDown := func(other uint8) bool { return int64(other) != member && set.health[other].isDown.Load() }
	if health.isPenalized() || slices.ContainsFunc(set.ListMembers(), isOtherDown) {
		return
	}
	health.chooseSlowPenalty() // If this node's own next write stalls, that counts as a repetition.
	set.markDown(uint8(member), fmt.Errorf("node %d has reported a stalled write", reporter), MinSlowPenalty)
}

func (h *memberHealth) isPenalized() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return time.Now().Before(h.penaltyEnd)
}

func (h *memberHealth) chooseSlowPenalty() time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	switch sinceEnd := time.Since(h.penaltyEnd); {
	case sinceEnd > MinSlowPenalty:
		h.slowPenalty = MinSlowPenalty
	case sinceEnd > 0:
		h.slowPenalty = min(2*h.slowPenalty, maxSlowPenalty)
	}
	return h.slowPenalty
}

// CountDownMembers returns how many members are avoided as unresponsive or slow.
func (s *Set) CountDownMembers() (count int) {
	for member := range s.health {
		if s.health[member].isDown.Load() {
			count++
		}
	}
	return count
}

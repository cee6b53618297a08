package extent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A paused node is given up after about stragglerInterval + probeTimeout.
	stragglerInterval = 100 * time.Millisecond
	probeInterval     = 100 * time.Millisecond
	// probeTimeout is how long a member may send no reply at all.
	probeTimeout = 600 * time.Millisecond
	// watchInterval is how often a long request checks the health of its member.
	watchInterval = 200 * time.Millisecond
	// staleProbeAge is the age of a probe from which a new extent waits up to staleProbeTimeout for a member that was down.
	staleProbeAge     = 2 * time.Second
	staleProbeTimeout = 100 * time.Millisecond
	// maxProbeTime bounds a probe of a member that answers other requests meanwhile. The transport gives up then too.
	maxProbeTime     = 5 * time.Second
	minFailoverDelay = 50 * time.Millisecond
	// maxFailovers bounds the extents that a writer may leave without making progress.
	maxFailovers = 6
)

// memberHealth is one node's opinion of a member and its drive. Reads, writes, the routing of
// bodies and the walk's choice of workers share it. It steers traffic and never affects safety.
type memberHealth struct {
	isDown atomic.Bool
	// isFull keeps new extents off the drive. It still serves reads.
	isFull atomic.Bool
	// totalBytes is the size of the drive at the last probe.
	totalBytes atomic.Int64
	// journalFill holds the member's last JournalFill.
	journalFill atomic.Int32
	// isJournalFilling means that it is close to JournalHalfFull, or beyond.
	isJournalFilling atomic.Bool
	// isSSDUnusable means that the SSD was full or failing at the last probe.
	isSSDUnusable atomic.Bool
	// stagingRetryTime is when the member may be sent pieces again, in Unix nanoseconds.
	stagingRetryTime atomic.Int64
	// writeAge is the age of the drive's oldest write at the last probe.
	writeAge atomic.Int64
	// replyCount counts the member's successful replies to this node.
	replyCount atomic.Uint64

	mutex       sync.Mutex
	probeTime   time.Time     // when the last probe ended
	probeDone   chan struct{} // set while a probe runs
	penaltyEnd  time.Time
	slowPenalty time.Duration // the last one
	// unresponsiveSince is when the member became unresponsive, or zero while it responds.
	unresponsiveSince time.Time
}

func (h *memberHealth) suspendStaging() {
	h.stagingRetryTime.Store(time.Now().Add(stagingPenalty).UnixNano())
}

// markDown steers traffic away from a member that is unresponsive, or slow if penalty is positive.
// It reports whether the member was up.
func (s *setClient) markDown(member uint8, cause error, penalty time.Duration) (wasUp bool) {
	health := &s.health[member]
	health.mutex.Lock()
	defer health.mutex.Unlock()
	health.probeTime = time.Now()
	if penalty > 0 {
		health.penaltyEnd = time.Now().Add(penalty)
	} else if health.unresponsiveSince.IsZero() {
		health.unresponsiveSince = time.Now()
		health.journalFill.Store(int32(protocol.JournalHasSpace))
		health.isJournalFilling.Store(false)
	}
	if wasUp = !health.isDown.Swap(true); wasUp {
		s.client.config.Logger.Info("avoiding a drive", "set", s.id, "member", member, "cause", cause)
	}
	return wasUp
}

// isDown reports whether member is to be avoided, and keeps probing it while it is.
func (s *setClient) isDown(member uint8) bool {
	if !s.health[member].isDown.Load() {
		return false
	}
	s.startProbe(member)
	return true
}

// isOnSlowNode reports whether member's node is slow, and keeps probing it while it is.
func (s *setClient) isOnSlowNode(member uint8) bool {
	if !s.client.config.Transport.IsSlow(s.getNode(member)) {
		return false
	}
	s.startProbe(member)
	return true
}

// getAvoidedMembers returns the members that should get no work which another can do: those on slow nodes, and getAvoidedLeaders.
func (s *setClient) getAvoidedMembers() MemberSet {
	avoided := s.getAvoidedLeaders()
	for member := range s.health {
		if s.isOnSlowNode(uint8(member)) {
			avoided.Add(member)
		}
	}
	return avoided
}

// isWritable reports whether member may take new extents, and keeps probing it while it may not.
func (s *setClient) isWritable(member uint8) bool {
	if !s.health[member].isDown.Load() && !s.health[member].isFull.Load() {
		return true
	}
	s.startProbe(member)
	return false
}

// confirmDown is isDown, but briefly waits for a probe if the last one is old.
func (s *setClient) confirmDown(ctx context.Context, member uint8) bool {
	if s.health[member].isDown.Load() {
		s.refreshHealth(ctx, member)
	}
	return s.health[member].isDown.Load()
}

// refreshHealth probes member, and briefly waits for the result if the last one is old.
func (s *setClient) refreshHealth(ctx context.Context, member uint8) {
	if done, age := s.startProbe(member); done != nil && age > staleProbeAge {
		select {
		case <-done:
		case <-time.After(staleProbeTimeout):
		case <-ctx.Done():
		}
	}
}

// runOnMember runs operation, and cancels it after timeout or as soon as member stops answering probes.
func (s *setClient) runOnMember(
	ctx context.Context,
	member uint8,
	timeout time.Duration,
	operation func(context.Context) error,
) error {
	if s.confirmDown(ctx, member) && s.isUnresponsive(member) {
		return fmt.Errorf("member %d of set %d: %w", member, s.id, protocol.ErrNoDrive)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer time.AfterFunc(watchInterval, func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, watchInterval) {
			if s.startProbe(member); s.isUnresponsive(member) {
				cancel()
			}
		}
	}).Stop()
	return operation(ctx)
}

// isUnresponsive reports whether member is down for another reason than being slow.
func (s *setClient) isUnresponsive(member uint8) bool {
	health := &s.health[member]
	health.mutex.Lock()
	defer health.mutex.Unlock()
	return !health.unresponsiveSince.IsZero()
}

// getUnresponsiveTime returns for how long member has been unresponsive.
func (s *setClient) getUnresponsiveTime(member uint8) time.Duration {
	health := &s.health[member]
	health.mutex.Lock()
	defer health.mutex.Unlock()
	if health.unresponsiveSince.IsZero() {
		return 0
	}
	return time.Since(health.unresponsiveSince)
}

// ListResponsiveMembers returns the members of set that have not failed their last request or probe, or all if none is
// left.
func (c *memberClient) ListResponsiveMembers(set *clustermap.Set) (members []clustermap.Member) {
	target, err := c.findSet(set.ID)
	for index, member := range set.Members {
		if err == nil && (!target.isDown(uint8(index)) || !target.isUnresponsive(uint8(index))) {
			members = append(members, member)
		}
	}
	if len(members) == 0 {
		return set.Members
	}
	return members
}

// ProbeMembers updates ListResponsiveMembers in the background. Call it after a request of another service has failed.
func (c *memberClient) ProbeMembers(set clustermap.SetID) {
	if target, err := c.findSet(set); err == nil {
		target.probeMembers()
	}
}

// probeMembers is startProbe for every member.
func (s *setClient) probeMembers() {
	for _, member := range s.listMembers() {
		s.startProbe(member)
	}
}

// startProbe probes member unless that was just done. It returns the running
// probe's completion channel, or nil, and the age of the last result.
func (s *setClient) startProbe(member uint8) (done chan struct{}, age time.Duration) {
	health := &s.health[member]
	health.mutex.Lock()
	defer health.mutex.Unlock()
	age = time.Since(health.probeTime)
	if health.probeDone == nil && age >= probeInterval && s.client.startTask(func() { s.runProbe(member) }) {
		health.probeDone = make(chan struct{})
	}
	return health.probeDone, age
}

// callProbe fails after probeTimeout without any reply from member. A member that answers other requests is only busy.
func (s *setClient) callProbe(member uint8) ([]byte, error) {
	ctx, cancel := context.WithTimeout(s.client.ctx, maxProbeTime)
	defer cancel()
	replyCount := &s.health[member].replyCount
	previousCount := replyCount.Load()
	// Counting intervals keeps a pause of this process from counting against every member.
	defer time.AfterFunc(probeInterval, func() {
		defer cancel()
		for unansweredTime := probeInterval; ; unansweredTime += probeInterval {
			if count := replyCount.Load(); count != previousCount {
				previousCount, unansweredTime = count, 0
			}
			if unansweredTime >= probeTimeout || wait.Sleep(ctx, probeInterval) != nil {
				return
			}
		}
	}).Stop()
	reply, err := s.callMember(ctx, member, rpc.ClassInteractive, protocol.MethodProbe, nil, nil)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("probe of member %d of set %d: %w", member, s.id, context.DeadlineExceeded)
	}
	return reply, err
}

func (s *setClient) runProbe(member uint8) {
	reply, err := s.callProbe(member)
	if err != nil && !errors.Is(err, rpc.ErrOverloaded) {
		s.markDown(member, err, 0)
	}
	health := &s.health[member]
	health.mutex.Lock()
	defer health.mutex.Unlock()
	if err == nil {
		reader := codec.NewReader(reply)
		writeAge := reader.Size()
		health.totalBytes.Store(reader.Size())
		health.isFull.Store(reader.Bool())
		health.writeAge.Store(writeAge)
		health.journalFill.Store(int32(reader.Byte()))
		health.isSSDUnusable.Store(reader.Bool())
		health.isJournalFilling.Store(reader.Bool())
		if !health.unresponsiveSince.IsZero() {
			s.memberReturnTime.Store(time.Now().UnixNano())
		}
		health.unresponsiveSince = time.Time{}
		if time.Duration(writeAge) >= stagingPenalty { // The write that began the penalty has still not ended.
			health.suspendStaging()
		}
		if time.Duration(writeAge) < minStallTime && !time.Now().Before(health.penaltyEnd) {
			health.isDown.Store(false)
		}
	}
	close(health.probeDone)
	health.probeTime, health.probeDone = time.Now(), nil
}

// selectWritableMembers returns the members that are up and have room. If those are too few for a narrow
// extent, it adds the full ones, which may use their reserve. If too few are up, the fault may be
// this node's own, and it returns all members.
func (s *setClient) selectWritableMembers(ctx context.Context) []uint8 {
	var available, writable []uint8
	for _, member := range s.listMembers() {
		health := &s.health[member]
		if health.isDown.Load() || health.isFull.Load() {
			s.refreshHealth(ctx, member)
		}
		if health.isDown.Load() {
			continue
		}
		available = append(available, member)
		if !health.isFull.Load() {
			writable = append(writable, member)
		}
	}
	for _, members := range [][]uint8{writable, available} {
		if s.isWideEnough(len(members)) {
			return members
		}
	}
	return s.listMembers()
}

// isWideEnough reports whether an extent may be opened on memberCount drives.
func (s *setClient) isWideEnough(memberCount int) bool {
	return memberCount > s.parityShards && memberCount >= len(s.health)-s.parityShards
}

// canFailOver reports whether a write that failed with err may succeed in a new extent.
func (s *setClient) canFailOver(err error) bool {
	if errors.Is(err, protocol.ErrNoStaging) {
		return false // The journals are not bound to an extent, and every member was tried.
	}
	if errors.Is(err, ErrNoSpace) {
		return s.isWideEnough(
			len(slices.DeleteFunc(s.listMembers(), func(member uint8) bool { return !s.isWritable(member) })),
		)
	}
	return errors.Is(err, ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded)
}

// awaitFailoverDelay spaces repeated failovers out. Otherwise a node that reaches the
// catalog but too few drives would log new extents as fast as they fail.
func awaitFailoverDelay(ctx context.Context, failovers int) {
	if failovers > 1 {
		_ = wait.Sleep(ctx, minFailoverDelay<<(failovers-2)) // The next request reports a cancellation.
	}
}

// classifyFailure wraps ErrUnavailable around an error that has no more specific meaning.
func classifyFailure(ctx context.Context, err error) error {
	switch {
	case err == nil, errors.Is(err, ErrNoSpace), errors.Is(err, ErrVerificationFailed):
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	default:
		return fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
}

// getAvoidedLeaders returns the members whose nodes lead a set, and so should transfer no bodies. It returns
// none if they are more than half of the set, because the other members would then be the bottleneck.
func (s *setClient) getAvoidedLeaders() (leaders MemberSet) {
	clusterMap := s.client.config.View.GetMap()
	if set := clusterMap.GetSet(s.id); set != nil {
		for index, member := range set.Members {
			if s.client.leaders.IsLeaderNode(clusterMap, member.Node) {
				leaders.Add(index)
			}
		}
	}
	if 2*leaders.CountMembers() > len(s.health) {
		return 0
	}
	return leaders
}

// isCutOff reports whether this node reaches too few members for any extent, or gets no answer from the leader.
func (s *setClient) isCutOff() bool {
	return s.lateOpenCount.Load() > 0 || !s.isWideEnough(len(slices.DeleteFunc(s.listMembers(), s.isUnresponsive)))
}

// getMemberReturnTime returns when an unresponsive member last responded again, in Unix nanoseconds.
func (s *setClient) getMemberReturnTime() int64 { return s.memberReturnTime.Load() }

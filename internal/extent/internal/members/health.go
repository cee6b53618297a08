package members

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
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A paused node is given up after about stragglerInterval + ProbeTimeout.
	stragglerInterval = 100 * time.Millisecond
	probeInterval     = 100 * time.Millisecond
	// ProbeTimeout is how long a member may send no reply at all.
	ProbeTimeout = 600 * time.Millisecond
	// WatchInterval is how often a long request checks the health of its member.
	WatchInterval = 200 * time.Millisecond
	// StaleProbeAge is the age of a probe from which a new extent waits up to staleProbeTimeout for a member that was down.
	StaleProbeAge     = 2 * time.Second
	staleProbeTimeout = 100 * time.Millisecond
	// maxProbeTime bounds a probe of a member that answers other requests meanwhile. The transport gives up then too.
	maxProbeTime     = 5 * time.Second
	minFailoverDelay = 50 * time.Millisecond
	// MaxFailovers bounds the extents that a writer may leave without making progress.
	MaxFailovers = 6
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
	// stagingRetryTime is when the member may be sent pieces again.
	stagingRetryTime wait.AtomicTime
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
	h.stagingRetryTime.Store(time.Now().Add(StagingPenalty))
}

// markDown steers traffic away from a member that is unresponsive, or slow if penalty is positive.
// It reports whether the member was up.
func (s *Set) markDown(member uint8, cause error, penalty time.Duration) (wasUp bool) {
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
		s.Client.Config.Logger.Info("avoiding a drive", "set", s.ID, "member", member, "cause", cause)
	}
	return wasUp
}

// IsDown reports whether member is to be avoided, and keeps probing it while it is.
func (s *Set) IsDown(member uint8) bool {
	if !s.health[member].isDown.Load() {
		return false
	}
	s.StartProbe(member)
	return true
}

// IsOnSlowNode reports whether member's node is slow, and keeps probing it while it is.
func (s *Set) IsOnSlowNode(member uint8) bool {
	if !s.Client.Config.Transport.IsSlow(s.GetNode(member)) {
		return false
	}
	s.StartProbe(member)
	return true
}

// GetAvoidedMembers returns the members that should get no work which another can do: those on slow nodes, and GetAvoidedLeaders.
func (s *Set) GetAvoidedMembers() base.MemberSet {
	avoided := s.GetAvoidedLeaders()
	for member := range s.health {
		if s.IsOnSlowNode(uint8(member)) {
			avoided.Add(member)
		}
	}
	return avoided
}

// IsWritable reports whether member may take new extents, and keeps probing it while it may not.
func (s *Set) IsWritable(member uint8) bool {
	if !s.health[member].isDown.Load() && !s.health[member].isFull.Load() {
		return true
	}
	s.StartProbe(member)
	return false
}

// confirmDown is IsDown, but briefly waits for a probe if the last one is old.
func (s *Set) confirmDown(ctx context.Context, member uint8) bool {
	if s.health[member].isDown.Load() {
		s.RefreshHealth(ctx, member)
	}
	return s.health[member].isDown.Load()
}

// RefreshHealth probes member, and briefly waits for the result if the last one is old.
func (s *Set) RefreshHealth(ctx context.Context, member uint8) {
	if done, age := s.StartProbe(member); done != nil && age > StaleProbeAge {
		select {
		case <-done:
		case <-time.After(staleProbeTimeout):
		case <-ctx.Done():
		}
	}
}

// RunOnMember runs operation, and cancels it after timeout or as soon as member stops answering probes.
func (s *Set) RunOnMember(
	ctx context.Context,
	member uint8,
	timeout time.Duration,
	operation func(context.Context) error,
) error {
	if s.confirmDown(ctx, member) && s.IsUnresponsive(member) {
		return fmt.Errorf("member %d of set %d: %w", member, s.ID, protocol.ErrNoDrive)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer time.AfterFunc(WatchInterval, func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, WatchInterval) {
			if s.StartProbe(member); s.IsUnresponsive(member) {
				cancel()
			}
		}
	}).Stop()
	return operation(ctx)
}

// IsUnresponsive reports whether member is down for another reason than being slow.
func (s *Set) IsUnresponsive(member uint8) bool {
	health := &s.health[member]
	health.mutex.Lock()
	defer health.mutex.Unlock()
	return !health.unresponsiveSince.IsZero()
}

// GetUnresponsiveTime returns for how long member has been unresponsive.
func (s *Set) GetUnresponsiveTime(member uint8) time.Duration {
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
func (c *Client) ListResponsiveMembers(set *clustermap.Set) (members []clustermap.Member) {
	target, err := c.FindSet(set.ID)
	for index, member := range set.Members {
		if err == nil && (!target.IsDown(uint8(index)) || !target.IsUnresponsive(uint8(index))) {
			members = append(members, member)
		}
	}
	if len(members) == 0 {
		return set.Members
	}
	return members
}

// ProbeMembers updates ListResponsiveMembers in the background. Call it after a request of another service has failed.
func (c *Client) ProbeMembers(set clustermap.SetID) {
	if target, err := c.FindSet(set); err == nil {
		target.ProbeMembers()
	}
}

// ProbeMembers is StartProbe for every member.
func (s *Set) ProbeMembers() {
	for _, member := range s.ListMembers() {
		s.StartProbe(member)
	}
}

// StartProbe probes member unless that was just done. It returns the running
// probe's completion channel, or nil, and the age of the last result.
func (s *Set) StartProbe(member uint8) (done chan struct{}, age time.Duration) {
	health := &s.health[member]
	health.mutex.Lock()
	defer health.mutex.Unlock()
	age = time.Since(health.probeTime)
	if health.probeDone == nil && age >= probeInterval && s.Client.StartTask(func() { s.runProbe(member) }) {
		health.probeDone = make(chan struct{})
	}
	return health.probeDone, age
}

// callProbe fails after ProbeTimeout without any reply from member. A member that answers other requests is only busy.
func (s *Set) callProbe(member uint8) ([]byte, error) {
	ctx, cancel := context.WithTimeout(s.Client.Context, maxProbeTime)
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
			if unansweredTime >= ProbeTimeout || wait.Sleep(ctx, probeInterval) != nil {
				return
			}
		}
	}).Stop()
	reply, err := s.CallMember(ctx, member, rpc.ClassInteractive, protocol.MethodProbe, nil, nil)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("probe of member %d of set %d: %w", member, s.ID, context.DeadlineExceeded)
	}
	return reply, err
}

func (s *Set) runProbe(member uint8) {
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
			s.memberReturnTime.Store(time.Now())
		}
		health.unresponsiveSince = time.Time{}
		if time.Duration(writeAge) >= StagingPenalty { // The write that began the penalty has still not ended.
			health.suspendStaging()
		}
		if time.Duration(writeAge) < minStallTime && !time.Now().Before(health.penaltyEnd) {
			health.isDown.Store(false)
		}
	}
	close(health.probeDone)
	health.probeTime, health.probeDone = time.Now(), nil
}

// SelectWritableMembers returns the members that are up and have room. If those are too few for a narrow
// extent, it adds the full ones, which may use their reserve. If too few are up, the fault may be
// this node's own, and it returns all members.
func (s *Set) SelectWritableMembers(ctx context.Context) []uint8 {
	var available, writable []uint8
	for _, member := range s.ListMembers() {
		health := &s.health[member]
		if health.isDown.Load() || health.isFull.Load() {
			s.RefreshHealth(ctx, member)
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
	return s.ListMembers()
}

// isWideEnough reports whether an extent may be opened on memberCount drives.
func (s *Set) isWideEnough(memberCount int) bool {
	return memberCount > s.ParityShards && memberCount >= len(s.health)-s.ParityShards
}

// CanFailOver reports whether a write that failed with err may succeed in a new extent.
func (s *Set) CanFailOver(err error) bool {
	if errors.Is(err, protocol.ErrNoStaging) {
		return false // The journals are not bound to an extent, and every member was tried.
	}
	if errors.Is(err, base.ErrNoSpace) {
		return s.isWideEnough(
			len(slices.DeleteFunc(s.ListMembers(), func(member uint8) bool { return !s.IsWritable(member) })),
		)
	}
	return errors.Is(err, base.ErrUnavailable) && !errors.Is(err, context.DeadlineExceeded)
}

// AwaitFailoverDelay spaces repeated failovers out. Otherwise a node that reaches the
// catalog but too few drives would log new extents as fast as they fail.
func AwaitFailoverDelay(ctx context.Context, failovers int) {
	if failovers > 1 {
		_ = wait.Sleep(ctx, minFailoverDelay<<(failovers-2)) // The next request reports a cancellation.
	}
}

// ClassifyFailure wraps ErrUnavailable around an error that has no more specific meaning.
func ClassifyFailure(ctx context.Context, err error) error {
	switch {
	case err == nil, errors.Is(err, base.ErrNoSpace), errors.Is(err, base.ErrVerificationFailed):
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	default:
		return fmt.Errorf("%w: %w", base.ErrUnavailable, err)
	}
}

// GetAvoidedLeaders returns the members whose nodes lead a set, and so should transfer no bodies. It returns
// none if they are more than half of the set, because the other members would then be the bottleneck.
func (s *Set) GetAvoidedLeaders() (leaders base.MemberSet) {
	clusterMap := s.Client.Config.View.GetMap()
	if set := clusterMap.GetSet(s.ID); set != nil {
		for index, member := range set.Members {
			if s.Client.leaders.IsLeaderNode(clusterMap, member.Node) {
				leaders.Add(index)
			}
		}
	}
	if 2*leaders.CountMembers() > len(s.health) {
		return 0
	}
	return leaders
}

// IsCutOff reports whether this node reaches too few members for any extent, or gets no answer from the leader.
func (s *Set) IsCutOff() bool {
	return s.lateOpenCount.Load() > 0 || !s.isWideEnough(len(slices.DeleteFunc(s.ListMembers(), s.IsUnresponsive)))
}

// GetMemberReturnTime returns when an unresponsive member last responded again.
func (s *Set) GetMemberReturnTime() time.Time { return s.memberReturnTime.Load() }

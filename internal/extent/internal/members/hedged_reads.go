package members

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// MinInteractiveHedge is the least time that a small read waits for its drive.
	MinInteractiveHedge = 30 * time.Millisecond
	minBulkHedge        = 1500 * time.Millisecond
)

// CallRead returns nil if member is down, fails or is late.
func (s *Set) CallRead(ctx context.Context, member uint8, class rpc.Class, method rpc.Method, request []byte) []byte {
	if s.IsDown(member) || class == rpc.ClassInteractive && s.lateReads.isAvoided(member) {
		return nil
	}
	if protocol.IsBackground(ctx) {
		return s.callBackgroundRead(ctx, member, method, request)
	}
	s.hedges.recordRead()
	startTime := time.Now()
	readContext, cancel := context.WithTimeout(ctx, OperationTimeout)
	defer cancel()
	defer time.AfterFunc(min(s.GetHedgeDelay(class)/2, WatchInterval), func() {
		s.awaitHedge(readContext, member, class, startTime)
		cancel()
	}).Stop()
	reply, err := s.CallMember(readContext, member, class, method, nil, request)
	if err != nil {
		s.StartProbe(member)
		return nil
	}
	if method == protocol.MethodReadPieces { // The hedge delay is that of the hard disks.
		s.readLatency[class].AddSample(time.Since(startTime))
	}
	return reply
}

// callBackgroundRead never hedges: the read may wait for the drive's clients, and would delay theirs on k other drives.
func (s *Set) callBackgroundRead(
	ctx context.Context,
	member uint8,
	method rpc.Method,
	request []byte,
) (reply []byte) {
	_ = s.RunOnMember(ctx, member, backgroundOperationTimeout, func(ctx context.Context) (err error) { // An error leaves reply nil.
		reply, err = s.CallMember(ctx, member, rpc.ClassBulk, method, nil, request)
		return err
	})
	return reply
}

// GetHedgeDelay returns how long a read waits for one drive before it involves others.
func (s *Set) GetHedgeDelay(class rpc.Class) time.Duration {
	if class == rpc.ClassBulk {
		return s.readLatency[class].GetHedgeDelay(minBulkHedge)
	}
	return s.readLatency[class].GetHedgeDelay(MinInteractiveHedge)
}

// awaitHedge returns when a read that began at startTime should be given up for a reconstruction, or ctx ends.
// It starts before the read is late, so that a probe can by then tell a paused node from a stalled drive.
func (s *Set) awaitHedge(ctx context.Context, member uint8, class rpc.Class, startTime time.Time) {
	delay, replyCount := s.GetHedgeDelay(class), s.health[member].replyCount.Load()
	for isRecorded, isRepeated := false, false; ctx.Err() == nil; _ = wait.Sleep(ctx, min((delay+1)/2, WatchInterval)) {
		s.StartProbe(member)
		isLate, isSmall := time.Since(startTime) >= delay, class == rpc.ClassInteractive
		if isLate && isSmall && !isRecorded {
			isRecorded, isRepeated = true, s.lateReads.recordLateRead(member)
		}
		hasReplied := s.health[member].replyCount.Load() != replyCount
		mayHedge := isLate && (!hasReplied || isRepeated || time.Since(startTime) >= maxCommonStall)
		if s.IsUnresponsive(member) || mayHedge && s.hedges.tryHedge() {
			return
		}
	}
}

// RecordRead adds a read that was not sent by CallRead to the budget of hedges.
func (s *Set) RecordRead() { s.hedges.recordRead() }

// TryHedge reports whether a late read may involve further members.
func (s *Set) TryHedge() bool { return s.hedges.tryHedge() }

// RecordReadLatency adds a sample to the estimate behind GetHedgeDelay.
func (s *Set) RecordReadLatency(class rpc.Class, latency time.Duration) {
	s.readLatency[class].AddSample(latency)
}

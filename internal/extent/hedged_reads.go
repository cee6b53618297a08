package extent

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// minInteractiveHedge is the least time that a small read waits for its drive.
	minInteractiveHedge = 30 * time.Millisecond
	minBulkHedge        = 1500 * time.Millisecond
)

// callRead returns nil if member is down, fails or is late.
func (s *setClient) callRead(ctx context.Context, member uint8, class rpc.Class, method rpc.Method, request []byte) []byte {
	if s.isDown(member) || class == rpc.ClassInteractive && s.lateReads.isAvoided(member) {
		return nil
	}
	if protocol.IsBackground(ctx) {
		return s.callBackgroundRead(ctx, member, method, request)
	}
	s.hedges.recordRead()
	startTime := time.Now()
	readContext, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	defer time.AfterFunc(min(s.getHedgeDelay(class)/2, watchInterval), func() {
		s.awaitHedge(readContext, member, class, startTime)
		cancel()
	}).Stop()
	reply, err := s.callMember(readContext, member, class, method, nil, request)
	if err != nil {
		s.startProbe(member)
		return nil
	}
	if method == protocol.MethodReadPieces { // The hedge delay is that of the hard disks.
		s.readLatency[class].addSample(time.Since(startTime))
	}
	return reply
}

// callBackgroundRead never hedges: the read may wait for the drive's clients, and would delay theirs on k other drives.
func (s *setClient) callBackgroundRead(
	ctx context.Context,
	member uint8,
	method rpc.Method,
	request []byte,
) (reply []byte) {
	_ = s.runOnMember(ctx, member, backgroundOperationTimeout, func(ctx context.Context) (err error) { // An error leaves reply nil.
		reply, err = s.callMember(ctx, member, rpc.ClassBulk, method, nil, request)
		return err
	})
	return reply
}

// getHedgeDelay returns how long a read waits for one drive before it involves others.
func (s *setClient) getHedgeDelay(class rpc.Class) time.Duration {
	if class == rpc.ClassBulk {
		return s.readLatency[class].getHedgeDelay(minBulkHedge)
	}
	return s.readLatency[class].getHedgeDelay(minInteractiveHedge)
}

// awaitHedge returns when a read that began at startTime should be given up for a reconstruction, or ctx ends.
// It starts before the read is late, so that a probe can by then tell a paused node from a stalled drive.
func (s *setClient) awaitHedge(ctx context.Context, member uint8, class rpc.Class, startTime time.Time) {
	delay, replyCount := s.getHedgeDelay(class), s.health[member].replyCount.Load()
	for isRecorded, isRepeated := false, false; ctx.Err() == nil; _ = wait.Sleep(ctx, min((delay+1)/2, watchInterval)) {
		s.startProbe(member)
		isLate, isSmall := time.Since(startTime) >= delay, class == rpc.ClassInteractive
		if isLate && isSmall && !isRecorded {
			isRecorded, isRepeated = true, s.lateReads.recordLateRead(member)
		}
		hasReplied := s.health[member].replyCount.Load() != replyCount
		mayHedge := isLate && (!hasReplied || isRepeated || time.Since(startTime) >= maxCommonStall)
		if s.isUnresponsive(member) || mayHedge && s.hedges.tryHedge() {
			return
		}
	}
}

// recordRead adds a read that was not sent by callRead to the budget of hedges.
func (s *setClient) recordRead() { s.hedges.recordRead() }

// tryHedge reports whether a late read may involve further members.
func (s *setClient) tryHedge() bool { return s.hedges.tryHedge() }

// recordReadLatency adds a sample to the estimate behind getHedgeDelay.
func (s *setClient) recordReadLatency(class rpc.Class, latency time.Duration) {
	s.readLatency[class].addSample(latency)
}

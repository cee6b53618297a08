package extent

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// minJournalHedge is several syncs of an SSD, and less than the latency that clients expect of a small write.
	minJournalHedge = 15 * time.Millisecond
	// minLastCopyHedge is above the jitter of an idle SSD's sync and of the scheduler.
	minLastCopyHedge = 4 * time.Millisecond
	// stagingPenalty is how long a member whose SSD has refused or stalled a write gets no pieces.
	stagingPenalty = 5 * time.Second
)

// The suffixes of MethodAppendTails. A reader first asks for primary copies alone.
var primaryCopy, furtherCopy = []byte{0}, []byte{1}

// canStage reports whether member is up, and its SSD has not refused or stalled a write lately.
func (s *setClient) canStage(member uint8) bool {
	if time.Now().UnixNano() < s.health[member].stagingRetryTime.Load() {
		s.startProbe(member)
		return false
	}
	return !s.isDown(member)
}

// hasStagingRoom reports whether member's drive and journal have room, and keeps probing it while they have not.
func (s *setClient) hasStagingRoom(member uint8) bool {
	if protocol.JournalFill(s.health[member].journalFill.Load()) == protocol.JournalFull {
		s.startProbe(member)
		return false
	}
	return s.isWritable(member)
}

// selectStagingMembers bypasses up to m members that lack room. Beyond that hasRoom
// is false, and it includes them: fewer members would each have to store more.
func (s *setClient) selectStagingMembers() (members []uint8, hasRoom bool) {
	working := slices.DeleteFunc(s.listMembers(), func(member uint8) bool { return !s.canStage(member) })
	members = slices.DeleteFunc(slices.Clone(working), func(member uint8) bool { return !s.hasStagingRoom(member) })
	switch {
	case len(working) <= s.parityShards:
		return s.listMembers(), false
	case len(members) < len(working) && !s.isWideEnough(len(members)):
		return working, false
	default:
		return members, true
	}
}

// stageFragments returns when the fragments would survive the loss of any m members.
// If a member fails, it codes them again for the others. It returns who has the data pieces.
func (s *setClient) stageFragments(
	ctx context.Context,
	id record.ExtentID,
	fragments staging.Fragments,
) (dataPieces []holderRun, err error) {
	var noSpaceErr error // It explains more than a journal that the earlier attempts have filled.
	for failures := 0; failures <= maxFailovers; failures++ {
		awaitFailoverDelay(ctx, failures)
		members, hasRoom := s.selectStagingMembers()
		if !hasRoom && err != nil {
			break
		}
		dataPieces, err = s.sendPieces(ctx, id, fragments, members)
		if errors.Is(err, ErrNoSpace) {
			noSpaceErr = err
		}
		if !protocol.MatchesAny(err, ErrUnavailable, ErrNoSpace) || errors.Is(err, context.DeadlineExceeded) {
			return dataPieces, err
		}
	}
	return nil, cmp.Or(noSpaceErr, err)
}

func (s *setClient) sendPieces(
	ctx context.Context,
	id record.ExtentID,
	fragments staging.Fragments,
	members []uint8,
) ([]holderRun, error) {
	dataPieces := staging.ChooseDataPieces(len(fragments[0].Data), len(members)-s.parityShards)
	// The rotation spreads the pieces of short bodies, and the reads of data pieces, over the members. A leader
	// gets a piece only if the body needs every other member too, and then parity, which is normally never read.
	rotation := int(uint64(fragments[0].Offset+int64(id)) * 0x9e3779b97f4a7c15 >> 33)
	members = moveMembersLast(rotateMembers(members, rotation), s.getAvoidedLeaders())[:dataPieces+s.parityShards]
	buffers, err := staging.EncodePieces(id, fragments, dataPieces, s.parityShards)
	if err != nil {
		return nil, err
	}
	runs := make([]holderRun, 0, len(fragments)*dataPieces)
	for _, fragment := range fragments {
		pieceBytes := format.DivideRoundingUp(len(fragment.Data), dataPieces)
		for index, member := range members[:dataPieces] {
			runs = append(runs, holderRun{min(fragment.Offset+int64((index+1)*pieceBytes), fragment.GetEnd()), 1 << member})
		}
	}
	return runs, s.runOnShards(ctx, members, journalWritePolicy, func(ctx context.Context, index int) error {
		defer rpc.ReleaseBuffer(buffers[index])
		return s.callUntilAdmitted(
			ctx,
			members[index],
			applyWorkClass(ctx, chooseClass(len(buffers[index]))),
			protocol.MethodAppendTails,
			buffers[index],
			primaryCopy,
		)
	})
}

// restageFragments restores the protection of the staged fragments that a window has loaded from every reachable
// member.
func (w *window) restageFragments(ctx context.Context) error {
	const maxBatchBytes = 8 << 20 // It keeps the request below the transport's limit with any k.
	for fragments := w.staged.ListUnderprotected(); len(fragments) > 0; {
		count := 0
		for size := 0; count < len(fragments) && size < maxBatchBytes; count++ {
			size += len(fragments[count].Data) + staging.MaxWireOverheadBytes
		}
		if _, err := w.extent.set.stageFragments(ctx, w.extent.id, fragments[:count]); err != nil {
			return err
		}
		fragments = fragments[count:]
	}
	return nil
}

// tailReplicator writes batches of plain copies to the journals of m+1 members. Any
// members will do, because readers and repair ask all of them.
type tailReplicator struct {
	set         *setClient
	localMember int       // or -1
	localTime   time.Time // when localMember was last the first in order
	// order lists the members by preference. One that fails or is late moves to the end.
	order   []uint8
	latency latencyEstimate
}

type journalResult struct {
	member  uint8
	latency time.Duration
	err     error
}

func newTailReplicator(set *setClient) *tailReplicator {
	local := set.findLocalMember()
	return &tailReplicator{set: set, localMember: local, order: rotateMembers(set.listMembers(), max(local, 0))}
}

// replicateBatch returns when m+1 members have synced batch, or too few remain. It returns
// every member that was sent the batch, and those that have synced it.
func (r *tailReplicator) replicateBatch(ctx context.Context, batch []byte) (recipients, holders []uint8, failure error) {
	// A local copy saves a transfer now, and another for each read.
	if index := slices.Index(r.order, uint8(r.localMember)); index > 0 && time.Since(r.localTime) > stagingPenalty {
		r.order = slices.Insert(slices.Delete(r.order, index, index+1), 0, uint8(r.localMember))
	}
	if int(r.order[0]) == r.localMember {
		r.localTime = time.Now()
	}
	leaders := r.set.getAvoidedLeaders()
	r.demoteMembers(func(member uint8) bool { return leaders.Contains(int(member)) && int(member) != r.localMember })
	r.demoteMembers(func(member uint8) bool { return !r.set.canStage(member) || !r.set.hasStagingRoom(member) })
	results := make(chan journalResult, len(r.order))
	outstanding, required := 0, r.set.parityShards+1
	sendBatch := func(count int) {
		for ; count > 0 && len(recipients) < len(r.order); count-- {
			member := r.order[len(recipients)]
			r.sendBatch(member, batch, len(recipients) == 0, results)
			recipients, outstanding = append(recipients, member), outstanding+1
		}
	}
	sendBatch(required)
	startTime := time.Now()
	hedge := time.NewTicker(r.latency.getHedgeDelay(minJournalHedge))
	defer hedge.Stop()
	var lastCopyHedge <-chan time.Time
	for len(holders) < required {
		if len(holders)+outstanding < required {
			return recipients, holders, classifyFailure(ctx, failure)
		}
		select {
		case result := <-results:
			outstanding--
			if result.err == nil {
				holders = append(holders, result.member)
				r.set.health[result.member].replyCount.Add(1)
				if int(result.member) != r.localMember {
					r.latency.addSample(result.latency)
				}
				// Once all others have answered, the delay is not this node's own, and one more request can bypass it.
				if len(holders) == required-1 && len(recipients) == required {
					lastCopyHedge = time.After(max(minLastCopyHedge, r.latency.getEstimate()*3/2) - time.Since(startTime))
				}
				continue
			}
			// Waiting helps against a full journal, and a full drive explains more than an absent one.
			err := r.set.recordFailure(result.member, result.err)
			if errors.Is(err, ErrStagingFull) || !protocol.MatchesAny(failure, ErrStagingFull, ErrNoSpace) {
				failure = err
			}
			sendBatch(1)
		case <-lastCopyHedge:
			sendBatch(1)
		case <-hedge.C:
			if time.Since(startTime) > operationTimeout {
				return recipients, holders, classifyFailure(ctx, context.DeadlineExceeded)
			}
			sendBatch(required - len(holders))
		case <-ctx.Done():
			return recipients, holders, errShuttingDown
		}
	}
	if len(recipients) > required {
		r.demoteMembers(func(member uint8) bool {
			return slices.Contains(recipients, member) && !slices.Contains(holders, member)
		})
	}
	return recipients, holders, nil
}

func (r *tailReplicator) sendBatch(member uint8, batch []byte, isPrimary bool, results chan<- journalResult) {
	node, startTime, copyIndex := r.set.getNode(member), time.Now(), furtherCopy
	if node == 0 {
		results <- journalResult{member: member, err: protocol.ErrNoDrive}
		return
	}
	if isPrimary {
		copyIndex = primaryCopy
	}
	r.set.client.config.Transport.CallAsync(
		node,
		rpc.ClassInteractive,
		protocol.MethodAppendTails,
		func(_ []byte, err error) {
			results <- journalResult{member, time.Since(startTime), err}
		},
		batch,
		copyIndex,
		r.set.requestSuffix,
	)
}

func (r *tailReplicator) demoteMembers(matches func(member uint8) bool) {
	var demoted []uint8
	r.order = slices.DeleteFunc(r.order, func(member uint8) bool {
		if !matches(member) {
			return false
		}
		demoted = append(demoted, member)
		return true
	})
	r.order = append(r.order, demoted...)
}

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

// hasStagingSpace reports whether member's drive and journal have room, and keeps probing it while they have not.
func (s *setClient) hasStagingSpace(member uint8) bool {
	if protocol.JournalFill(s.health[member].journalFill.Load()) == protocol.JournalFull {
		s.startProbe(member)
		return false
	}
	return s.isWritable(member)
}

// selectStagingMembers bypasses up to m members that lack room. Beyond that hasSpace
// is false, and it includes them: fewer members would each have to store more.
func (s *setClient) selectStagingMembers() (members []uint8, hasSpace bool) {
	working := slices.DeleteFunc(s.listMembers(), func(member uint8) bool { return !s.canStage(member) })
	members = slices.DeleteFunc(slices.Clone(working), func(member uint8) bool { return !s.hasStagingSpace(member) })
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
) (dataPieces []journalSpan, err error) {
	var noSpaceErr error // It explains more than a journal that the earlier attempts have filled.
	for failures := 0; failures <= maxFailovers; failures++ {
		awaitFailoverDelay(ctx, failures)
		members, hasSpace := s.selectStagingMembers()
		if !hasSpace && err != nil {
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
) ([]journalSpan, error) {
	dataPieces := staging.ChooseDataPieces(len(fragments[0].Data), len(members)-s.parityShards)
	// The rotation spreads the pieces of short bodies, and the reads of data pieces, over the members. A leader
	// gets a piece only if the body needs every other member too, and then parity, which is normally never read.
	rotation := int(uint64(fragments[0].Offset+int64(id)) * 0x9e3779b97f4a7c15 >> 33)
	// The body waits for every piece, so slow nodes come last too.
	members = moveMembersLast(rotateMembers(members, rotation), s.getAvoidedMembers())
	members = moveMembersLast(members, s.getAvoidedLeaders())[:dataPieces+s.parityShards]
	buffers, err := staging.EncodePieces(id, fragments, dataPieces, s.parityShards)
	if err != nil {
		return nil, err
	}
	runs := make([]journalSpan, 0, len(fragments)*dataPieces)
	for _, fragment := range fragments {
		pieceBytes := format.DivideRoundingUp(len(fragment.Data), dataPieces)
		for index, member := range members[:dataPieces] {
			runs = append(runs, journalSpan{min(fragment.Offset+int64((index+1)*pieceBytes), fragment.GetEnd()), 1 << member})
		}
	}
	return runs, s.appendPieces(ctx, members, buffers)
}

// appendPieces sends each member its pooled buffer, and releases those.
func (s *setClient) appendPieces(ctx context.Context, members []uint8, buffers [][]byte) error {
	return s.runOnShards(ctx, members, journalWritePolicy, func(ctx context.Context, index int) error {
		defer rpc.ReleaseBuffer(buffers[index])
		class := chooseClass(len(buffers[index]))
		if class == rpc.ClassBulk {
			class = rpc.ClassPieces
		}
		return s.callUntilAdmitted(ctx, members[index], applyWorkClass(ctx, class), protocol.MethodAppendTails, buffers[index], primaryCopy)
	})
}

// stageStripe is stageFragments for the parts of a whole stripe. hasCells reports that each member of the layout has its own cell.
func (e *extentHandle) stageStripe(ctx context.Context, parts staging.Fragments) (dataPieces []journalSpan, hasCells bool, err error) {
	buffers, err := staging.EncodeStripe(e.id, parts, e.DataShards, e.ParityShards)
	if err == nil {
		err = e.set.appendPieces(ctx, e.Members, buffers)
	}
	if protocol.MatchesAny(err, ErrUnavailable, ErrNoSpace) && !errors.Is(err, context.DeadlineExceeded) {
		// Some journals have the fragment now, and refuse one that overlaps it.
		stripe := staging.Fragment{Offset: parts[0].Offset, Data: rpc.GetBuffer(int(e.GetStripeBytes()))}
		defer rpc.ReleaseBuffer(stripe.Data)
		parts.ReadAt(stripe.Data, stripe.Offset)
		dataPieces, err = e.set.stageFragments(ctx, e.id, staging.Fragments{stripe})
		return dataPieces, false, err
	}
	for shard, member := range e.Members[:e.DataShards] {
		dataPieces = append(dataPieces, journalSpan{parts[0].Offset + int64((shard+1)*e.CellBytes), 1 << member})
	}
	return dataPieces, true, err
}

// restageFragments restores the protection of the staged fragments that a window has loaded from every reachable
// member.
func (w *window) restageFragments(ctx context.Context) error {
	const maxBatchBytes = 8 << 20 // It keeps the request below the transport's limit with any k.
	for fragments := w.staged.ListUnderprotected(); len(fragments) > 0; {
		// A batch is coded with the k of its first fragment, so a whole stripe must not follow a short one.
		count := 1
		for size := len(fragments[0].Data); count < len(fragments) && size < maxBatchBytes &&
			len(fragments[count].Data) <= staging.CodedFragmentBytes; count++ {
			size += len(fragments[count].Data) + staging.MaxWireOverheadBytes
		}
		if _, err := w.extent.set.stageFragments(ctx, w.extent.id, fragments[:count]); err != nil {
			return err
		}
		fragments = fragments[count:]
	}
	return nil
}

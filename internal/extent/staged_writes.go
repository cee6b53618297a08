package extent

import (
	"cmp"
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The suffixes of MethodAppendTails. A reader first asks for primary copies alone.
var (
	primaryCopy = []byte{0}
	furtherCopy = []byte{1}
)

// stageFragments returns when the fragments would survive the loss of any m members.
// If a member fails, it codes them again for the others. It returns who has the data pieces.
func stageFragments(
	ctx context.Context, set *setClient,
	id record.ExtentID,
	fragments staging.Fragments,
) (dataPieces []journalSpan, err error) {
	var noSpaceErr error // It explains more than a journal that the earlier attempts have filled.
	for failures := 0; failures <= maxFailovers; failures++ {
		awaitFailoverDelay(ctx, failures)
		members, hasSpace := set.selectStagingMembers()
		if !hasSpace && err != nil {
			break
		}
		dataPieces, err = sendPieces(ctx, set, id, fragments, members)
		if errors.Is(err, ErrNoSpace) {
			noSpaceErr = err
		}
		if !protocol.MatchesAny(err, ErrUnavailable, ErrNoSpace) || errors.Is(err, context.DeadlineExceeded) {
			return dataPieces, err
		}
	}
	return nil, cmp.Or(noSpaceErr, err)
}

func sendPieces(
	ctx context.Context, set *setClient,
	id record.ExtentID,
	fragments staging.Fragments,
	members []uint8,
) ([]journalSpan, error) {
	dataPieces := staging.ChooseDataPieces(len(fragments[0].Data), len(members)-set.parityShards)
	// The rotation spreads the pieces of short bodies, and the reads of data pieces, over the members. A leader
	// gets a piece only if the body needs every other member too, and then parity, which is normally never read.
	rotation := int(uint64(fragments[0].Offset+int64(id)) * 0x9e3779b97f4a7c15 >> 33)
	// The body waits for every piece, so slow nodes come last too.
	members = moveMembersLast(rotateMembers(members, rotation), set.getAvoidedMembers())
	members = moveMembersLast(members, set.getAvoidedLeaders())[:dataPieces+set.parityShards]
	buffers, err := staging.EncodePieces(id, fragments, dataPieces, set.parityShards)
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
	return runs, appendPieces(ctx, set, members, buffers)
}

// appendPieces sends each member its pooled buffer, and releases those.
func appendPieces(ctx context.Context, set *setClient, recipients []uint8, buffers [][]byte) error {
	return set.runOnShards(ctx, recipients, journalWritePolicy, func(ctx context.Context, index int) error {
		defer rpc.ReleaseBuffer(buffers[index])
		class := chooseClass(len(buffers[index]))
		if class == rpc.ClassBulk {
			class = rpc.ClassPieces
		}
		return set.callUntilAdmitted(ctx, recipients[index], applyWorkClass(ctx, class), protocol.MethodAppendTails, buffers[index], primaryCopy)
	})
}

// stageStripe is stageFragments for the parts of a whole stripe. hasCells reports that each member of the layout has its own cell.
func stageStripe(ctx context.Context, extent *extentHandle, parts staging.Fragments) (dataPieces []journalSpan, hasCells bool, err error) {
	buffers, err := staging.EncodeStripe(extent.id, parts, extent.DataShards, extent.ParityShards)
	if err == nil {
		err = appendPieces(ctx, extent.set, extent.Members, buffers)
	}
	if protocol.MatchesAny(err, ErrUnavailable, ErrNoSpace) && !errors.Is(err, context.DeadlineExceeded) {
		// Some journals have the fragment now, and refuse one that overlaps it.
		stripe := staging.Fragment{Offset: parts[0].Offset, Data: rpc.GetBuffer(int(extent.GetStripeBytes()))}
		defer rpc.ReleaseBuffer(stripe.Data)
		parts.ReadAt(stripe.Data, stripe.Offset)
		dataPieces, err = stageFragments(ctx, extent.set, extent.id, staging.Fragments{stripe})
		return dataPieces, false, err
	}
	for shard, member := range extent.Members[:extent.DataShards] {
		dataPieces = append(dataPieces, journalSpan{parts[0].Offset + int64((shard+1)*extent.CellBytes), 1 << member})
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
		if _, err := stageFragments(ctx, w.extent.set, w.extent.id, fragments[:count]); err != nil {
			return err
		}
		fragments = fragments[count:]
	}
	return nil
}

package stripeio

import (
	"cmp"
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The suffixes of MethodAppendTails. A reader first asks for primary copies alone.
var (
	PrimaryCopy = []byte{0}
	furtherCopy = []byte{1}
)

// StageFragments returns when the fragments would survive the loss of any m members.
// If a member fails, it codes them again for the others. It returns who has the data pieces.
func StageFragments(
	ctx context.Context, set *members.Set,
	id record.ExtentID,
	fragments staging.Fragments,
) (dataPieces []tail.JournalSpan, err error) {
	var noSpaceErr error // It explains more than a journal that the earlier attempts have filled.
	for failures := 0; failures <= members.MaxFailovers; failures++ {
		members.AwaitFailoverDelay(ctx, failures)
		members, hasSpace := set.SelectStagingMembers()
		if !hasSpace && err != nil {
			break
		}
		dataPieces, err = sendPieces(ctx, set, id, fragments, members)
		if errors.Is(err, base.ErrNoSpace) {
			noSpaceErr = err
		}
		if !protocol.MatchesAny(err, base.ErrUnavailable, base.ErrNoSpace) || errors.Is(err, context.DeadlineExceeded) {
			return dataPieces, err
		}
	}
	return nil, cmp.Or(noSpaceErr, err)
}

func sendPieces(
	ctx context.Context, set *members.Set,
	id record.ExtentID,
	fragments staging.Fragments,
	members []uint8,
) ([]tail.JournalSpan, error) {
	dataPieces := staging.ChooseDataPieces(len(fragments[0].Data), len(members)-set.ParityShards)
	// The rotation spreads the pieces of short bodies, and the reads of data pieces, over the members. A leader
	// gets a piece only if the body needs every other member too, and then parity, which is normally never read.
	rotation := int(uint64(fragments[0].Offset+int64(id)) * 0x9e3779b97f4a7c15 >> 33)
	// The body waits for every piece, so slow nodes come last too.
	members = base.MoveMembersLast(base.RotateMembers(members, rotation), set.GetAvoidedMembers())
	members = base.MoveMembersLast(members, set.GetAvoidedLeaders())[:dataPieces+set.ParityShards]
	buffers, err := staging.EncodePieces(id, fragments, dataPieces, set.ParityShards)
	if err != nil {
		return nil, err
	}
	runs := make([]tail.JournalSpan, 0, len(fragments)*dataPieces)
	for _, fragment := range fragments {
		pieceBytes := format.DivideRoundingUp(len(fragment.Data), dataPieces)
		for index, member := range members[:dataPieces] {
			runs = append(runs, tail.JournalSpan{End: min(fragment.Offset+int64((index+1)*pieceBytes), fragment.GetEnd()), Journals: 1 << member})
		}
	}
	return runs, appendPieces(ctx, set, members, buffers)
}

// appendPieces sends each member its pooled buffer, and releases those.
func appendPieces(ctx context.Context, set *members.Set, recipients []uint8, buffers [][]byte) error {
	return set.RunOnShards(ctx, recipients, members.JournalWritePolicy, func(ctx context.Context, index int) error {
		defer rpc.ReleaseBuffer(buffers[index])
		class := members.ChooseClass(len(buffers[index]))
		if class == rpc.ClassBulk {
			class = rpc.ClassPieces
		}
		return set.CallUntilAdmitted(ctx, recipients[index], members.ApplyWorkClass(ctx, class), protocol.MethodAppendTails, buffers[index], PrimaryCopy)
	})
}

// StageStripe is StageFragments for the parts of a whole stripe. hasCells reports that each member of the layout has its own cell.
func StageStripe(ctx context.Context, extent *members.Extent, parts staging.Fragments) (dataPieces []tail.JournalSpan, hasCells bool, err error) {
	buffers, err := staging.EncodeStripe(extent.ID, parts, extent.DataShards, extent.ParityShards)
	if err == nil {
		err = appendPieces(ctx, extent.Set, extent.Members, buffers)
	}
	if protocol.MatchesAny(err, base.ErrUnavailable, base.ErrNoSpace) && !errors.Is(err, context.DeadlineExceeded) {
		// Some journals have the fragment now, and refuse one that overlaps it.
		stripe := staging.Fragment{Offset: parts[0].Offset, Data: rpc.GetBuffer(int(extent.GetStripeBytes()))}
		defer rpc.ReleaseBuffer(stripe.Data)
		parts.ReadAt(stripe.Data, stripe.Offset)
		dataPieces, err = StageFragments(ctx, extent.Set, extent.ID, staging.Fragments{stripe})
		return dataPieces, false, err
	}
	for shard, member := range extent.Members[:extent.DataShards] {
		dataPieces = append(dataPieces, tail.JournalSpan{End: parts[0].Offset + int64((shard+1)*extent.CellBytes), Journals: 1 << member})
	}
	return dataPieces, true, err
}

// RestageFragments restores the protection of the staged fragments that a window has loaded from every reachable
// member.
func (w *Window) RestageFragments(ctx context.Context) error {
	const maxBatchBytes = 8 << 20 // It keeps the request below the transport's limit with any k.
	for fragments := w.Staged.ListUnderprotected(); len(fragments) > 0; {
		// A batch is coded with the k of its first fragment, so a whole stripe must not follow a short one.
		count := 1
		for size := len(fragments[0].Data); count < len(fragments) && size < maxBatchBytes &&
			len(fragments[count].Data) <= staging.CodedFragmentBytes; count++ {
			size += len(fragments[count].Data) + staging.MaxWireOverheadBytes
		}
		if _, err := StageFragments(ctx, w.Extent.Set, w.Extent.ID, fragments[:count]); err != nil {
			return err
		}
		fragments = fragments[count:]
	}
	return nil
}

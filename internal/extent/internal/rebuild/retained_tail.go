package rebuild

import (
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
)

// retainedTailWindowBytes bounds the pieces that one member returns at once.
const retainedTailWindowBytes = 4 << 20

// ProtectTail stages the pieces of an extent without a writer again, as far as members hold
// too few of them. It needs no descriptor, so it serves the extents that a catalog has lost.
func (m *Maintainer) ProtectTail(ctx context.Context, sources []uint8, id record.ExtentID) error {
	var tailStarts []int64
	for _, member := range sources {
		tailStart, err := m.retainTail(ctx, int(member), id)
		if err != nil {
			return err
		}
		if tailStart != protocol.EndOfExtent {
			tailStarts = append(tailStarts, tailStart)
		}
	}
	// A member that has missed a release has pieces below the others', with a gap above them.
	slices.Sort(tailStarts)
	extent, offset := &members.Extent{Set: m.set, ID: id}, int64(0)
	for _, tailStart := range tailStarts {
		offset = max(offset, tailStart)
		for hasPieces := true; hasPieces; offset += retainedTailWindowBytes {
			stored := stripeio.NewWindow(extent, stripeio.WindowSpan{Start: offset, End: offset + retainedTailWindowBytes})
			err := stored.Load(ctx, sources, func() bool { return false })
			if err == nil {
				err = stored.RestageFragments(ctx)
			}
			hasPieces = len(stored.Staged.GetReadable()) > 0
			if stored.Release(); err != nil {
				return err
			}
		}
	}
	return nil
}

// RetainTail takes member's pieces of an extent without a writer out of the writers' capacity, until the drive restarts.
func (m *Maintainer) RetainTail(ctx context.Context, member int, id record.ExtentID) error {
	_, err := m.retainTail(ctx, member, id)
	return err
}

// retainTail sends a fence with maxSize 0, which truncates nothing. It returns the offset of member's first piece.
func (m *Maintainer) retainTail(ctx context.Context, member int, id record.ExtentID) (tailStart int64, err error) {
	reply, err := m.callMember(ctx, member, members.OperationTimeout, protocol.MethodFence, protocol.EncodeIntegers(int64(id), 0, 0, 0))
	if err != nil {
		return 0, err
	}
	reader := codec.NewReader(reply)
	_, _, tailStart = reader.Size(), reader.Size(), reader.Size() // after the synced length and the file's size
	return tailStart, reader.Finish()
}

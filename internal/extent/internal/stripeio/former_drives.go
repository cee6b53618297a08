package stripeio

import (
	"context"
	"slices"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
)

// formerShard is what a replaced drive holds of a window.
type formerShard struct {
	shard  int
	frames []byte
	fills  []int
}

// formerReads are the requests of one window to the set's replaced drives.
type formerReads struct {
	replies      chan windowReply
	pendingCount int
	cancel       context.CancelFunc
	shards       []formerShard
}

// LoadFormerDrives adds the replies of the set's replaced drives until isComplete reports true, and returns whether it has.
// Only its first call sends requests. It is the last resort for a window that the members cannot decode, so a replacement costs no
// redundancy while the old drive runs. Such a drive is as safe a source as a rolled-back member: frames and pieces never change,
// they are only missing. What it returns protects nothing, so it is neither in Frames nor counted as a journal's.
func (w *Window) LoadFormerDrives(ctx context.Context, isComplete func() bool) bool {
	if w.former.cancel == nil {
		w.askFormerDrives(ctx)
	}
	for w.former.pendingCount > 0 {
		reply := <-w.former.replies
		if w.former.pendingCount--; reply.err != nil {
			continue
		}
		pieces, frames, err := w.decodeReply(reply.data)
		if err != nil {
			continue
		}
		w.Staged.AddPieces(staging.NoMember, pieces)
		if shard := slices.Index(w.Extent.Members, reply.member); shard >= 0 {
			w.former.shards = append(w.former.shards, formerShard{shard, frames, w.checkFrames(shard, frames)})
		}
		if isComplete() {
			return true
		}
	}
	return false
}

func (w *Window) askFormerDrives(ctx context.Context) {
	set, config := w.Extent.Set, w.Extent.Set.Client.Config
	clusterMap := config.View.GetMap()
	formers := clusterMap.ListReadableFormerDrives(set.ID)
	ctx, cancel := context.WithTimeout(ctx, members.GetOperationTimeout(ctx))
	replies, class := make(chan windowReply, len(formers)), members.ApplyWorkClass(ctx, w.GetClass())
	w.former = formerReads{replies: replies, pendingCount: len(formers), cancel: cancel}
	for _, former := range formers {
		member := uint8(former.MemberIndex)
		request := w.encodeRequest(member, false)
		go func() {
			// Only a call by address reaches an evicted node. The UUID keeps a successor at that address from
			// answering. After one dial has timed out, the transport fails the calls to a dead address at once.
			data, err := config.Transport.CallAddress(ctx, clusterMap.GetNode(former.Node).Address, class,
				protocol.MethodReadFormerWindow, codec.AppendString(nil, former.UUID), request, set.GetRequestSuffix(ctx))
			replies <- windowReply{member, data, err}
		}()
	}
}

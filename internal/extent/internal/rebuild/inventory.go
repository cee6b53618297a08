package rebuild

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// inventoryTimeout allows for the smallest share of a saturated hard disk.
	inventoryTimeout = 5 * time.Minute
)

// DriveInventory is the reply to an InventoryQuery.
type DriveInventory struct {
	// FirstNewID is a bound from which on every extent was opened after the drive was attached.
	FirstNewID     record.ExtentID
	FullListingAge time.Duration
	// Verified has the pages in which the drive is known to hold all of its shards.
	Verified map[format.Page]bool
}

// GetInventory fails if the drive has restarted since query.Incarnation.
func (m *Maintainer) GetInventory(
	ctx context.Context,
	member int,
	query protocol.InventoryQuery,
) (DriveInventory, error) {
	request := codec.AppendBool(
		codec.AppendUvarint(codec.AppendUint64(nil, query.Incarnation), query.NextID),
		query.IsFullyListed,
	)
	reply, err := m.callMember(ctx, member, members.OperationTimeout, protocol.MethodGetInventory, request)
	if err != nil {
		return DriveInventory{}, err
	}
	reader := codec.NewReader(reply)
	inventory := DriveInventory{
		protocol.ReadExtentID(reader),
		time.Duration(reader.Uint64()),
		protocol.ReadNumberSet[format.Page](reader),
	}
	return inventory, reader.Finish()
}

// FindHighestStoredID returns the highest ID under which a drive of set holds a shard or a piece. Every
// acknowledged byte is on at least m+1 drives, so it does not wait for the last m.
// It fails if more do not answer, unless all of those have been evicted and can never be read again.
// Before it fails, it repeats the query with relays, because only this node's links may be down.
func (c *RepairClient) FindHighestStoredID(ctx context.Context, set clustermap.SetID) (highest record.ExtentID, err error) {
	target, err := c.client.AwaitSet(ctx, set)
	if err != nil {
		return 0, err
	}
	calls, cancel := context.WithCancel(ctx)
	defer cancel()
	drives, replies := &Maintainer{target, c.buffers}, make(chan []byte, target.CountMembers())
	evictedCount, missing := 0, target.CountMembers()
	for member := range drives.CountMembers() {
		if target.GetNode(uint8(member)) == 0 {
			evictedCount++
		}
		go func() {
			reply, _ := drives.callMember(calls, member, members.OperationTimeout, protocol.MethodGetHighestID, nil)
			replies <- reply
		}()
	}
	for pending := target.CountMembers(); pending > 0 && missing > target.ParityShards; pending-- {
		reader := codec.NewReader(<-replies)
		if id := protocol.ReadExtentID(reader); reader.Finish() == nil {
			highest, missing = max(highest, id), missing-1
		}
	}
	if missing > max(target.ParityShards, evictedCount) && ctx.Err() == nil {
		return 0, fmt.Errorf("%w: %d drives of set %d did not report their highest extent ID, and its parity is %d",
			base.ErrUnavailable, missing, target.ID, target.ParityShards)
	}
	return highest, ctx.Err()
}

// ListShards is QueryShards for the IDs from first to last. It opens every file.
func (m *Maintainer) ListShards(
	ctx context.Context,
	member int,
	first, last record.ExtentID,
) (map[record.ExtentID]int64, error) {
	return m.QueryShards(ctx, member, protocol.ShardQuery{First: first, Last: last})
}

// QueryShards returns member's shard files, each with the logical length up to which it is complete and durable.
func (m *Maintainer) QueryShards(
	ctx context.Context,
	member int,
	query protocol.ShardQuery,
) (map[record.ExtentID]int64, error) {
	request := protocol.EncodeIntegers(int64(query.First), int64(query.Last), int64(query.FirstSized), query.Token)
	reply, err := m.callMember(ctx, member, inventoryTimeout, protocol.MethodListShards, request)
	if err != nil {
		return nil, err
	}
	lengths := map[record.ExtentID]int64{}
	reader := codec.NewReader(reply)
	for reader.Len() > 0 {
		id := protocol.ReadExtentID(reader)
		lengths[id] = reader.Size()
	}
	return lengths, reader.Finish()
}

// MarkPage tells a drive the result of the listing with token. A page may be marked as verified if it
// can get no further extents, all of its extents are closed, and no member that answers lacks a shard.
// The drive ignores that mark if a shard of the page has changed or was found damaged since the listing began.
func (m *Maintainer) MarkPage(ctx context.Context, member int, page format.Page, token int64, isVerified bool) error {
	_, err := m.callMember(
		ctx,
		member,
		members.OperationTimeout,
		protocol.MethodMarkPage,
		codec.AppendBool(protocol.EncodeIntegers(int64(page), token), isVerified),
	)
	return err
}

func (m *Maintainer) callMember(
	ctx context.Context,
	member int,
	timeout time.Duration,
	method rpc.Method,
	request []byte,
) (reply []byte, err error) {
	err = m.set.RunOnMember(ctx, uint8(member), timeout, func(ctx context.Context) (err error) {
		reply, err = m.set.CallMember(ctx, uint8(member), rpc.ClassInteractive, method, nil, request)
		return err
	})
	return reply, err
}

package extent

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	methodGetInventory = rpc.MethodBaseExtent + 64 + iota
	methodMarkPage
)

const (
	// inventoryTimeout allows for the smallest share of a saturated hard disk.
	inventoryTimeout = 5 * time.Minute
	// NeverListed is the FullListingAge of a drive that has had no full listing since it was attached.
	NeverListed = time.Duration(math.MaxInt64)
)

// Page numbers the ranges of extent IDs that share a directory on each drive. It is the unit of an inventory.
type Page uint64

// GetPage returns the page of an extent.
func GetPage(id record.ExtentID) Page { return Page(id / extentsPerDirectory) }

// GetFirstID returns the lowest ID that an extent of the page can have.
func (p Page) GetFirstID() record.ExtentID { return max(record.ExtentID(p)*extentsPerDirectory, 1) }

// GetLastID returns the highest ID of the page.
func (p Page) GetLastID() record.ExtentID { return record.ExtentID(p+1)*extentsPerDirectory - 1 }

// InventoryQuery asks a drive what needs to be compared with the extent table.
type InventoryQuery struct {
	// Incarnation is the drive's, from a DriveStatus. NextID must have been read from the catalog after that status.
	Incarnation uint64
	NextID      record.ExtentID
	// IsFullyListed tells the drive that all of its pages have just been compared.
	IsFullyListed bool
}

// DriveInventory is the reply to an InventoryQuery.
type DriveInventory struct {
	// FirstNewID is a bound from which on every extent was opened after the drive was attached.
	FirstNewID     record.ExtentID
	FullListingAge time.Duration
	// Verified has the pages in which the drive is known to hold all of its shards.
	Verified map[Page]bool
}

// GetInventory fails if the drive has restarted since query.Incarnation.
func (m *Maintainer) GetInventory(ctx context.Context, member int, query InventoryQuery) (DriveInventory, error) {
	request := codec.AppendBool(
		codec.AppendUvarint(codec.AppendUint64(nil, query.Incarnation), query.NextID),
		query.IsFullyListed,
	)
	reply, err := m.callMember(ctx, member, operationTimeout, methodGetInventory, request)
	if err != nil {
		return DriveInventory{}, err
	}
	reader := codec.NewReader(reply)
	inventory := DriveInventory{readExtentID(reader), time.Duration(reader.Uint64()), readNumberSet[Page](reader)}
	return inventory, reader.Finish()
}

// ShardQuery selects shard files of one drive.
type ShardQuery struct {
	First, Last record.ExtentID // inclusive
	// The files from FirstSized on are opened, to detect that they were truncated from outside.
	FirstSized record.ExtentID
	// Token, if not 0, lets MarkPage refer to this listing of a whole page.
	Token int64
}

// ListShards is QueryShards for the IDs from first to last. It opens every file.
func (m *Maintainer) ListShards(
	ctx context.Context,
	member int,
	first, last record.ExtentID,
) (map[record.ExtentID]int64, error) {
	return m.QueryShards(ctx, member, ShardQuery{First: first, Last: last})
}

// QueryShards returns member's shard files, each with the logical length up to which it is complete and durable.
func (m *Maintainer) QueryShards(ctx context.Context, member int, query ShardQuery) (map[record.ExtentID]int64, error) {
	request := encodeIntegers(int64(query.First), int64(query.Last), int64(query.FirstSized), query.Token)
	reply, err := m.callMember(ctx, member, inventoryTimeout, methodListShards, request)
	if err != nil {
		return nil, err
	}
	lengths := map[record.ExtentID]int64{}
	reader := codec.NewReader(reply)
	for reader.Len() > 0 {
		id := readExtentID(reader)
		lengths[id] = reader.Size()
	}
	return lengths, reader.Finish()
}

// MarkPage tells a drive the result of the listing with token. A page may be marked as verified if it
// can get no further extents, all of its extents are closed, and no member that answers lacks a shard.
// The drive ignores that mark if a shard of the page has changed or was found damaged since the listing began.
func (m *Maintainer) MarkPage(ctx context.Context, member int, page Page, token int64, isVerified bool) error {
	_, err := m.callMember(
		ctx,
		member,
		operationTimeout,
		methodMarkPage,
		codec.AppendBool(encodeIntegers(int64(page), token), isVerified),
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
	err = m.set.runOnMember(ctx, uint8(member), timeout, func(ctx context.Context) (err error) {
		reply, err = m.set.callMember(ctx, uint8(member), rpc.ClassInteractive, method, nil, request)
		return err
	})
	return reply, err
}

// reportCorruptFrames has each drive check the first frame of the window that the reader found corrupt. The drive
// sent it unchecked, and so does not know. It then reports the damage itself, unless the frame was being written.
func (w *window) reportCorruptFrames() {
	extent, client := w.extent, w.extent.set.client
	for shard, fills := range w.fills {
		if index := slices.Index(fills, 0); index >= 0 {
			frame := w.firstRow + int64(index)
			client.startTask(func() {
				ctx, cancel := context.WithTimeout(client.ctx, operationTimeout)
				defer cancel()
				_, _ = extent.verifyFrames(ctx, shard, frame, 1, 1) // If the drive is unreachable, the next read tries again.
			})
		}
	}
}

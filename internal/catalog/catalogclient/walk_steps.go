package catalogclient

import (
	"context"
	"encoding/json"
	"errors"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
)

// minDistributedBytes is the size below which a call to a follower costs more CPU time than the leader's copy.
const minDistributedBytes = 8 << 10

// Import merges entries into the target's catalog in one log entry, and returns a
// receipt for each. Their locations must be verified ranges of the target's extents.
// It sends the records to the target's followers too, so that its leader need not.
func (c *WalkClient) Import(
	ctx context.Context, fence catalog.Fence, entries []catalog.WalkEntry,
) ([]catalog.Receipt, error) {
	payload := catalog.CompressWalkRequest(fence, entries)
	var distribution replica.Distribution
	if len(payload) >= minDistributedBytes {
		leader := c.getRoute(fence.Target).leader.Load().node
		followers := slices.DeleteFunc(catalog.GetVoters(c.view.GetMap(), fence.Target),
			func(node clustermap.NodeID) bool { return node == leader })
		distribution = replica.DistributePayload(ctx, c.transport, replica.GroupID(fence.Target), followers, payload)
	}
	request := append(distribution.AppendTo(nil), payload...)
	rpc.ReleaseBuffer(payload)
	reply, err := c.callSet(ctx, fence.Target, rpc.ClassBulk, catalog.OpImportCompressed, request)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(reply)
	receipts := catalog.ReadAbbreviatedReceipts(r, entries)
	catalog.ReadReceiptSequence(r, receipts)
	return receipts, r.Finish()
}

func (c *WalkClient) requestReceipts(
	ctx context.Context, fence catalog.Fence, entries []catalog.WalkEntry,
) ([]catalog.Receipt, error) {
	reply, err := c.callSet(ctx, fence.Target, rpc.ClassBulk, catalog.OpReadReceipts, catalog.EncodeWalkRequest(fence, entries))
	if err != nil {
		return nil, err
	}
	r, receipts := codec.NewReader(reply), make([]catalog.Receipt, len(entries))
	for i := range receipts {
		receipts[i] = catalog.ReadReceipt(r)
	}
	catalog.ReadReceiptSequence(r, receipts)
	return receipts, r.Finish()
}

// ReadReceipts returns the target's receipt for each entry. It imports only the tiered versions that have a tombstone
// there, because the entry that wrote it may not have known of their remote objects.
func (c *WalkClient) ReadReceipts(
	ctx context.Context, fence catalog.Fence, entries []catalog.WalkEntry,
) ([]catalog.Receipt, error) {
	receipts, err := c.requestReceipts(ctx, fence, entries)
	if err != nil {
		return nil, err
	}
	var deleted []catalog.WalkEntry
	var deletedIndexes []int
	for index, entry := range entries {
		if receipts[index].IsTombstone() && catalog.IsTieredVersion(entry.Key, entry.Value) {
			entry.Value = entry.Value.WithoutLocation()
			deleted, deletedIndexes = append(deleted, entry), append(deletedIndexes, index)
		}
	}
	if len(deleted) == 0 {
		return receipts, nil
	}
	if _, err = c.Import(ctx, fence, deleted); errors.Is(err, catalog.ErrFull) {
		for _, index := range deletedIndexes {
			receipts[index] = catalog.Receipt{} // the source keeps these, and can still free the space of the others
		}
	} else if err != nil {
		return nil, err
	}
	return receipts, nil
}

// CountTombstones returns the number of tombstones that a set stores in slots.
func (c *WalkClient) CountTombstones(
	ctx context.Context, set clustermap.SetID, slots clustermap.SlotRange,
) (int64, error) {
	return callSetJSON[int64](ctx, c.router, set, catalog.OpCountTombstones, slots)
}

// ListRevisions sends catalog.OpListRevisions, which needs format version 6.
func (c *WalkClient) ListRevisions(ctx context.Context, query catalog.RevisionQuery) (catalog.RevisionPage, error) {
	payload, err := json.Marshal(query)
	if err != nil {
		return catalog.RevisionPage{}, err
	}
	reply, err := c.callSet(ctx, query.Fence.Target, rpc.ClassBulk, catalog.OpListRevisions, payload)
	if err != nil {
		return catalog.RevisionPage{}, err
	}
	return catalog.DecodeRevisionPage(reply)
}

// Remove removes from the source, in one log entry, exactly those entries that their
// receipt covers. entries must be consecutive records of the fence's slots.
func (c *WalkClient) Remove(
	ctx context.Context, fence catalog.Fence, entries []catalog.WalkEntry, receipts []catalog.Receipt,
) error {
	payload := catalog.EncodeRemove(fence, entries, receipts)
	if payload == nil {
		return nil
	}
	err := c.sendRemove(ctx, fence, payload, entries, receipts)
	if errors.Is(err, catalog.ErrSpanTooSparse) {
		err = c.sendRemove(ctx, fence, catalog.AppendKeys(payload, entries), entries, receipts)
	}
	return err
}

func (c *WalkClient) sendRemove(
	ctx context.Context, fence catalog.Fence, payload []byte, entries []catalog.WalkEntry, receipts []catalog.Receipt,
) (err error) {
	if c.view.GetMap().GetFormatVersion() >= clustermap.FormatVersion6 && catalog.RemovesOnlyDeleted(entries, receipts) {
		err = c.waitForArchivedPositions(ctx, fence.Target, catalog.OpWaitUntilDeletesArchived, catalog.ListReceiptPositions(receipts))
	} else {
		err = c.WaitUntilArchived(ctx, fence.Target, receipts)
	}
	if err != nil {
		return err
	}
	op, payload := catalog.AddReceiptSequence(payload, receipts)
	_, err = c.callSet(ctx, fence.Source.Set, rpc.ClassInteractive, op, payload)
	return err
}

// RemoveScattered is Remove for sorted entries that need not be consecutive.
func (c *WalkClient) RemoveScattered(
	ctx context.Context, fence catalog.Fence, entries []catalog.WalkEntry, receipts []catalog.Receipt,
) (err error) {
	if payload := catalog.EncodeRemove(fence, entries, receipts); payload != nil {
		err = c.sendRemove(ctx, fence, catalog.AppendKeys(payload, entries), entries, receipts)
	}
	return err
}

// SaveSegment stores a verified segment at the target, unless it overlaps one that is stored.
func (c *WalkClient) SaveSegment(
	ctx context.Context, fence catalog.Fence, body catalog.BodyID, segment catalog.Segment,
) error {
	request := catalog.SegmentRequest{Fence: fence, Body: body, Segment: segment}
	_, err := callSetJSON[struct{}](ctx, c.router, fence.Target, catalog.OpSaveSegment, request)
	return err
}

// ListSegments returns what the target stores of a body.
func (c *WalkClient) ListSegments(
	ctx context.Context, fence catalog.Fence, body catalog.BodyID,
) (catalog.SegmentList, error) {
	request := catalog.SegmentRequest{Fence: fence, Body: body}
	return callSetJSON[catalog.SegmentList](ctx, c.router, fence.Target, catalog.OpListSegments, request)
}

// DropSegments removes the segments of a body at the target. A record that references their extents keeps those.
func (c *WalkClient) DropSegments(ctx context.Context, fence catalog.Fence, body catalog.BodyID) error {
	request := catalog.SegmentRequest{Fence: fence, Body: body}
	_, err := callSetJSON[struct{}](ctx, c.router, fence.Target, catalog.OpDropSegments, request)
	return err
}

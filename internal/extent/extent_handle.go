package extent

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/klauspost/reedsolomon"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// lateOpenTime exceeds an election, so a node that waits this long for a new extent probably cannot reach the leader.
	lateOpenTime = 3 * time.Second
)

// maxCachedExtents bounds a set's cache at a few megabytes. A miss costs one read of the catalog.
const maxCachedExtents = 8192

// extentHandle is what a client knows about one extent.
type extentHandle struct {
	Layout
	set  *setClient
	id   record.ExtentID
	code reedsolomon.Encoder
	// stragglers applies to this node's writes.
	stragglers stragglerPolicy
	// listBytes is the size of the record list, once this node's writer has stored all of it.
	listBytes int64
	// tail has the bytes that this node's Packer has not written as stripes yet.
	tail memoryTail
	// tailStart is the offset from which bytes may be only in the journals, as far as this node knows.
	// It is protocol.EndOfExtent unless a Packer may be writing the extent.
	tailStart atomic.Int64
	// journalIndex is nil unless this node's Packer has opened the extent.
	journalIndex *journalIndex
	// isRevoked tells this node's Packer to stop appending to the extent.
	isRevoked atomic.Bool
}

func (e *extentHandle) String() string { return fmt.Sprintf("extent %d of set %d", e.id, e.set.id) }

// getShardID returns the identity that the frames of shard are sealed with.
func (e *extentHandle) getShardID(shard int) format.ShardID {
	return format.ShardID{Set: e.set.id, Extent: e.id, Shard: shard}
}

// releaseTail tells member that it no longer needs the journaled bytes below end.
func (e *extentHandle) releaseTail(member uint8, end int64) {
	if node := e.set.getNode(member); node != 0 {
		e.set.client.config.Transport.Send(
			node,
			rpc.ClassInteractive,
			protocol.MethodReleaseTail,
			protocol.EncodeIntegers(int64(e.id), end),
			e.set.requestSuffix,
		)
	}
}

// newHandle returns a handle that is not cached. It fails for an invalid layout.
func (s *setClient) newHandle(id record.ExtentID, layout Layout) (*extentHandle, error) {
	if err := layout.Validate(len(s.health)); err != nil {
		return nil, err
	}
	code, err := staging.GetCode(layout.DataShards, layout.ParityShards)
	if err != nil {
		return nil, err
	}
	extent := &extentHandle{Layout: layout, set: s, id: id, code: code, stragglers: stagedStripePolicy}
	extent.tailStart.Store(protocol.EndOfExtent)
	return extent, nil
}

// findCachedExtent returns an extent that this node is writing or has cached, or nil.
func (s *setClient) findCachedExtent(id record.ExtentID) *extentHandle {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if extent := s.leased[id]; extent != nil {
		return extent
	}
	return s.cached[id]
}

// cacheExtent evicts at random. The caller holds mutex.
func (s *setClient) cacheExtent(extent *extentHandle) {
	for id := range s.cached {
		if len(s.cached) < maxCachedExtents {
			break
		}
		delete(s.cached, id)
	}
	s.cached[extent.id] = extent
}

// getExtent returns an extent's layout. Layouts never change, so the cache is never stale.
func (s *setClient) getExtent(ctx context.Context, id record.ExtentID) (*extentHandle, error) {
	if extent := s.findCachedExtent(id); extent != nil {
		return extent, nil
	}
	descriptor, err := s.fetchDescriptor(ctx, id, s.client.config.Registry.PeekExtent)
	if err != nil {
		return nil, err
	}
	extent, err := s.newHandle(id, descriptor.Layout)
	if err != nil {
		return nil, err
	}
	if !descriptor.Closed {
		extent.tailStart.Store(0)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cacheExtent(extent)
	return extent, nil
}

// fetchDescriptor calls lookUp, and translates its failures to ErrUnavailable and ErrDropped.
func (s *setClient) fetchDescriptor(
	ctx context.Context, id record.ExtentID,
	lookUp func(context.Context, clustermap.SetID, record.ExtentID) (Descriptor, bool, error),
) (Descriptor, error) {
	descriptor, found, err := lookUp(ctx, s.id, id)
	if err != nil {
		return descriptor, fmt.Errorf("%w: look up extent %d of set %d: %w", ErrUnavailable, id, s.id, err)
	}
	if !found {
		return descriptor, fmt.Errorf("%w: extent %d of set %d", ErrDropped, id, s.id)
	}
	return descriptor, nil
}

// extentOptions describes how an extent will be written. The zero value gives the smallest cells.
type extentOptions struct {
	maxCellFrames int
	// streamBytes is the extent's length if that is known, otherwise 0.
	streamBytes int64
	// stragglers defaults to shortWritePolicy.
	stragglers stragglerPolicy
	// journalIndex is set for an extent of a Packer.
	journalIndex *journalIndex
}

// openExtent opens an extent on the available members, with full parity, and keeps renewing it.
func (s *setClient) openExtent(
	ctx context.Context,
	slots clustermap.SlotRange,
	options extentOptions,
) (*extentHandle, error) {
	members := s.selectWritableMembers(ctx)
	// Rotation spreads the data shards, and so the reads, over all drives.
	members = rotateMembers(members, rand.IntN(len(members)))
	if options.journalIndex != nil {
		// Readers find a Packer as the member of the last shard. That is parity, so they never ask a leader's drive for it.
		members = moveMembersLast(members, s.getLocalMemberSet())
	}
	layout := Layout{Slots: slots, DataShards: len(members) - s.parityShards, ParityShards: s.parityShards, Members: members}
	layout.CellBytes = layout.ChooseCellBytes(options.maxCellFrames, options.streamBytes)
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	stopWatching := s.watchOpen()
	id, err := s.client.config.Registry.OpenExtent(ctx, s.id, layout)
	stopWatching()
	if err != nil {
		return nil, fmt.Errorf("open an extent in set %d: %w", s.id, err)
	}
	extent, err := s.newHandle(id, layout)
	if err != nil {
		return nil, err
	}
	if len(members) < len(s.health) {
		s.client.metrics.narrowExtents.Inc()
	}
	extent.journalIndex, extent.stragglers = options.journalIndex, cmp.Or(options.stragglers, shortWritePolicy)
	s.addLease(extent)
	return extent, nil
}

// watchOpen counts the opening of an extent in lateOpenCount while it is late. Call stop when it ends.
func (s *setClient) watchOpen() (stop func()) {
	timer := time.AfterFunc(lateOpenTime, func() { s.lateOpenCount.Add(1) })
	return func() {
		if !timer.Stop() {
			s.lateOpenCount.Add(-1)
		}
	}
}

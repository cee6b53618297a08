package members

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
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/tail"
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

// Extent is what a client knows about one extent.
type Extent struct {
	base.Layout
	Set  *Set
	ID   record.ExtentID
	Code reedsolomon.Encoder
	// Stragglers applies to this node's writes.
	Stragglers StragglerPolicy
	// ListBytes is the size of the record list, once this node's writer has stored all of it.
	ListBytes int64
	// Tail has the bytes that this node's Packer has not written as stripes yet.
	Tail tail.Memory
	// TailStart is the offset from which bytes may be only in the journals, as far as this node knows.
	// It is protocol.EndOfExtent unless a Packer may be writing the extent.
	TailStart atomic.Int64
	// JournalIndex is nil unless this node's Packer has opened the extent.
	JournalIndex *tail.JournalIndex
	// IsRevoked tells this node's Packer to stop appending to the extent.
	IsRevoked atomic.Bool
}

func (e *Extent) String() string { return fmt.Sprintf("extent %d of set %d", e.ID, e.Set.ID) }

// GetShardID returns the identity that the frames of shard are sealed with.
func (e *Extent) GetShardID(shard int) format.ShardID {
	return format.ShardID{Set: e.Set.ID, Extent: e.ID, Shard: shard}
}

// ReleaseTail tells member that it no longer needs the journaled bytes below end.
func (e *Extent) ReleaseTail(member uint8, end int64) {
	if node := e.Set.GetNode(member); node != 0 {
		e.Set.Client.Config.Transport.Send(
			node,
			rpc.ClassInteractive,
			protocol.MethodReleaseTail,
			protocol.EncodeIntegers(int64(e.ID), end),
			e.Set.RequestSuffix,
		)
	}
}

// NewHandle returns a handle that is not cached. It fails for an invalid layout.
func (s *Set) NewHandle(id record.ExtentID, layout base.Layout) (*Extent, error) {
	if err := layout.Validate(len(s.health)); err != nil {
		return nil, err
	}
	code, err := staging.GetCode(layout.DataShards, layout.ParityShards)
	if err != nil {
		return nil, err
	}
	extent := &Extent{Layout: layout, Set: s, ID: id, Code: code, Stragglers: StagedStripePolicy}
	extent.TailStart.Store(protocol.EndOfExtent)
	return extent, nil
}

// FindCachedExtent returns an extent that this node is writing or has cached, or nil.
func (s *Set) FindCachedExtent(id record.ExtentID) *Extent {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if extent := s.leased[id]; extent != nil {
		return extent
	}
	return s.cached[id]
}

// cacheExtent evicts at random. The caller holds mutex.
func (s *Set) cacheExtent(extent *Extent) {
	for id := range s.cached {
		if len(s.cached) < maxCachedExtents {
			break
		}
		delete(s.cached, id)
	}
	s.cached[extent.ID] = extent
}

// GetExtent returns an extent's layout. Layouts never change, so the cache is never stale.
func (s *Set) GetExtent(ctx context.Context, id record.ExtentID) (*Extent, error) {
	if extent := s.FindCachedExtent(id); extent != nil {
		return extent, nil
	}
	descriptor, err := s.FetchDescriptor(ctx, id, s.Client.Config.Registry.PeekExtent)
	if err != nil {
		return nil, err
	}
	extent, err := s.NewHandle(id, descriptor.Layout)
	if err != nil {
		return nil, err
	}
	if !descriptor.Closed {
		extent.TailStart.Store(0)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cacheExtent(extent)
	return extent, nil
}

// FetchDescriptor calls lookUp, and translates its failures to ErrUnavailable and ErrDropped.
func (s *Set) FetchDescriptor(
	ctx context.Context, id record.ExtentID,
	lookUp func(context.Context, clustermap.SetID, record.ExtentID) (base.Descriptor, bool, error),
) (base.Descriptor, error) {
	descriptor, found, err := lookUp(ctx, s.ID, id)
	if err != nil {
		return descriptor, fmt.Errorf("%w: look up extent %d of set %d: %w", base.ErrUnavailable, id, s.ID, err)
	}
	if !found {
		return descriptor, fmt.Errorf("%w: extent %d of set %d", base.ErrDropped, id, s.ID)
	}
	return descriptor, nil
}

// ExtentOptions describes how an extent will be written. The zero value gives the smallest cells.
type ExtentOptions struct {
	MaxCellFrames int
	// StreamBytes is the extent's length if that is known, otherwise 0.
	StreamBytes int64
	// Stragglers defaults to shortWritePolicy.
	Stragglers StragglerPolicy
	// JournalIndex is set for an extent of a Packer.
	JournalIndex *tail.JournalIndex
}

// OpenExtent opens an extent on the available members, with full parity, and keeps renewing it.
func (s *Set) OpenExtent(
	ctx context.Context,
	slots clustermap.SlotRange,
	options ExtentOptions,
) (*Extent, error) {
	members := s.SelectWritableMembers(ctx)
	// Rotation spreads the data shards, and so the reads, over all drives.
	members = base.RotateMembers(members, rand.IntN(len(members)))
	if options.JournalIndex != nil {
		// Readers find a Packer as the member of the last shard. That is parity, so they never ask a leader's drive for it.
		members = base.MoveMembersLast(members, s.GetLocalMemberSet())
	}
	layout := base.Layout{Slots: slots, DataShards: len(members) - s.ParityShards, ParityShards: s.ParityShards, Members: members}
	layout.CellBytes = layout.ChooseCellBytes(options.MaxCellFrames, options.StreamBytes)
	ctx, cancel := context.WithTimeout(ctx, OperationTimeout)
	defer cancel()
	stopWatching := s.watchOpen()
	id, err := s.Client.Config.Registry.OpenExtent(ctx, s.ID, layout)
	stopWatching()
	if err != nil {
		return nil, fmt.Errorf("open an extent in set %d: %w", s.ID, err)
	}
	extent, err := s.NewHandle(id, layout)
	if err != nil {
		return nil, err
	}
	if len(members) < len(s.health) {
		s.Client.Metrics.narrowExtents.Inc()
	}
	extent.JournalIndex, extent.Stragglers = options.JournalIndex, cmp.Or(options.Stragglers, shortWritePolicy)
	s.addLease(extent)
	return extent, nil
}

// watchOpen counts the opening of an extent in lateOpenCount while it is late. Call stop when it ends.
func (s *Set) watchOpen() (stop func()) {
	timer := time.AfterFunc(lateOpenTime, func() { s.lateOpenCount.Add(1) })
	return func() {
		if !timer.Stop() {
			s.lateOpenCount.Add(-1)
		}
	}
}

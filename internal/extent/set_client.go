package extent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/klauspost/reedsolomon"
	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// maxCachedExtents bounds a set's cache at a few megabytes. A miss costs one read of the catalog.
const maxCachedExtents = 8192

// setClient is a Client's state for one set. A member is an index into the set's members.
type setClient struct {
	client        *Client
	id            clustermap.SetID
	parityShards  int
	requestSuffix []byte
	health        []memberHealth
	readLatency   [2]latencyEstimate // by rpc.Class
	lateReads     lateReads
	hedges        hedgeBudget
	// pendingAppends is the set's share of the Packer's memory.
	pendingAppends *semaphore.Weighted
	appendWindow   appendWindow

	mutex      sync.RWMutex
	cached     map[record.ExtentID]*extentHandle
	leased     map[record.ExtentID]*extentHandle // the extents that this node is writing
	isRenewing bool

	// lateOpenCount is the number of extents whose opening has waited for the leader for over lateOpenTime.
	lateOpenCount atomic.Int32
	// memberReturnTime is when an unresponsive member last responded again, in Unix nanoseconds.
	memberReturnTime atomic.Int64
}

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
	// promoteDelegated promotes the last write of stripes that the extent's writer has delegated to this node.
	promoteDelegated atomic.Pointer[context.CancelFunc]
	// isRevoked tells this node's Packer to stop appending to the extent.
	isRevoked atomic.Bool
}

func (e *extentHandle) String() string { return fmt.Sprintf("extent %d of set %d", e.id, e.set.id) }

func (e *extentHandle) getShardID(shard int) format.ShardID {
	return format.ShardID{Set: e.set.id, Extent: e.id, Shard: shard}
}

func newSetClient(client *Client, set *clustermap.Set, pool *clustermap.Pool) *setClient {
	return &setClient{
		client: client, id: set.ID, parityShards: pool.ParityShards,
		hedges:         hedgeBudget{cost: int64(readsPerHedgedRead * len(set.Members))},
		pendingAppends: semaphore.NewWeighted(maxSetPendingBytes),
		requestSuffix:  protocol.EncodeRequestSuffix(set.ID, admission.ClassClient),
		health:         make([]memberHealth, len(set.Members)),
		cached:         map[record.ExtentID]*extentHandle{},
		leased:         map[record.ExtentID]*extentHandle{},
	}
}

// getNode returns the node of member, or 0 if it has left the cluster.
func (s *setClient) getNode(member uint8) clustermap.NodeID {
	clusterMap := s.client.config.View.GetMap()
	if set := clusterMap.GetSet(s.id); set != nil {
		if node := clusterMap.GetNode(set.Members[member].Node); node != nil && !node.Evicted {
			return node.ID
		}
	}
	return 0
}

// findLocalMember returns the member that is on this node, or -1.
func (s *setClient) findLocalMember() int {
	set, self := s.client.config.View.GetMap().GetSet(s.id), s.client.config.Transport.GetNodeID()
	if set == nil {
		return -1
	}
	return slices.IndexFunc(set.Members, func(member clustermap.Member) bool { return member.Node == self })
}

// getLocalMemberSet returns the result of findLocalMember as a set, which may be empty.
func (s *setClient) getLocalMemberSet() (members MemberSet) {
	if local := s.findLocalMember(); local >= 0 {
		members.Add(local)
	}
	return members
}

func (s *setClient) getRequestSuffix(ctx context.Context) []byte {
	if protocol.IsBackground(ctx) {
		return protocol.EncodeRequestSuffix(s.id, admission.GetClass(ctx))
	}
	return s.requestSuffix
}

// callMember sends data and parameters to the drive of member, and notes an unreachable drive.
func (s *setClient) callMember(
	ctx context.Context,
	member uint8,
	class rpc.Class,
	method rpc.Method,
	data, parameters []byte,
) (reply []byte, err error) {
	node, suffix := s.getNode(member), s.getRequestSuffix(ctx)
	if node == 0 {
		err = fmt.Errorf("%w: its node has left the cluster", protocol.ErrNoDrive)
	} else if reply, err = s.client.config.Transport.Call(ctx, node, class, method, data, parameters, suffix); err == nil {
		s.health[member].replyCount.Add(1)
		return reply, nil
	}
	return nil, s.recordFailure(member, err)
}

// callUntilAdmitted is callMember for a write, which it repeats while the member is overloaded.
func (s *setClient) callUntilAdmitted(
	ctx context.Context,
	member uint8,
	class rpc.Class,
	method rpc.Method,
	data, parameters []byte,
) error {
	for backoff := (wait.Backoff{Min: 5 * time.Millisecond, Max: 200 * time.Millisecond}); ; {
		_, err := s.callMember(ctx, member, class, method, data, parameters)
		if !errors.Is(err, rpc.ErrOverloaded) || backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

func (s *setClient) recordFailure(member uint8, err error) error {
	isUnreachable := errors.Is(err, rpc.ErrNotSent) || errors.Is(err, rpc.ErrConnectionLost) ||
		errors.Is(err, protocol.ErrNoDrive)
	isTransient := errors.Is(err, rpc.ErrOverloaded) || errors.Is(err, context.Canceled) ||
		errors.Is(err, context.DeadlineExceeded)
	if isUnreachable && !isTransient {
		s.markDown(member, err, 0)
	}
	switch {
	case errors.Is(err, protocol.ErrNoStaging):
		s.health[member].suspendStaging()
	case errors.Is(err, ErrNoSpace):
		s.health[member].isFull.Store(true)
	case errors.Is(err, ErrStagingFull):
		s.health[member].journalFill.Store(int32(protocol.JournalFull))
	}
	return fmt.Errorf("member %d of set %d: %w", member, s.id, err)
}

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

// writeChunk encodes a chunk and appends it to every shard file.
func (e *extentHandle) writeChunk(ctx context.Context, data *chunk, flags protocol.WriteFlags) error {
	if err := data.encode(); err != nil {
		return err
	}
	return e.writeShards(ctx, data, flags, 0, len(e.Members))
}

// writeShards appends an encoded chunk to the files of the shards from firstShard to before endShard.
func (e *extentHandle) writeShards(ctx context.Context, data *chunk, flags protocol.WriteFlags, firstShard, endShard int) error {
	request := protocol.WriteRequest{
		Extent: e.id,
		Offset: data.getFirstFrame() * format.FrameBytes,
		Length: data.start + data.length + data.cellBytes,
		Flags:  flags,
	}
	method := protocol.MethodWrite
	if flags&protocol.WriteQueued != 0 {
		method = protocol.MethodQueueWrite
	}
	members := e.Members[firstShard:endShard]
	return e.set.runOnShards(ctx, members, e.stragglers, func(ctx context.Context, index int) error {
		frames := data.getFrames(firstShard + index)
		if len(frames) == 0 && request.Offset == 0 && data.cellBytes == 0 {
			return nil
		}
		parameters := request
		parameters.AllocatedBytes = e.GetShardBytes(firstShard+index, data.allocatedLength)
		if data.cellBytes > 0 {
			cells := protocol.CellsRequest{
				WriteRequest: parameters, Layout: e.Layout, Shard: firstShard + index, CellCount: int(data.cellBytes / e.GetStripeBytes()),
			}
			return e.set.callUntilAdmitted(ctx, members[index], rpc.ClassBulk, protocol.MethodWriteCells, frames, cells.EncodeSuffix())
		}
		return e.set.callUntilAdmitted(ctx, members[index], rpc.ClassBulk, method, frames, parameters.EncodeSuffix())
	})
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

package rebuild

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/stripeio"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	statusTimeout = time.Second
)

// RepairClient holds what the Maintainers of a node share. A node has one.
type RepairClient struct {
	client  *members.Client
	buffers *semaphore.Weighted
}

// NewRepairClient returns a RepairClient with an unused budget of memory.
func NewRepairClient(client *members.Client) *RepairClient {
	return &RepairClient{client, semaphore.NewWeighted(maxRepairBufferBytes)}
}

// Maintainer gives repair access to the drives of one set. A member is an index into the set's members.
type Maintainer struct {
	set     *members.Set
	buffers *semaphore.Weighted
}

// DriveStatus is a drive's report to repair.
type DriveStatus struct {
	// Incarnation is 0 if the drive did not respond. After it changes, any file may be missing or old.
	Incarnation uint64
	// ReadCount is the number of read requests since the previous report.
	ReadCount uint64
	// Unfinished lists the extents that have a journaled tail or accept appends. It may have duplicates.
	Unfinished []record.ExtentID
	// Absent lists the extents that were read past the end of their file, which is normal for an open one.
	Absent []record.ExtentID
	// Damaged lists the extents in which a read found a corrupt frame.
	Damaged []record.ExtentID
	// IsHardDisk means that the drive's scheduler paces its background work.
	IsHardDisk bool
	// IsFull means that the drive refuses new bodies.
	IsFull bool
	// Drive is the drive that was asked, by this node's map. It is 0 if the drive did not respond.
	Drive clustermap.DriveID
}

// NewMaintainer returns the Maintainer of set.
func (c *RepairClient) NewMaintainer(ctx context.Context, set clustermap.SetID) (*Maintainer, error) {
	target, err := c.client.AwaitSet(ctx, set)
	if err != nil {
		return nil, err
	}
	return &Maintainer{target, c.buffers}, nil
}

// GetStatuses returns the status of every member.
func (m *Maintainer) GetStatuses(ctx context.Context) []DriveStatus {
	statuses, drives := make([]DriveStatus, m.set.CountMembers()), make([]clustermap.Drive, m.set.CountMembers())
	clusterMap := m.set.Client.Config.View.GetMap()
	if set := clusterMap.GetSet(m.set.ID); set != nil {
		for index, member := range set.Members {
			drives[index] = *cmp.Or(clusterMap.GetDrive(member.Drive), &clustermap.Drive{ID: member.Drive})
		}
	}
	for member, reply := range m.callAllMembers(ctx, protocol.MethodGetStatus, func(member int) []byte { return []byte(drives[member].UUID) }) {
		reader := codec.NewReader(reply)
		status := DriveStatus{
			reader.Uint64(),
			reader.Uint64(),
			protocol.ReadExtentIDs(reader),
			protocol.ReadExtentIDs(reader),
			protocol.ReadExtentIDs(reader),
			reader.Bool(),
			reader.Bool(),
			drives[member].ID,
		}
		if reader.Finish() == nil {
			statuses[member] = status
		}
	}
	return statuses
}

// CountWritableMembers returns how many drives an extent opened now would use.
func (m *Maintainer) CountWritableMembers(ctx context.Context) int {
	return len(m.set.SelectWritableMembers(ctx))
}

// GetShardLimit returns the size of the largest shard that compaction can rewrite while a drive is full.
func (m *Maintainer) GetShardLimit() int64 { return m.set.GetShardLimit() }

// CanStage reports whether enough journals take new bodies, by this node's last requests and probes.
func (m *Maintainer) CanStage() bool { return m.set.HasEnoughJournals() }

// ProbeMembers brings CanStage up to date in the background.
func (m *Maintainer) ProbeMembers() { m.set.ProbeMembers() }

func getLastStripeEnd(descriptor base.Descriptor) int64 {
	return descriptor.Layout.GetStripeStart(descriptor.Length + descriptor.Layout.GetStripeBytes() - 1)
}

// FindIncompleteMembers returns the members that lack their shard of a closed extent.
// listings has the result of ListShards for each member. A member with a nil listing is not judged.
func FindIncompleteMembers(descriptor base.Descriptor, listings []map[record.ExtentID]int64) (incomplete base.MemberSet) {
	layout := &descriptor.Layout
	stripeEnd := getLastStripeEnd(descriptor)
	getLength := func(member uint8) int64 { return min(listings[member][descriptor.ID], stripeEnd) }
	// Only shards with the same version of the last stripe protect each other. The most frequent one counts.
	storedLength, storedCount := descriptor.Length, 0
	for _, candidate := range layout.Members {
		length, count := getLength(candidate), 0
		if length < descriptor.Length || length == storedLength && storedCount > 0 {
			continue
		}
		for _, member := range layout.Members {
			if getLength(member) == length {
				count++
			}
		}
		if count > storedCount {
			storedLength, storedCount = length, count
		}
	}
	lastStripe := layout.GetStripeStart(storedLength)
	for shard, member := range layout.Members {
		isComplete := getLength(member) == storedLength
		if layout.CountStripeFrames(shard, int(storedLength-lastStripe)) == 0 {
			isComplete = getLength(member) >= lastStripe
		}
		if listings[member] != nil && !isComplete {
			incomplete.Add(int(member))
		}
	}
	return incomplete
}

// DeleteShards removes the files and tails of extents that the catalog has dropped.
// A drive that fails keeps them until ListShards shows them to be orphans.
// With isGradual, the drives may free the files' blocks after their reply, as background work.
func (m *Maintainer) DeleteShards(ctx context.Context, ids []record.ExtentID, isGradual bool) {
	if len(ids) == 0 {
		return
	}
	request := protocol.AppendExtentIDs(codec.AppendBool(nil, isGradual), ids)
	base.RunConcurrently(m.CountMembers(), m.CountMembers(), func(member int) {
		if _, err := m.callMember(ctx, member, members.OperationTimeout, protocol.MethodDelete, request); err != nil {
			m.set.Client.Config.Logger.Debug("deleting shards failed", "error", err)
		}
	})
}

// CountMembers returns the number of drives in the set.
func (m *Maintainer) CountMembers() int { return m.set.CountMembers() }

// ScrubExtent has each drive check its shard of a closed extent, or its synced prefix of an open one, which sends no
// data over the network. It returns one error (or nil) per shard; that of a
// missing or corrupt shard matches ErrVerificationFailed.
func (m *Maintainer) ScrubExtent(ctx context.Context, descriptor base.Descriptor, pace base.Pace) ([]error, error) {
	extent, err := m.set.NewHandle(descriptor.ID, descriptor.Layout)
	if err != nil {
		return nil, err
	}
	shardCount := len(extent.Members)
	frameCounts, countErrors, shardErrors := make([]int64, shardCount), make([]error, shardCount), make([]error, shardCount)
	base.RunConcurrently(shardCount, shardCount, func(shard int) {
		frameCounts[shard], countErrors[shard] = m.countStoredFrames(ctx, descriptor, shard)
	})
	for firstFrame := int64(0); firstFrame < slices.Max(frameCounts); firstFrame += protocol.ScrubFrames {
		base.RunConcurrently(len(shardErrors), len(shardErrors), func(shard int) {
			if shardErrors[shard] == nil {
				shardErrors[shard] = m.set.RunOnMember(
					ctx,
					extent.Members[shard],
					members.OperationTimeout,
					func(ctx context.Context) error {
						_, err := stripeio.VerifyFrames(
							ctx, extent,
							shard,
							firstFrame,
							min(frameCounts[shard]-firstFrame, protocol.ScrubFrames),
							1,
						)
						return err
					},
				)
			}
		})
		if err := errors.Join(ctx.Err(), pace(ctx)); err != nil {
			return nil, err
		}
	}
	for shard, err := range countErrors {
		shardErrors[shard] = cmp.Or(shardErrors[shard], err)
	}
	return shardErrors, nil
}

// countStoredFrames returns how many frames a shard must have. If its drive has synced a longer
// version of the last stripe, decoding needs the frames past descriptor.Length too. With an error it omits those.
func (m *Maintainer) countStoredFrames(ctx context.Context, descriptor base.Descriptor, shard int) (int64, error) {
	layout := &descriptor.Layout
	lengths, err := m.ListShards(ctx, int(layout.Members[shard]), descriptor.ID, descriptor.ID)
	if !descriptor.Closed {
		return layout.CountFrames(shard, lengths[descriptor.ID]), err
	}
	return layout.CountFrames(shard, max(min(lengths[descriptor.ID], getLastStripeEnd(descriptor)), descriptor.Length)), err
}

// StoreCheckpoint saves the scrubber's state on the drives that respond. Losing it only repeats work.
func (m *Maintainer) StoreCheckpoint(ctx context.Context, checkpoint []byte) {
	m.callAllMembers(ctx, protocol.MethodStoreCheckpoint, func(int) []byte { return checkpoint })
}

// LoadCheckpoints returns each drive's copy of the scrubber's state, or nil.
func (m *Maintainer) LoadCheckpoints(ctx context.Context) [][]byte {
	return m.callAllMembers(ctx, protocol.MethodLoadCheckpoint, func(int) []byte { return nil })
}

// callAllMembers returns each member's reply, or nil if it fails or takes more than statusTimeout.
func (m *Maintainer) callAllMembers(ctx context.Context, method rpc.Method, getRequest func(member int) []byte) [][]byte {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	replies := make([][]byte, m.set.CountMembers())
	base.RunConcurrently(len(replies), len(replies), func(member int) {
		replies[member], _ = m.set.CallMember(ctx, uint8(member), rpc.ClassInteractive, method, nil, getRequest(member))
	})
	return replies
}

// RequestClose asks the Packers on the set's nodes to close their extents with IDs
// from first to last, inclusive. The request may be lost.
func (m *Maintainer) RequestClose(first, last record.ExtentID) {
	m.set.RequestClose(rpc.ClassInteractive, first, last)
}

// RequestCloseAtAllNodes is RequestClose for a caller that waits for every extent. A gateway outside the set
// has an extent too if the members have failed to pack one of its bodies.
func (m *Maintainer) RequestCloseAtAllNodes(first, last record.ExtentID) {
	for _, node := range m.set.Client.Config.View.GetMap().Nodes {
		if !node.Evicted {
			m.set.RequestCloseAtNode(node.ID, rpc.ClassInteractive, first, last)
		}
	}
}

// GetAvoidedMembers returns the members whose nodes lead a set or are slow, and so should do no work that another can do.
func (m *Maintainer) GetAvoidedMembers() base.MemberSet { return m.set.GetAvoidedMembers() }

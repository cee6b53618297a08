package extent

import (
	"context"
	"errors"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	statusTimeout    = time.Second
	inventoryTimeout = 5 * time.Minute
	// scrubFrames is what each drive reads between two calls of a scrub's Pace.
	scrubFrames = 4 * ioFrames
)

// Maintainer gives repair access to the drives of one set. A member is an index into the set's members.
type Maintainer struct{ set *setClient }

// DriveStatus is a drive's report to repair.
type DriveStatus struct {
	// Incarnation is 0 if the drive did not respond. After it changes, any file may be missing or old.
	Incarnation uint64
	// Unfinished lists the extents that have a journaled tail, accept appends, or
	// were read past the end of their file. It may have duplicates.
	Unfinished []record.ExtentID
	// Damaged lists the extents in which a read found a corrupt frame.
	Damaged []record.ExtentID
}

// Pace is called after each step of a long operation with the bytes that the step
// read from the drives. It may block to slow the operation down, or fail to end it.
type Pace func(ctx context.Context, processedBytes int64) error

// NewMaintainer returns the Maintainer of set.
func (c *Client) NewMaintainer(ctx context.Context, set clustermap.SetID) (*Maintainer, error) {
	target, err := c.awaitSet(ctx, set)
	if err != nil {
		return nil, err
	}
	return &Maintainer{target}, nil
}

// GetStatuses returns the status of every member.
func (m *Maintainer) GetStatuses(ctx context.Context) []DriveStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	statuses := make([]DriveStatus, len(m.set.health))
	runConcurrently(len(statuses), len(statuses), func(member int) {
		reply, err := m.set.callMember(ctx, uint8(member), rpc.ClassInteractive, methodGetStatus, nil, nil)
		reader := codec.NewReader(reply)
		if status := (DriveStatus{reader.Uint64(), readExtentIDs(reader), readExtentIDs(reader)}); err == nil && reader.Finish() == nil {
			statuses[member] = status
		}
	})
	return statuses
}

// CountWritableMembers returns how many drives an extent opened now would use.
func (m *Maintainer) CountWritableMembers(ctx context.Context) int {
	return len(m.set.selectWritableMembers(ctx))
}

// ListShards returns the sizes of member's shard files with IDs from first to last, inclusive.
func (m *Maintainer) ListShards(ctx context.Context, member int, first, last record.ExtentID) (map[record.ExtentID]int64, error) {
	ctx, cancel := context.WithTimeout(ctx, inventoryTimeout)
	defer cancel()
	request := codec.AppendUvarint(codec.AppendUvarint(nil, first), last)
	reply, err := m.set.callMember(ctx, uint8(member), rpc.ClassBulk, methodListShards, nil, request)
	if err != nil {
		return nil, err
	}
	sizes := map[record.ExtentID]int64{}
	reader := codec.NewReader(reply)
	for reader.Len() > 0 {
		id := readExtentID(reader)
		sizes[id] = reader.Size()
	}
	return sizes, reader.Finish()
}

// DeleteShards removes member's files and tails of extents that the catalog has dropped.
func (m *Maintainer) DeleteShards(ctx context.Context, member int, ids []record.ExtentID) error {
	ctx, cancel := context.WithTimeout(ctx, operationTimeout)
	defer cancel()
	_, err := m.set.callMember(ctx, uint8(member), rpc.ClassInteractive, methodDelete, nil, appendExtentIDs(nil, ids))
	return err
}

// ScrubExtent has each drive check its shard of a closed extent, which sends no
// data over the network. It returns one error (or nil) per shard; that of a
// missing or corrupt shard matches ErrVerificationFailed.
func (m *Maintainer) ScrubExtent(ctx context.Context, descriptor Descriptor, pace Pace) ([]error, error) {
	extent, err := m.set.newHandle(descriptor.ID, descriptor.Layout)
	if err != nil {
		return nil, err
	}
	shardErrors := make([]error, len(extent.Members))
	for firstFrame := int64(0); firstFrame < extent.countFrames(0, descriptor.Length); firstFrame += scrubFrames {
		frameCounts, totalFrames := make([]int64, len(shardErrors)), int64(0)
		for shard := range frameCounts {
			if shardErrors[shard] == nil {
				frameCounts[shard] = min(max(extent.countFrames(shard, descriptor.Length)-firstFrame, 0), scrubFrames)
				totalFrames += frameCounts[shard]
			}
		}
		stepCtx, cancel := context.WithTimeout(ctx, operationTimeout)
		runConcurrently(len(shardErrors), len(shardErrors), func(shard int) {
			if shardErrors[shard] != nil {
				return
			}
			if member := extent.Members[shard]; m.set.isDown(member) && m.set.isUnresponsive(member) {
				shardErrors[shard] = errNoDrive
				return
			}
			_, shardErrors[shard] = extent.verifyFrames(stepCtx, shard, firstFrame, frameCounts[shard])
		})
		cancel()
		if err := errors.Join(ctx.Err(), pace(ctx, totalFrames*frameBytes)); err != nil {
			return nil, err
		}
	}
	return shardErrors, nil
}

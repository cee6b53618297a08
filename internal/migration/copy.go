package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// copyRequest asks a node to copy ranges of the source into new extents of the target.
type copyRequest struct {
	Leader      clustermap.NodeID
	Pass        uint64
	Fence       catalog.Fence
	StepRecords int
	UsesLargeIO bool
	Ranges      record.Location
	BodyCount   int // the bodies that end in Ranges
}

// copyResult describes a copy that is synced and has been read back.
type copyResult struct {
	Location record.Location // of the concatenated ranges
	CRCs     []uint64        // of each range, computed from the buffers that were written
	Failures map[int]string  // by the index of a range whose copy must not be referenced
	// OpenExtents must be adopted by the caller.
	OpenExtents []extent.Descriptor
}

// copier serves one copyRequest.
type copier struct {
	turnClient
	request copyRequest
	writer  *extent.Writer
	result  copyResult
}

// block is a part of a segment.
type block struct {
	ranges     []record.Range
	firstRange int // ranges[i] is a part of the request's range firstRange+i
	size       int64
	data       []byte
	errs       []error // nil, or one for each range
	isRead     chan struct{}
}

func (s *Service) handleCopy(ctx context.Context, _ clustermap.NodeID, request copyRequest) (copyResult, error) {
	c := &copier{
		turnClient: turnClient{s, request.Leader, request.Pass, request.StepRecords},
		request:    request,
		writer:     s.config.Extents.NewWriter(ctx, request.Fence.Target, request.Fence.Slots, request.Ranges.Size()),
		result:     copyResult{CRCs: make([]uint64, len(request.Ranges)), Failures: map[int]string{}},
	}
	defer c.writer.Close()
	if c.limitWriterSteps(c.writer, request.Ranges); request.UsesLargeIO {
		c.writer.UseLargeIO()
	}

	start := time.Now()
	if err := c.copyRanges(ctx); err != nil {
		return copyResult{}, err
	}
	s.metrics.finishStep(stepCopy, start, request.BodyCount)

	start = time.Now()
	if err := c.writer.Verify(); errors.Is(err, extent.ErrVerificationFailed) && !errors.Is(err, extent.ErrShardLost) {
		for i := range request.Ranges {
			c.result.Failures[i] = cmp.Or(c.result.Failures[i], err.Error())
		}
	} else if err != nil {
		return copyResult{}, fmt.Errorf("verify bodies: %w", err)
	}
	s.metrics.finishStep(stepVerifyData, start, request.BodyCount)
	c.result.OpenExtents = c.writer.DetachExtents()
	return c.result, nil
}

func (c *copier) copyRanges(ctx context.Context) (err error) {
	if err := c.copySlots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.copySlots.Release(1)
	if err := c.streamBlocks(ctx); err != nil {
		return err
	}
	if c.result.Location, err = c.writer.Finish(); err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
	return nil
}

func (c *copier) streamBlocks(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// One block is read while another is written. Small blocks need a third to hide the latency.
	blocks := make(chan *block, 1)
	if c.request.UsesLargeIO {
		blocks = make(chan *block)
	}
	go func() {
		defer close(blocks)
		c.cutBlocks(func(b *block) bool {
			if err := c.awaitTurn(ctx, throttle.Work{Bytes: b.size, Records: int64(len(b.ranges))}, copyCostShare); err != nil {
				cancel(err)
				return false
			}
			go c.readBlock(ctx, b)
			blocks <- b
			return true
		})
	}()
	for b := range blocks {
		<-b.isRead
		if ctx.Err() == nil {
			if err := c.writeBlock(b); err != nil {
				cancel(err)
			}
		}
		drive.ReleaseBuffer(b.data)
	}
	return context.Cause(ctx)
}

// chooseBlockBytes returns the size that takes one I/O on each data drive of the source.
func (c *copier) chooseBlockBytes() int64 {
	dataShards, ioFactor := 1, int64(1)
	if pool := c.config.View.GetMap().GetSetPool(c.request.Fence.Source.Set); pool != nil {
		dataShards = pool.DataShards
	}
	if c.request.UsesLargeIO {
		ioFactor = extent.ChooseIOFactor(c.request.Ranges.Size(), dataShards, dataShards)
	}
	return ioFactor * int64(dataShards) * extent.ShardReadBytes
}

// cutBlocks divides the ranges into blocks, until emit returns false.
func (c *copier) cutBlocks(emit func(*block) bool) {
	blockBytes := c.chooseBlockBytes()
	var b *block
	for i, span := range c.request.Ranges {
		for span.Length > 0 {
			if b == nil {
				b = &block{firstRange: i, isRead: make(chan struct{})}
			}
			length := min(span.Length, blockBytes-b.size)
			b.ranges = append(b.ranges, record.Range{Extent: span.Extent, Offset: span.Offset, Length: length})
			span.Offset, span.Length = span.Offset+length, span.Length-length
			if b.size += length; b.size == blockBytes || len(b.ranges) == c.stepRecords {
				if !emit(b) {
					return
				}
				b = nil
			}
		}
	}
	if b != nil {
		emit(b)
	}
}

func (c *copier) readBlock(ctx context.Context, b *block) {
	defer close(b.isRead)
	b.data = drive.GetBuffer(int(b.size))
	b.errs = c.config.Extents.ReadRanges(ctx, c.request.Fence.Source.Set, b.ranges, b.data)
}

// writeBlock computes the checksums of a block and writes the same buffer to the target.
// An unreadable range is written too, and never referenced.
func (c *copier) writeBlock(b *block) error {
	data, crcs := b.data, c.result.CRCs[b.firstRange:]
	for i, span := range b.ranges {
		if b.errs != nil && b.errs[i] != nil {
			err := fmt.Errorf("read source body: %w", b.errs[i])
			if !errors.Is(err, extent.ErrUnrecoverable) {
				return err
			}
			c.result.Failures[b.firstRange+i] = err.Error()
		}
		crcs[i], data = checksum.UpdateCRC64(crcs[i], data[:span.Length]), data[span.Length:]
	}
	if _, err := c.writer.Write(b.data); err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
	c.metrics.copiedBytes.Add(float64(b.size))
	return nil
}

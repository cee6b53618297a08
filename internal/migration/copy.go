package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// copier takes ranges of the source through steps 1 and 2. The caller closes writer.
type copier struct {
	*worker
	source clustermap.SetID
	ranges record.Location
	// order has the indexes of ranges by their position on the source, which is the order of the copy. The
	// parts of a multipart body lie between other bodies, and each would otherwise cost several drives two seeks.
	order    []int32
	writer   *extent.Writer
	isStream bool
	// fixedRate is the operator's throttle in bytes per second, or zero.
	fixedRate int64

	location    record.Location // of the concatenated ranges on the target
	written     writtenRanges
	lastWritten int32    // the index of the range of the last write, or -1
	crcs        []uint64 // of each range, computed from the buffers that were written
	// The copy of a range must not be referenced if unreadable has its index, or mismatch is set.
	unreadable map[int]moveFailure
	mismatch   moveFailure
	// remoteRanges has, by index, the ranges that belong to restored copies.
	remoteRanges map[int]remoteRange
}

// readBuffer is one read of the source.
type readBuffer struct {
	*extent.BulkRead
	isRead chan struct{}
}

func (w *worker) newCopier(
	ctx context.Context, fence catalog.Fence, slots clustermap.SlotRange, ranges record.Location, isStream bool,
) *copier {
	ctx = admission.WithClass(ctx, admission.ClassMove)
	return &copier{
		worker: w, source: fence.Source.Set, ranges: ranges, order: sortByPosition(ranges), isStream: isStream,
		fixedRate: w.config.View.GetSettings().GetMigration().Throttle.BytesPerSecond,
		writer:    w.config.Extents.NewWriter(ctx, fence.Target, slots, ranges.Size()),
		crcs:      make([]uint64, len(ranges)), unreadable: map[int]moveFailure{}, lastWritten: -1,
		remoteRanges: map[int]remoteRange{},
	}
}

// sortByPosition returns the indexes of ranges in the order in which the source stores them.
func sortByPosition(ranges record.Location) []int32 {
	order := make([]int32, len(ranges))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int {
		return cmp.Or(getPosition(ranges[a:]).compare(getPosition(ranges[b:])), cmp.Compare(a, b))
	})
	return order
}

// restoreOrder takes the location of the ranges in the order of the copy, and returns it for their own order.
func (c *copier) restoreOrder(written record.Location) (location record.Location) {
	offsets, offset := make([]int64, len(c.ranges)), int64(0)
	for _, index := range c.order {
		offsets[index], offset = offset, offset+c.ranges[index].Length
	}
	for index := 0; index < len(c.ranges); {
		start, end := offsets[index], offsets[index]
		for ; index < len(c.ranges) && offsets[index] == end; index++ {
			end += c.ranges[index].Length
		}
		location = written.AppendSlice(location, start, end-start)
	}
	return location
}

// copyAndVerify returns an error if the attempt should be repeated. bodyCount is for the metrics.
func (c *copier) copyAndVerify(ctx context.Context, bodyCount int) error {
	startTime := time.Now()
	if err := c.copyRanges(ctx); err != nil {
		return err
	}
	c.metrics.finishStep(stepCopy, startTime, bodyCount)
	if err := c.gate.waitUntilResumed(ctx); err != nil {
		return err
	}

	copyTime, startTime := time.Since(startTime), time.Now()
	err := c.writer.Verify()
	if errors.Is(err, extent.ErrVerificationFailed) && !errors.Is(err, extent.ErrShardLost) {
		c.mismatch = newMoveFailure(clustermap.FailureUnverified, err)
	} else if err != nil {
		return fmt.Errorf("verify bodies: %w", err)
	}
	c.copiedBytes.Add(c.ranges.Size() - c.getWriteProgress(c.ranges.Size()))
	c.config.Logger.Debug("copied and verified bodies", "source", c.source, "bytes", c.ranges.Size(),
		"ranges", len(c.ranges), "copy_time", copyTime, "verify_time", time.Since(startTime))
	c.metrics.finishStep(stepVerifyData, startTime, bodyCount)
	return nil
}

// joinResults returns the CRC of the ranges in [start, end), or why their copy must not be referenced.
func (c *copier) joinResults(start, end int) (crc uint64, failure moveFailure) {
	for i := start; i < end; i++ {
		if i == start {
			crc = c.crcs[i]
		} else {
			crc = checksum.CombineCRC64(crc, c.crcs[i], c.ranges[i].Length)
		}
		failure = cmp.Or(failure, c.unreadable[i])
	}
	return crc, cmp.Or(failure, c.mismatch)
}

func (c *copier) copyRanges(ctx context.Context) error {
	slotCount := int64(1)
	if c.isStream {
		slotCount = copySlotsPerStream
	}
	if err := c.acquireSlots(ctx, c.copySlots, slotCount); err != nil {
		return err
	}
	defer c.copySlots.Release(slotCount)
	c.configureWriter()
	if err := c.streamBuffers(ctx); err != nil {
		return err
	}
	written, err := c.writer.Finish()
	if err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
	c.written.stream, c.location = written, c.restoreOrder(written)
	return nil
}

// addHint lists the object of key in the new extent.
func (c *copier) addHint(key record.Key) {
	c.writer.AddRecordHint(extent.RecordHint{Bucket: key.Bucket(), Key: key.ObjectKey()})
}

func (c *copier) configureWriter() {
	c.writer.SetVerificationPace(func(ctx context.Context) error { return c.requestPermit(ctx, throttle.Work{}) })
	if c.isStream {
		c.writer.UseLargeIO()
	}
}

func (c *copier) streamBuffers(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(admission.WithClass(ctx, admission.ClassMove))
	defer cancel(nil)
	sorted := make(record.Location, len(c.ranges))
	for i, index := range c.order {
		sorted[i] = c.ranges[index]
	}
	reads, err := c.config.Extents.PlanBulkReads(ctx, c.source, sorted, c.chooseBufferBytes())
	if err != nil {
		return fmt.Errorf("read source body: %w", err)
	}
	// One buffer is read while another is written. Small buffers need a third to hide the latency.
	buffers := make(chan readBuffer, 1)
	if c.isStream {
		buffers = make(chan readBuffer)
	}
	go func() {
		defer close(buffers)
		for _, read := range reads {
			if err := c.requestPermit(ctx, throttle.Work{Bytes: read.Ranges.Size()}); err != nil {
				cancel(err)
				return
			}
			b := readBuffer{read, make(chan struct{})}
			go func() {
				defer close(b.isRead)
				b.Fetch(ctx)
			}()
			if buffers <- b; c.isStream {
				<-b.isRead // Two reads would share the link, and the writer would wait for both.
			}
		}
	}()
	for b := range buffers {
		<-b.isRead
		if ctx.Err() == nil {
			if err := c.writeBuffer(ctx, b); err != nil {
				cancel(err)
			}
		}
		b.Release()
	}
	return context.Cause(ctx)
}

// chooseBufferBytes returns the size that takes one run on each data drive of the source.
func (c *copier) chooseBufferBytes() int64 {
	dataShards := int64(1)
	if pool := c.config.View.GetMap().GetSetPool(c.source); pool != nil {
		dataShards = int64(pool.DataShards)
	}
	bufferBytes := dataShards * extent.ShardReadBytes
	if c.isStream {
		bufferBytes = min(dataShards*maxShardReadBytes, maxReadBufferBytes)
	}
	if c.fixedRate > 0 {
		return min(bufferBytes, max(c.fixedRate/fixedRateReadsPerSecond, minFixedRateReadBytes))
	}
	return bufferBytes
}

// writeBuffer computes the checksums of a buffer and writes the same memory to the target.
// An unreadable range is written too, and never referenced.
func (c *copier) writeBuffer(ctx context.Context, b readBuffer) error {
	if err := c.gate.waitUntilResumed(ctx); err != nil {
		return err
	}
	indexes := c.order[b.FirstRange:]
	for i, err := range b.Errors {
		if err == nil {
			continue
		}
		if err = fmt.Errorf("read source body: %w", err); !errors.Is(err, extent.ErrUnrecoverable) {
			return err
		}
		if err := c.recoverPart(ctx, b, i, err); err != nil {
			return err
		}
	}
	for i, data := range b.IterateData() {
		c.crcs[indexes[i]] = checksum.UpdateCRC64(c.crcs[indexes[i]], data)
		if _, err := c.writer.Write(data); err != nil {
			return fmt.Errorf("write bodies: %w", err)
		}
		c.written.addData(len(data), c.crcs[indexes[i]], indexes[i] != c.lastWritten)
		c.lastWritten = indexes[i]
	}
	c.copiedBytes.Add(c.getWriteProgress(b.Ranges.Size()))
	c.metrics.copiedBytes.Add(float64(b.Ranges.Size()))
	return nil
}

// getWriteProgress returns the part of byteCount that counts as done when it is written. The rest counts when it is
// verified, which takes as long as the writing unless a fixed rate slows that.
func (c *copier) getWriteProgress(byteCount int64) int64 {
	if c.fixedRate > 0 {
		return byteCount
	}
	return byteCount / 2
}

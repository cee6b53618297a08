package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// copier takes ranges of the source through steps 1 and 2. The caller closes writer.
type copier struct {
	*worker
	source   clustermap.SetID
	ranges   record.Location
	writer   *extent.Writer
	isStream bool
	// fixedRate is the operator's throttle in bytes per second, or zero.
	fixedRate int64

	location record.Location // of the concatenated ranges on the target
	crcs     []uint64        // of each range, computed from the buffers that were written
	// The copy of a range must not be referenced if unreadable has its index, or mismatch is set.
	unreadable map[int]verdict
	mismatch   verdict
}

// readBuffer is one read of the source.
type readBuffer struct {
	ranges     []record.Range
	firstRange int // ranges[i] is a part of the copier's range firstRange+i
	size       int64
	data       []byte
	errs       []error // nil, or one for each range
	isRead     chan struct{}
}

func (w *worker) newCopier(
	ctx context.Context, fence catalog.Fence, slots clustermap.SlotRange, ranges record.Location, isStream bool,
) *copier {
	ctx = admission.WithClass(ctx, admission.ClassMove)
	return &copier{
		worker: w, source: fence.Source.Set, ranges: ranges, isStream: isStream,
		fixedRate: w.config.View.GetSettings().Throttle.BytesPerSecond,
		writer:    w.config.Extents.NewWriter(ctx, fence.Target, slots, ranges.Size()),
		crcs:      make([]uint64, len(ranges)), unreadable: map[int]verdict{},
	}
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
		c.mismatch = newVerdict(clustermap.FailureUnverified, err)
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
func (c *copier) joinResults(start, end int) (crc uint64, failure verdict) {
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

func (c *copier) copyRanges(ctx context.Context) (err error) {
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
	if c.location, err = c.writer.Finish(); err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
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
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// One buffer is read while another is written. Small buffers need a third to hide the latency.
	buffers := make(chan *readBuffer, 1)
	if c.isStream {
		buffers = make(chan *readBuffer)
	}
	go func() {
		defer close(buffers)
		c.cutBuffers(func(b *readBuffer) bool {
			if err := c.requestPermit(ctx, throttle.Work{Bytes: b.size}); err != nil {
				cancel(err)
				return false
			}
			go c.fillBuffer(ctx, b)
			buffers <- b
			return true
		})
	}()
	for b := range buffers {
		<-b.isRead
		if ctx.Err() == nil {
			if err := c.writeBuffer(ctx, b); err != nil {
				cancel(err)
			}
		}
		drive.ReleaseBuffer(b.data)
	}
	return context.Cause(ctx)
}

// chooseBufferBytes returns the size that takes one run on each data drive of the source.
func (c *copier) chooseBufferBytes() int64 {
	dataShards := int64(1)
	if pool := c.config.View.GetMap().GetSetPool(c.source); pool != nil {
		dataShards = int64(pool.DataShards)
	}
	if c.isStream {
		return min(dataShards*maxShardReadBytes, maxReadBufferBytes)
	}
	return dataShards * extent.ShardReadBytes
}

// cutBuffers divides the ranges into reads, until emit returns false.
func (c *copier) cutBuffers(emit func(*readBuffer) bool) {
	bufferBytes := c.chooseBufferBytes()
	if c.fixedRate > 0 {
		bufferBytes = min(bufferBytes, max(c.fixedRate/fixedRateReadsPerSecond, minFixedRateReadBytes))
	}
	var b *readBuffer
	for i, span := range c.ranges {
		for span.Length > 0 {
			if b == nil {
				b = &readBuffer{firstRange: i, isRead: make(chan struct{})}
			}
			length := min(span.Length, bufferBytes-b.size)
			b.ranges = append(b.ranges, record.Range{Extent: span.Extent, Offset: span.Offset, Length: length})
			span.Offset, span.Length = span.Offset+length, span.Length-length
			if b.size += length; b.size == bufferBytes {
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

func (c *copier) fillBuffer(ctx context.Context, b *readBuffer) {
	defer close(b.isRead)
	b.data = drive.GetBuffer(int(b.size))
	b.errs = c.config.Extents.ReadRanges(admission.WithClass(ctx, admission.ClassMove), c.source, b.ranges, b.data)
}

// writeBuffer computes the checksums of a buffer and writes the same memory to the target.
// An unreadable range is written too, and never referenced.
func (c *copier) writeBuffer(ctx context.Context, b *readBuffer) error {
	if err := c.gate.waitUntilResumed(ctx); err != nil {
		return err
	}
	data, crcs := b.data, c.crcs[b.firstRange:]
	for i, span := range b.ranges {
		if b.errs != nil && b.errs[i] != nil {
			err := fmt.Errorf("read source body: %w", b.errs[i])
			if !errors.Is(err, extent.ErrUnrecoverable) {
				return err
			}
			c.unreadable[b.firstRange+i] = newVerdict(clustermap.FailureUnreadable, err)
		}
		crcs[i], data = checksum.UpdateCRC64(crcs[i], data[:span.Length]), data[span.Length:]
	}
	if _, err := c.writer.Write(b.data); err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
	c.copiedBytes.Add(c.getWriteProgress(b.size))
	c.metrics.copiedBytes.Add(float64(b.size))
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

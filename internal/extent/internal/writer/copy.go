package writer

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/extent/internal/reader"
	"github.com/poolstore/poolstore/internal/record"
)

// Copy moves stored bytes into a Writer: for a move, a compaction, or an upload whose key has changed its owner.
// The drives check each frame that they read, the CRC of each range is computed from the very memory that is
// written, and Writer.Verify then compares the new shards with that memory. A Copy is used once.
type Copy struct {
	Source clustermap.SetID
	Ranges record.Location
	// BufferCount buffers of BufferBytes hold the reads. With two, one is read while the other is written, and
	// further ones are read concurrently. If BufferBytes is zero, the buffers come from the budget of the Readers.
	BufferBytes int64
	BufferCount int
	// MayReadParity is as in BulkRead.
	MayReadParity bool

	// The remaining fields may be nil.

	// BeforeRead and AfterWrite get the size of each buffer. They may block, and their error ends the copy.
	BeforeRead, AfterWrite func(ctx context.Context, byteCount int64) error
	// IsSkippable reports whether the copy continues without a range whose read has failed with err.
	IsSkippable func(err error) bool
	// OpenBackup returns length bytes at offset of the range with index, whose read has failed with a skippable cause.
	// Its error becomes that of the range.
	OpenBackup func(ctx context.Context, index int, offset, length int64, cause error) (io.ReadCloser, error)

	order []int32 // the indexes of the ranges that are not empty, in the order in which they are written
	// order[cursor] is the range of the next byte, and cursorOffset the offset of that byte in it.
	cursor       int
	cursorOffset int64

	// These are indexed like Ranges.
	crcs          []uint64
	streamOffsets []int64
	readErrors    map[int]error

	streamBytes int64
	written     writtenRanges
}

// copyBuffer is one read of the source.
type copyBuffer struct {
	*reader.BulkRead
	isRead chan struct{}
}

// Store writes the ranges to an empty Writer and finishes it. The caller then calls Writer.Verify.
// It keeps the order of the source, because the parts of a multipart body lie between other bodies.
func (c *Copy) Store(ctx context.Context, w *Writer) (err error) {
	c.prepare()
	slices.SortFunc(c.order, func(a, b int32) int { return cmp.Or(c.Ranges[a].Compare(c.Ranges[b]), cmp.Compare(a, b)) })
	if err := c.transferRanges(ctx, w); err != nil {
		return err
	}
	if c.written.stream, err = w.Finish(); err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
	return nil
}

// AppendTo writes the concatenation of the ranges to w, which can then take further bytes.
func (c *Copy) AppendTo(ctx context.Context, w *Writer) error {
	c.prepare()
	return c.transferRanges(ctx, w)
}

// GetCRC returns the CRC of the concatenation of Ranges[start:end], or the error of the first of them that was skipped.
func (c *Copy) GetCRC(start, end int) (crc uint64, err error) {
	for index := start; index < end; index++ {
		if err := c.readErrors[index]; err != nil {
			return 0, err
		} else if index == start {
			crc = c.crcs[index]
		} else {
			crc = checksum.CombineCRC64(crc, c.crcs[index], c.Ranges[index].Length)
		}
	}
	return crc, nil
}

// AppendLocation appends the location at which Store has put the concatenation of Ranges[start:end].
// None of them may have been skipped.
func (c *Copy) AppendLocation(dst record.Location, start, end int) record.Location {
	for index := start; index < end; {
		firstOffset := c.streamOffsets[index]
		endOffset := firstOffset + c.Ranges[index].Length
		for index++; index < end && c.streamOffsets[index] == endOffset; index++ {
			endOffset += c.Ranges[index].Length
		}
		dst = c.written.stream.AppendSlice(dst, firstOffset, endOffset-firstOffset)
	}
	return dst
}

// HasBody reports whether location consists of whole ranges that Store has written, and their bytes have expectedCRC.
// It shares no arithmetic with AppendLocation, and so checks a location that is about to be referenced.
func (c *Copy) HasBody(location record.Location, expectedCRC uint64) bool {
	crc, isWritten := c.written.computeCRC(location)
	return isWritten && crc == expectedCRC
}

func (c *Copy) prepare() {
	count := len(c.Ranges)
	c.order, c.crcs, c.streamOffsets = make([]int32, 0, count), make([]uint64, count), make([]int64, count)
	c.readErrors, c.written.ranges = map[int]error{}, make([]writtenRange, 0, count)
	for index, span := range c.Ranges {
		if span.Length > 0 {
			c.order = append(c.order, int32(index))
		}
	}
}

// ListRuns joins the adjacent ranges, so that a drive gets one piece for many small bodies.
func (c *Copy) listRuns() (runs record.Location) {
	for _, index := range c.order {
		runs = runs.AppendJoined(c.Ranges[index])
	}
	return runs
}

// reserveBuffers returns the size and the number of the buffers, and a function that releases them.
func (c *Copy) reserveBuffers(ctx context.Context, buffers *base.StreamBuffers) (size int64, count int, release func()) {
	if c.BufferBytes > 0 {
		return c.BufferBytes, max(c.BufferCount, 1), func() {}
	}
	budget, size := buffers.GetBudget(ctx), min(c.Ranges.Size(), reader.MaxBlockBytes)
	if !budget.TryAcquire(2 * size) {
		return base.SmallBufferBytes, 1, func() {}
	}
	return size, 2, func() { budget.Release(2 * size) }
}

func (c *Copy) transferRanges(ctx context.Context, w *Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	bufferBytes, bufferCount, release := c.reserveBuffers(ctx, w.writes.buffers)
	defer release()
	reads, err := w.writes.reads.PlanBulkReads(ctx, c.Source, c.listRuns(), bufferBytes)
	if err != nil {
		return fmt.Errorf("read source body: %w", err)
	}
	buffers, usedSlots := make(chan copyBuffer, bufferCount), make(chan struct{}, bufferCount)
	go func() {
		defer close(buffers)
		for _, read := range reads {
			usedSlots <- struct{}{}
			if err := callCopyHook(ctx, c.BeforeRead, read.Ranges.Size()); err != nil {
				cancel(err)
				return
			}
			read.MayReadParity = c.MayReadParity
			b := copyBuffer{read, make(chan struct{})}
			go func() {
				defer close(b.isRead)
				b.Fetch(ctx)
			}()
			if buffers <- b; bufferCount <= 2 {
				<-b.isRead // Two large reads would share the link, and the writer would wait for both.
			}
		}
	}()
	for b := range buffers {
		if <-b.isRead; ctx.Err() == nil {
			if err := c.writeBuffer(ctx, w, b.BulkRead); err != nil {
				cancel(err)
			}
		}
		b.Release()
		<-usedSlots
	}
	return context.Cause(ctx)
}

func callCopyHook(ctx context.Context, hook func(context.Context, int64) error, byteCount int64) error {
	if hook == nil || ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return hook(ctx, byteCount)
}

func (c *Copy) writeBuffer(ctx context.Context, w *Writer, b *reader.BulkRead) error {
	if b.Errors != nil {
		if err := c.skipUnreadable(ctx, b); err != nil {
			return err
		}
	}
	for _, data := range b.IterateData() {
		for len(data) > 0 {
			index := int(c.order[c.cursor])
			length := min(int64(len(data)), c.Ranges[index].Length-c.cursorOffset)
			if err := c.writePart(w, index, data[:length]); err != nil {
				return err
			}
			if data, c.cursorOffset = data[length:], c.cursorOffset+length; c.cursorOffset == c.Ranges[index].Length {
				c.cursor, c.cursorOffset = c.cursor+1, 0
			}
		}
	}
	return callCopyHook(ctx, c.AfterWrite, b.Ranges.Size())
}

// writePart takes the bytes at cursorOffset of the range with index.
func (c *Copy) writePart(w *Writer, index int, data []byte) error {
	if len(c.readErrors) > 0 && c.readErrors[index] != nil {
		return nil
	}
	if c.cursorOffset == 0 {
		c.streamOffsets[index] = c.streamBytes
	}
	c.crcs[index] = checksum.UpdateCRC64(c.crcs[index], data)
	if _, err := w.Write(data); err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
	c.streamBytes += int64(len(data))
	c.written.addData(len(data), c.crcs[index], c.cursorOffset == 0)
	return nil
}

// skipUnreadable finds the ranges that have caused the errors of b, and fills each from its backup or records its error.
func (c *Copy) skipUnreadable(ctx context.Context, b *reader.BulkRead) error {
	if err := c.checkSkippable(b.Errors); err != nil {
		return err
	}
	var parts record.Location
	for cursor, offset, size := c.cursor, c.cursorOffset, b.Ranges.Size(); size > 0; cursor, offset = cursor+1, 0 {
		span := c.Ranges[c.order[cursor]]
		span.Offset, span.Length = span.Offset+offset, min(span.Length-offset, size)
		parts, size = append(parts, span), size-span.Length
	}
	if len(parts) != len(b.Ranges) { // An error of a run does not say which of its ranges are lost.
		b.Release()
		b.Ranges, b.Errors = parts, nil
		b.Fetch(ctx)
		if err := c.checkSkippable(b.Errors); err != nil {
			return err
		}
	}
	for partIndex, cause := range b.Errors {
		if index := int(c.order[c.cursor+partIndex]); cause != nil && c.readErrors[index] == nil {
			if err := c.fillFromBackup(ctx, b, partIndex, index, fmt.Errorf("read source body: %w", cause)); err != nil {
				c.readErrors[index] = err
			}
		}
	}
	return context.Cause(ctx)
}

func (c *Copy) checkSkippable(readErrors []error) error {
	for _, err := range readErrors {
		if err != nil && (c.IsSkippable == nil || !c.IsSkippable(err)) {
			return fmt.Errorf("read source body: %w", err)
		}
	}
	return nil
}

// fillFromBackup overwrites the bytes of b.Ranges[partIndex], which is a part of the range with index.
func (c *Copy) fillFromBackup(ctx context.Context, b *reader.BulkRead, partIndex, index int, cause error) error {
	if c.OpenBackup == nil {
		return cause
	}
	part := b.Ranges[partIndex]
	backup, err := c.OpenBackup(ctx, index, part.Offset-c.Ranges[index].Offset, part.Length, cause)
	if err != nil {
		return err
	}
	defer func() { _ = backup.Close() }() // The reads have reported any error.
	for dataIndex, data := range b.IterateData() {
		if dataIndex != partIndex {
			continue
		}
		if _, err := io.ReadFull(backup, data); err != nil {
			return fmt.Errorf("read the backup of a lost range: %w", err)
		}
	}
	return nil
}

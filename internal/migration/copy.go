package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/throttle"
)

// Bodies of any size stream through readAheadBlocks+2 blocks. A block has about
// extent.ShardReadBytes for each data shard of the source, which keeps hard disks sequential.
const (
	maxBlockBytes   = 8 << 20
	readAheadBlocks = 1
)

var errBodyChecksum = errors.New("source body does not match the checksum of its upload")

// bodyPosition is where the body of an entry starts on the source.
type bodyPosition struct {
	extent     record.ExtentID
	offset     int64
	entryIndex int
}

// block is a part of the stream of a batch's bodies.
type block struct {
	ranges       []record.Range
	entryIndexes []int // for each range
	size         int64
	data         []byte
	errs         []error // nil, or one for each range
	isRead       chan struct{}
}

// orderBodies sorts the bodies by their position on the source, so that its drives
// read in ascending order, and assigns their offsets in the stream.
func (w *worker) orderBodies() (bodies []bodyPosition, byteCount int64) {
	bodies = make([]bodyPosition, 0, len(w.entries))
	var location record.Location
	for i := range w.entries {
		value := &w.entries[i].Value
		switch location = value.AppendRanges(location[:0]); {
		case len(location) == 0 || w.failures[i] != nil:
		case location.Size() != value.Size():
			w.failures[i] = fmt.Errorf("source location has %d bytes and the version has %d", location.Size(), value.Size())
		default:
			bodies = append(bodies, bodyPosition{location[0].Extent, location[0].Offset, i})
		}
	}
	slices.SortFunc(bodies, func(a, b bodyPosition) int {
		if a.extent != b.extent {
			return cmp.Compare(a.extent, b.extent)
		}
		return cmp.Compare(a.offset, b.offset)
	})
	for _, body := range bodies {
		w.bodyOffsets[body.entryIndex] = byteCount
		byteCount += w.entries[body.entryIndex].Value.Size()
	}
	return bodies, byteCount
}

// copyAndVerifyBodies sets w.copied, and the failure of each body that is unreadable
// or differs. An error means that the attempt should be repeated.
func (w *worker) copyAndVerifyBodies(ctx context.Context, writer *extent.Writer, bodies []bodyPosition) (err error) {
	w.limitWriterSteps(writer, bodies)
	start := time.Now()
	if err := w.copyBodies(ctx, writer, bodies); err != nil {
		return err
	}
	if w.copied, err = writer.Finish(); err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
	w.metrics.finishStep(stepCopy, start, len(bodies))

	start = time.Now()
	if err := writer.Verify(); errors.Is(err, extent.ErrVerificationFailed) {
		for _, body := range bodies {
			w.failures[body.entryIndex] = cmp.Or(w.failures[body.entryIndex], err)
		}
	} else if err != nil {
		return fmt.Errorf("verify bodies: %w", err)
	}
	w.metrics.finishStep(stepVerifyData, start, len(bodies))
	return nil
}

func (w *worker) copyBodies(ctx context.Context, writer *extent.Writer, bodies []bodyPosition) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	blocks := make(chan *block, readAheadBlocks)
	go func() {
		defer close(blocks)
		w.cutBlocks(bodies, func(b *block) bool {
			if err := w.awaitTurn(ctx, throttle.Work{Bytes: b.size, Records: int64(len(b.ranges))}, copyCostShare); err != nil {
				cancel(err)
				return false
			}
			go w.readBlock(ctx, b)
			blocks <- b
			return true
		})
	}()
	var checker bodyChecker
	for b := range blocks {
		<-b.isRead
		if ctx.Err() == nil {
			if err := w.writeBlock(writer, b, &checker); err != nil {
				cancel(err)
			}
		}
		drive.ReleaseBuffer(b.data)
	}
	return context.Cause(ctx)
}

// cutBlocks divides the stream of bodies into blocks, until emit returns false.
func (w *worker) cutBlocks(bodies []bodyPosition, emit func(*block) bool) {
	clusterMap, blockBytes := w.config.View.GetMap(), int64(maxBlockBytes)
	if set := clusterMap.GetSet(w.fence.Source.Set); set != nil {
		blockBytes = min(blockBytes, int64(clusterMap.GetPool(set.Pool).DataShards)*extent.ShardReadBytes)
	}
	b := &block{isRead: make(chan struct{})}
	var location record.Location
	for _, body := range bodies {
		location = w.entries[body.entryIndex].Value.AppendRanges(location[:0])
		for _, span := range location {
			for span.Length > 0 {
				length := min(span.Length, blockBytes-b.size)
				b.ranges = append(b.ranges, record.Range{Extent: span.Extent, Offset: span.Offset, Length: length})
				b.entryIndexes = append(b.entryIndexes, body.entryIndex)
				span.Offset, span.Length = span.Offset+length, span.Length-length
				if b.size += length; b.size == blockBytes || len(b.ranges) == w.stepRecords {
					if !emit(b) {
						return
					}
					b = &block{isRead: make(chan struct{})}
				}
			}
		}
	}
	if b.size > 0 {
		emit(b)
	}
}

func (w *worker) readBlock(ctx context.Context, b *block) {
	defer close(b.isRead)
	b.data = drive.GetBuffer(int(b.size))
	b.errs = w.config.Extents.ReadRanges(ctx, w.fence.Source.Set, b.ranges, b.data)
}

// bodyChecker holds the running checksum of the body that the stream is in.
type bodyChecker struct {
	crc       uint64
	byteCount int64
}

// writeBlock checks the bodies in a block and writes the same buffer to the target.
// The bytes of a failed body are written too, and never referenced.
func (w *worker) writeBlock(writer *extent.Writer, b *block, checker *bodyChecker) error {
	data := b.data
	for i, span := range b.ranges {
		index := b.entryIndexes[i]
		if b.errs != nil && b.errs[i] != nil {
			err := fmt.Errorf("read source body: %w", b.errs[i])
			if !errors.Is(err, extent.ErrUnrecoverable) {
				return err
			}
			w.failures[index] = err
		}
		checker.crc, data = checksum.UpdateCRC64(checker.crc, data[:span.Length]), data[span.Length:]
		if checker.byteCount += span.Length; checker.byteCount == w.entries[index].Value.Size() {
			if w.failures[index] == nil && checker.crc != w.entries[index].Value.DecodeSummary().BodyCRC {
				w.failures[index] = errBodyChecksum
			}
			*checker = bodyChecker{}
		}
	}
	if _, err := writer.Write(b.data); err != nil {
		return fmt.Errorf("write bodies: %w", err)
	}
	w.metrics.copiedBytes.Add(float64(b.size))
	return nil
}

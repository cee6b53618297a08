package reader

import (
	"context"
	"errors"
	"io"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent/internal/base"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxPrefetchedBlocks counts the block being consumed too.
	maxPrefetchedBlocks = 3
	// MaxBlockBytes bounds one buffer of a stream.
	MaxBlockBytes = 16 << 20
)

// Reader streams the bytes at a location, reading ahead. It is not safe for concurrent use.
type Reader struct {
	ctx      context.Context
	cancel   context.CancelFunc
	reads    *ReadClient
	setID    clustermap.SetID
	location record.Location
	size     int64

	requested int64
	blocks    []*readerBlock
	err       error
}

type readerBlock struct {
	buffer        []byte
	consumed      int
	reservedBytes int64 // taken from ReadClient.buffers
	done          chan struct{}
	err           error
}

// NewReader returns a Reader of the bytes at location. It does no I/O.
func (c *ReadClient) NewReader(ctx context.Context, set clustermap.SetID, location record.Location) *Reader {
	ctx, cancel := context.WithCancel(ctx)
	return &Reader{ctx: ctx, cancel: cancel, reads: c, setID: set, location: location, size: location.Size()}
}

// Read implements io.Reader.
func (r *Reader) Read(dst []byte) (int, error) {
	block, err := r.awaitBlock()
	if err != nil {
		return 0, err
	}
	copied := copy(dst, block.buffer[block.consumed:])
	block.consumed += copied
	return copied, nil
}

// WriteTo implements io.WriterTo, which saves a copy.
func (r *Reader) WriteTo(dst io.Writer) (total int64, err error) {
	for {
		block, err := r.awaitBlock()
		if err != nil {
			if r.err == nil && errors.Is(err, io.EOF) {
				err = nil
			}
			return total, err
		}
		written, err := dst.Write(block.buffer[block.consumed:])
		block.consumed += written
		if total += int64(written); err != nil {
			return total, err
		}
	}
}

// Close cancels the read-ahead and releases the buffers. It never fails.
func (r *Reader) Close() error {
	r.cancel()
	for len(r.blocks) > 0 {
		r.releaseBlock()
	}
	r.err = base.ErrClosed
	return nil
}

// awaitBlock returns a block that has unconsumed bytes.
func (r *Reader) awaitBlock() (*readerBlock, error) {
	if r.err != nil {
		return nil, r.err
	}
	if len(r.blocks) > 0 {
		if block := r.blocks[0]; block.consumed < len(block.buffer) {
			return block, nil
		}
		r.releaseBlock()
	}
	if r.err = r.prefetchBlocks(); r.err != nil {
		return nil, r.err
	}
	if len(r.blocks) == 0 {
		return nil, io.EOF
	}
	<-r.blocks[0].done
	r.err = r.blocks[0].err
	return r.blocks[0], r.err
}

func (r *Reader) releaseBlock() {
	block := r.blocks[0]
	<-block.done
	rpc.ReleaseBuffer(block.buffer)
	r.reads.buffers.GetBudget(r.ctx).Release(block.reservedBytes)
	r.blocks[0], r.blocks = nil, r.blocks[1:]
}

func (r *Reader) prefetchBlocks() error {
	for r.requested < r.size && len(r.blocks) < maxPrefetchedBlocks {
		set, err := r.reads.client.AwaitSet(r.ctx, r.setID)
		if err != nil {
			return err
		}
		dataShards := int64(set.CountDataShards())
		size := min(r.size-r.requested, dataShards*base.ShardReadBytes, MaxBlockBytes)
		block := &readerBlock{reservedBytes: size, done: make(chan struct{})}
		if !r.reads.buffers.TryAcquire(r.ctx, size) {
			if len(r.blocks) > 0 {
				return nil
			}
			size, block.reservedBytes = min(size, base.SmallBufferBytes), 0
		}
		block.buffer = rpc.GetBuffer(int(size))
		ctx, ranges := r.ctx, r.location.Slice(r.requested, size)
		if r.requested > 0 {
			ctx = WithContinuation(ctx)
		}
		r.requested, r.blocks = r.requested+size, append(r.blocks, block)
		fetchBlock := func() {
			defer close(block.done)
			block.err = base.GetFirstError(r.reads.ReadRanges(ctx, r.setID, ranges, block.buffer))
		}
		if size == r.size {
			fetchBlock()
		} else {
			go fetchBlock()
		}
	}
	return nil
}

// ReadRecordHints returns the sorted, distinct hints of a closed extent. It returns none for an extent
// without a list: one of release 0.1.0, or one whose writer failed. The hints are complete if the ranges of the
// records that they lead to add up to the extent's live bytes.
func (c *ReadClient) ReadRecordHints(
	ctx context.Context,
	set clustermap.SetID,
	descriptor base.Descriptor,
) ([]base.RecordHint, error) {
	return base.ReadRecordList(descriptor, func(end, length int64) ([]byte, error) {
		return c.ReadBody(ctx, set, record.Location{{Extent: descriptor.ID, Offset: end - length, Length: length}})
	})
}

package base

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/bufferpool"
	"github.com/poolstore/poolstore/internal/extent/protocol"
)

const (
	// MaxStreamBufferBytes bounds the full-size buffers of all Writers and Readers.
	// Beyond it a stream continues with small buffers, so slow clients never block others.
	MaxStreamBufferBytes = 192 << 20
	// maxBackgroundBufferBytes is a further budget of that kind, for background work. It holds four Writers of 12+4.
	maxBackgroundBufferBytes = 128 << 20
	// SmallBufferBytes is the size of those small buffers.
	SmallBufferBytes = 128 << 10
)

// StreamBuffers is the memory that a node's Writers and Readers share.
type StreamBuffers struct{ foreground, background *semaphore.Weighted }

// NewStreamBuffers returns unused budgets.
func NewStreamBuffers() *StreamBuffers {
	return &StreamBuffers{semaphore.NewWeighted(MaxStreamBufferBytes), semaphore.NewWeighted(maxBackgroundBufferBytes)}
}

// GetBudget returns the budget of a Writer or Reader in the class of ctx.
func (b *StreamBuffers) GetBudget(ctx context.Context) *semaphore.Weighted {
	if protocol.IsBackground(ctx) {
		return b.background
	}
	return b.foreground
}

// TryAcquire takes size bytes of GetBudget if they are free. Clients get none while memory is short.
func (b *StreamBuffers) TryAcquire(ctx context.Context, size int64) bool {
	return (protocol.IsBackground(ctx) || !bufferpool.IsMemoryShort()) && b.GetBudget(ctx).TryAcquire(size)
}

// HasSpareBytes reports whether half of the clients' budget would be free after taking size bytes.
func (b *StreamBuffers) HasSpareBytes(size int64) bool {
	size += MaxStreamBufferBytes / 2
	if bufferpool.IsMemoryShort() || !b.foreground.TryAcquire(size) {
		return false
	}
	b.foreground.Release(size)
	return true
}

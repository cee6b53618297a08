package extent

import (
	"context"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/extent/protocol"
)

const (
	// maxStreamBufferBytes bounds the full-size buffers of all Writers and Readers.
	// Beyond it a stream continues with small buffers, so slow clients never block others.
	maxStreamBufferBytes = 192 << 20
	// maxBackgroundBufferBytes is a further budget of that kind, for background work. It holds four Writers of 12+4.
	maxBackgroundBufferBytes = 128 << 20
	// smallBufferBytes is the size of those small buffers.
	smallBufferBytes = 128 << 10
)

// streamBuffers is the memory that a node's Writers and Readers share.
type streamBuffers struct{ foreground, background *semaphore.Weighted }

// newStreamBuffers returns unused budgets.
func newStreamBuffers() *streamBuffers {
	return &streamBuffers{semaphore.NewWeighted(maxStreamBufferBytes), semaphore.NewWeighted(maxBackgroundBufferBytes)}
}

// getBudget returns the budget of a Writer or Reader in the class of ctx.
func (b *streamBuffers) getBudget(ctx context.Context) *semaphore.Weighted {
	if protocol.IsBackground(ctx) {
		return b.background
	}
	return b.foreground
}

// hasSpareBytes reports whether half of the clients' budget would be free after taking size bytes.
func (b *streamBuffers) hasSpareBytes(size int64) bool {
	size += maxStreamBufferBytes / 2
	if !b.foreground.TryAcquire(size) {
		return false
	}
	b.foreground.Release(size)
	return true
}

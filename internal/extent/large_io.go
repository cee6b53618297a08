package extent

import "github.com/poolstore/poolstore/internal/rpc"

// A hard disk seeks for about as long as it transfers ioBytes, so interleaved streams get
// half of its bandwidth. Background work that no client competes with multiplies the size
// of each I/O by up to maxIOFactor, which gets four fifths.
const (
	maxIOFactor = 4
	// minIOCount keeps a short stream's reads and writes overlapped.
	minIOCount = 3
	// maxLargeIOs limits a drive's concurrent large reads, and its large writes, so
	// that a sync of the log does not wait behind those of all streams.
	maxLargeIOs = 2
)

// ChooseIOFactor returns the multiple of ShardReadBytes that each drive should transfer at
// once for a stream of streamBytes, if a buffer holds bufferedShards such transfers.
func ChooseIOFactor(streamBytes int64, dataShards, bufferedShards int) int64 {
	return max(1, min(maxIOFactor, rpc.MaxPayloadBytes/int64(bufferedShards*ioBytes), streamBytes/int64(minIOCount*dataShards*ioBytes)))
}

// largeIOQueue admits a drive's large reads or writes in order.
type largeIOQueue chan struct{}

// runIO runs an operation that transfers size bytes.
func (q largeIOQueue) runIO(size int, operation func() (int, error)) (int, error) {
	if size >= 2*ioBytes {
		q <- struct{}{}
		defer func() { <-q }()
	}
	return operation()
}

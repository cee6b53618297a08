package extent

import "github.com/poolstore/poolstore/internal/rpc"

// A hard disk seeks for about as long as it transfers ioBytes, so interleaved streams get
// half of its bandwidth. Background work that no client competes with multiplies the size
// of each I/O by up to maxIOFactor, which gets four fifths.
const (
	maxIOFactor = 4
	// minIOCount keeps a short stream's reads and writes overlapped.
	minIOCount = 3
)

// ChooseIOFactor returns the multiple of ShardReadBytes that each drive should transfer at
// once for a stream of streamBytes, if a buffer holds bufferedShards such transfers.
func ChooseIOFactor(streamBytes int64, dataShards, bufferedShards int) int64 {
	return max(1, min(maxIOFactor, rpc.MaxPayloadBytes/int64(bufferedShards*ioBytes), streamBytes/int64(minIOCount*dataShards*ioBytes)))
}

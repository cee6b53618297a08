package extent

import "github.com/poolstore/poolstore/internal/rpc"

// A hard disk seeks for about as long as it transfers ioBytes, so interleaved streams get
// half of its bandwidth. Background work that no client competes with multiplies the size
// of each I/O by up to maxIOFactor, which gets four fifths.
const (
	maxIOFactor = 4
	// minIOCount keeps a short stream's reads and writes overlapped.
	minIOCount = 3
	// maxRequestBytes is the largest request that a virtio device takes; see ioBytes.
	maxRequestBytes = 254 * frameBytes
)

// ChooseIOFactor returns the multiple of ShardReadBytes that each drive should transfer at
// once for a stream of streamBytes, if a buffer holds bufferedShards such transfers.
func ChooseIOFactor(streamBytes int64, dataShards, bufferedShards int) int64 {
	return max(1, min(maxIOFactor, rpc.MaxPayloadBytes/int64(bufferedShards*ioBytes), streamBytes/int64(minIOCount*dataShards*ioBytes)))
}

// transferFrames reads or writes frames at offset. A large transfer becomes consecutive
// requests of ioBytes: the kernel would divide it into twice as many. A drive serves one large
// transfer at a time, so that it does not seek between them and a sync of the log waits only briefly.
func (s *store) transferFrames(frames []byte, offset int64, transfer func([]byte, int64) (int, error)) (total int, err error) {
	if len(frames) > maxRequestBytes {
		s.largeIOTurn <- struct{}{}
		defer func() { <-s.largeIOTurn }()
	}
	for length := 0; err == nil && total < len(frames); total += length {
		request := frames[total:]
		if len(request) > maxRequestBytes {
			request = request[:ioBytes]
		}
		length, err = transfer(request, offset+int64(total))
	}
	return total, err
}

package rpc

import (
	"math/bits"
	"sync"

	"github.com/poolstore/poolstore/internal/bufferpool"
)

// From minPooledBytes, a recycled buffer in the CPU's cache saves more than its pool operations cost.
const minPooledBytes = 1 << 10

// bufferPools has four size classes for each power of two.
var bufferPools [4 * 28]bufferpool.Pool

func getSizeClass(size int) (class, capacity int) {
	shift := bits.Len(uint(size-1)) - 3
	steps := (size-1)>>shift + 1
	return 4*shift + steps, steps << shift
}

// GetBuffer returns size bytes of arbitrary content. All but the smallest buffers come from a pool.
func GetBuffer(size int) []byte {
	if size < minPooledBytes || size > MaxPayloadBytes {
		return make([]byte, size)
	}
	class, capacity := getSizeClass(size)
	if buffer := bufferPools[class].Get(); buffer != nil {
		return buffer[:size]
	}
	return make([]byte, size, capacity)
}

// ReleaseBuffer recycles a whole request, reply, message or result of GetBuffer
// that nothing references any more. It is optional; on bulk paths it saves the
// allocation, zeroing and garbage collection of every payload.
func ReleaseBuffer(buffer []byte) {
	if cap(buffer) < minPooledBytes || cap(buffer) > MaxPayloadBytes {
		return
	}
	if class, capacity := getSizeClass(cap(buffer)); capacity == cap(buffer) {
		bufferPools[class].Put(buffer)
	}
}

func sumLengths(parts [][]byte) (total int) {
	for _, part := range parts {
		total += len(part)
	}
	return total
}

func joinParts(parts ...[]byte) []byte {
	joined := GetBuffer(sumLengths(parts))[:0]
	for _, part := range parts {
		joined = append(joined, part...)
	}
	return joined
}

// chunkBytes is a multiple of the TLS record size, so full chunks make full records.
const chunkBytes = 32 << 10

var chunkPool = sync.Pool{New: func() any { return new([chunkBytes]byte) }}

// chunkList is a byte queue in pooled chunks, and in whole buffers that are longer than a chunk. An empty one holds no memory.
type chunkList [][]byte

func (l *chunkList) appendBytes(data []byte) {
	for len(data) > 0 {
		if len(*l) == 0 || len((*l)[len(*l)-1]) >= chunkBytes {
			*l = append(*l, chunkPool.Get().(*[chunkBytes]byte)[:0])
		}
		tail := &(*l)[len(*l)-1]
		count := min(len(data), chunkBytes-len(*tail))
		*tail = append(*tail, data[:count]...)
		data = data[count:]
	}
}

func (l *chunkList) releaseChunks() {
	for _, chunk := range *l {
		if len(chunk) > chunkBytes {
			ReleaseBuffer(chunk)
		} else {
			chunkPool.Put((*[chunkBytes]byte)(chunk[:chunkBytes]))
		}
	}
	clear(*l)
	*l = (*l)[:0]
}

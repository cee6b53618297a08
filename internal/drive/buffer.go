package drive

import (
	"math/bits"
	"unsafe"

	"github.com/poolstore/poolstore/internal/bufferpool"
)

// bufferPools is indexed by the base-2 logarithm of the capacity.
var bufferPools [bits.UintSize]bufferpool.Pool

// AlignUp rounds value up to a multiple of BlockSize.
func AlignUp[T ~int | ~int64](value T) T { return AlignDown(value + BlockSize - 1) }

// AlignDown rounds value down to a multiple of BlockSize.
func AlignDown[T ~int | ~int64](value T) T { return value &^ (BlockSize - 1) }

func getMisalignment(buffer []byte) int {
	return int(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % BlockSize)
}

// IsAligned reports whether buffer's address and length are valid for direct I/O.
func IsAligned(buffer []byte) bool {
	return len(buffer)%BlockSize == 0 && (len(buffer) == 0 || getMisalignment(buffer) == 0)
}

// AllocateAligned returns size zero bytes at an address aligned to BlockSize.
func AllocateAligned(size int) []byte {
	buffer := make([]byte, size+BlockSize)
	start := (BlockSize - getMisalignment(buffer)) % BlockSize
	return buffer[start : start+size : start+size]
}

// GetBuffer returns a pooled, aligned buffer of size bytes with arbitrary content.
func GetBuffer(size int) []byte {
	class := bits.Len(uint(max(size, BlockSize) - 1))
	if buffer := bufferPools[class].Get(); buffer != nil {
		return buffer[:size]
	}
	return AllocateAligned(1 << class)[:size]
}

// ReleaseBuffer recycles a result of GetBuffer that nothing references any more.
func ReleaseBuffer(buffer []byte) {
	if whole := buffer[:cap(buffer)]; bits.OnesCount(uint(len(whole))) == 1 && IsAligned(whole) {
		bufferPools[bits.TrailingZeros(uint(len(whole)))].Put(whole)
	}
}

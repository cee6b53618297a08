package hdd

import (
	"bytes"
	"errors"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	blockBytes = 4096 // the sector size of the loop devices
	// suffixBytes is the length of a shard frame's trailer, which is not zero even if its payload is.
	suffixBytes    = 8
	blocksPerChunk = 1024
)

var zeroPrefix [blockBytes - suffixBytes]byte

// image holds the data of one disk in memory. A block that is zero except for its suffix is sparse, and takes
// 9 bytes, so hundreds of gigabytes of zero bodies fit. Any other block is dense, and is stored in a memory file.
type image struct {
	mutex      sync.RWMutex // also keeps writers from spinning on the kernel's inode lock
	descriptor int
	chunks     []*imageChunk // nil for blocks that were never written
}

type imageChunk struct {
	suffixes [blocksPerChunk][suffixBytes]byte
	isDense  [blocksPerChunk]bool
}

var unwrittenChunk imageChunk

func newImage(name string, sizeBytes int64) (*image, error) {
	descriptor, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	if err := unix.Ftruncate(descriptor, sizeBytes); err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return &image{descriptor: descriptor, chunks: make([]*imageChunk, sizeBytes/blockBytes/blocksPerChunk)}, nil
}

// read fills data from offset. Both must be whole blocks.
func (m *image) read(data []byte, offset int64) error {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.transferBlocks(data, offset, unix.Pread, func(block []byte, chunk **imageChunk, index int) bool {
		stored := *chunk
		if stored == nil {
			stored = &unwrittenChunk
		}
		if !stored.isDense[index] {
			clear(block[:len(zeroPrefix)])
			copy(block[len(zeroPrefix):], stored.suffixes[index][:])
		}
		return stored.isDense[index]
	})
}

// write stores data at offset. Both must be whole blocks.
func (m *image) write(data []byte, offset int64) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.transferBlocks(data, offset, unix.Pwrite, func(block []byte, chunk **imageChunk, index int) bool {
		if *chunk == nil {
			*chunk = new(imageChunk)
		}
		stored := *chunk
		stored.isDense[index] = !bytes.HasPrefix(block, zeroPrefix[:])
		copy(stored.suffixes[index][:], block[len(zeroPrefix):])
		return stored.isDense[index]
	})
}

// transferBlocks calls visitBlock for each block of data, and then transferDense for each run of dense blocks.
func (m *image) transferBlocks(
	data []byte, offset int64,
	transferDense func(descriptor int, data []byte, offset int64) (int, error),
	visitBlock func(block []byte, chunk **imageChunk, index int) (isDense bool),
) error {
	sizeBytes := int64(len(m.chunks)) * blocksPerChunk * blockBytes
	if offset%blockBytes != 0 || len(data)%blockBytes != 0 || offset+int64(len(data)) > sizeBytes {
		return unix.EINVAL
	}
	for runStart, position := 0, 0; position <= len(data); position += blockBytes {
		number := (offset + int64(position)) / blockBytes
		if position < len(data) &&
			visitBlock(data[position:position+blockBytes], &m.chunks[number/blocksPerChunk], int(number%blocksPerChunk)) {
			continue
		}
		if run := data[runStart:position]; len(run) > 0 {
			if count, err := transferDense(m.descriptor, run, offset+int64(runStart)); err != nil {
				return err
			} else if count < len(run) {
				return unix.EIO
			}
		}
		runStart = position + blockBytes
	}
	return nil
}

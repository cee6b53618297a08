package rpc

import (
	"sync"

	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

// minBorrowedBytes is the payload size from which a caller that waits for the reply is not copied into the write queue.
const minBorrowedBytes = 128 << 10

// borrowedFrame is a queued frame whose payload still belongs to the caller. The write
// loop passes it through one chunk, which stays in the CPU cache.
type borrowedFrame struct {
	size int

	mutex     sync.Mutex
	unwritten [][]byte
	isStarted bool
}

func newBorrowedFrame(header frame.Header, parts [][]byte) *borrowedFrame {
	header.Length = sumLengths(parts)
	encoded := header.Encode()
	return &borrowedFrame{size: frame.HeaderBytes + header.Length, unwritten: append([][]byte{encoded[:]}, parts...)}
}

// readChunk moves the next bytes to chunk and returns their number, which is 0 at the end.
func (f *borrowedFrame) readChunk(chunk []byte) (length int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isStarted = true
	for length < len(chunk) && len(f.unwritten) > 0 {
		count := copy(chunk[length:], f.unwritten[0])
		if length, f.unwritten[0] = length+count, f.unwritten[0][count:]; len(f.unwritten[0]) == 0 {
			f.unwritten = f.unwritten[1:]
		}
	}
	return length
}

// returnPayload ends all use of the caller's memory. It drops a frame that has not
// been started, and copies the rest of one that has.
func (f *borrowedFrame) returnPayload() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isStarted && len(f.unwritten) > 0 {
		f.unwritten = [][]byte{joinParts(f.unwritten...)}
	} else {
		f.unwritten = nil
	}
}

// queueBorrowed queues a frame even if the queue is full. Frames that are queued later by queueFrame may overtake it.
func (s *stream) queueBorrowed(queued *borrowedFrame) {
	s.mutex.Lock()
	if s.closeCause == nil {
		s.borrowed = append(s.borrowed, queued)
		s.queuedBytes.Add(int64(queued.size))
		s.replies.addBytes(int64(queued.size))
	}
	s.mutex.Unlock()
	s.wakeWriteLoop()
}

// takeBorrowedLocked removes the oldest borrowed frame from the queue, or returns nil.
func (s *stream) takeBorrowedLocked() *borrowedFrame {
	if len(s.borrowed) == 0 {
		return nil
	}
	oldest := s.borrowed[0]
	if s.borrowed[0], s.borrowed = nil, s.borrowed[1:]; len(s.borrowed) > 0 {
		s.wakeWriteLoop()
	}
	return oldest
}

func (s *stream) writeBorrowed(written *borrowedFrame) error {
	chunk := chunkPool.Get().(*[chunkBytes]byte)
	defer chunkPool.Put(chunk)
	for length := written.readChunk(chunk[:]); length > 0; length = written.readChunk(chunk[:]) {
		if err := s.writeChunk(chunk[:length]); err != nil {
			return err
		}
	}
	return nil
}

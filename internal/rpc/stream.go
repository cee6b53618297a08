package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/rpc/internal/frame"
)

// maxQueuedBytes is the size at which a stream's write queue counts as full.
const maxQueuedBytes = 32 << 20

// stream reads frames from a connection and coalesces the frames of many
// goroutines into few writes. Frames may be queued before the connection exists.
type stream struct {
	metrics *metrics
	wakeup  chan struct{} // signals the write loop that the queue is no longer empty
	closed  <-chan struct{}
	// wroteLast is true if the last I/O on the connection was a write, and
	// readCount counts reads. The monitor derives liveness from them.
	wroteLast atomic.Bool
	readCount atomic.Uint64
	header    [frame.HeaderBytes]byte // scratch space of the read loop

	// ctx has the connection's work class, and ends when it closes.
	ctx           context.Context
	cancel        context.CancelFunc
	link          *Link
	writeInterval time.Duration // the pause after each write
	pause         writePause
	isBackground  bool
	segments      segmentSample // belongs to the monitor
	// The read loop and the write loop each hold the rest of the last piece that the link has admitted.
	readCredit, writeCredit linkCredit
	unwrittenBytes          int // of the write loop's batch

	mutex       sync.Mutex
	conn        net.Conn
	closeCause  error
	queue       chunkList
	borrowed    []*borrowedFrame
	queuedBytes atomic.Int64  // includes the bytes being written
	replies     *ReplyQueue   // also counts queuedBytes, on an open connection that serves clients' work
	drained     chan struct{} // if not nil, closed after the next write
}

func newStream(t *Transport) *stream {
	ctx, cancel := context.WithCancel(context.Background())
	return &stream{metrics: t.metrics, link: &t.link, wakeup: make(chan struct{}, 1), closed: ctx.Done(), ctx: ctx, cancel: cancel}
}

// setWorkClass must precede both loops.
func (s *stream) setWorkClass(class admission.Class) {
	s.ctx, s.isBackground = admission.WithClass(s.ctx, class), class != admission.ClassClient
}

// limitSocketBuffers makes TCP's window the receiver's credit for about two pieces, so the rest of a transfer waits
// in memory, not in the network. Linux doubles the sizes. The connection's next operation reports any error.
func (s *stream) limitSocketBuffers() {
	if secure, isSecure := s.conn.(*secureConn); isSecure && s.isBackground {
		socket, size := secure.socket.TCPConn, s.link.pieceBytes*4/3
		_, _ = socket.SetReadBuffer(size), socket.SetWriteBuffer(size)
	}
}

// attachConn makes the stream the owner of conn.
func (s *stream) attachConn(conn net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.conn = conn
	if s.closeCause != nil {
		_ = conn.Close()
	}
}

// countReplies must precede the first queued frame.
func (s *stream) countReplies(queue *ReplyQueue) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.replies = queue
}

// closeWithCause ends both loops and returns the cause given to its first call.
func (s *stream) closeWithCause(cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.closeCause == nil {
		s.closeCause = cause
		s.cancel()
		s.queue.releaseChunks()
		s.replies.addBytes(-s.queuedBytes.Load())
		s.replies = nil
		if s.conn != nil && (errors.Is(cause, errPeerUnresponsive) || errors.Is(cause, errLinkFailed)) {
			abortConn(s.conn)
		} else if s.conn != nil {
			_ = s.conn.Close()
		}
	}
	return s.closeCause
}

func (s *stream) isFull() bool { return s.queuedBytes.Load() >= maxQueuedBytes }

func (s *stream) waitForSpace(ctx context.Context) error {
	for s.isFull() {
		s.mutex.Lock()
		if s.drained == nil {
			s.drained = make(chan struct{})
		}
		drained := s.drained
		s.mutex.Unlock()
		if !s.isFull() {
			break
		}
		select {
		case <-drained:
		case <-s.closed:
			return s.closeCause
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// queueFrame copies a frame into the write queue, even if that is full.
func (s *stream) queueFrame(header frame.Header, parts ...[]byte) {
	header.Length = sumLengths(parts)
	var large chunkList
	if header.Length >= chunkBytes {
		appendFrame(&large, header, parts) // copy outside the mutex
	}
	s.queueChunks(header, large, parts)
}

// queueOwnedFrame is queueFrame for a payload that the stream passes to ReleaseBuffer. It does not copy a large one.
func (s *stream) queueOwnedFrame(header frame.Header, payload []byte) {
	if len(payload) < minBorrowedBytes {
		s.queueFrame(header, payload)
		ReleaseBuffer(payload)
		return
	}
	header.Length = len(payload)
	var large chunkList
	appendFrame(&large, header, nil)
	s.queueChunks(header, append(large, payload), nil)
}

// queueChunks queues the encoded frame in large. If large is nil, it encodes header and parts.
func (s *stream) queueChunks(header frame.Header, large chunkList, parts [][]byte) {
	s.mutex.Lock()
	if s.closeCause != nil {
		s.mutex.Unlock()
		return
	}
	wasEmpty := len(s.queue) == 0
	if large != nil {
		s.queue = append(s.queue, large...)
	} else {
		appendFrame(&s.queue, header, parts)
	}
	s.queuedBytes.Add(int64(frame.HeaderBytes + header.Length))
	s.replies.addBytes(int64(frame.HeaderBytes + header.Length))
	s.mutex.Unlock()
	if wasEmpty {
		s.wakeWriteLoop()
	}
}

func (s *stream) wakeWriteLoop() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func appendFrame(chunks *chunkList, header frame.Header, parts [][]byte) {
	encoded := header.Encode()
	chunks.appendBytes(encoded[:])
	for _, part := range parts {
		chunks.appendBytes(part)
	}
}

// writeFrame bypasses the queue. Only the handshake uses it.
func writeFrame(conn net.Conn, header frame.Header, payload []byte) error {
	header.Length = len(payload)
	encoded := header.Encode()
	_, err := conn.Write(append(encoded[:], payload...))
	return err
}

func (s *stream) runWriteLoop() {
	var batch chunkList
	for {
		select {
		case <-s.wakeup:
		case <-s.closed:
			return
		}
		if s.queuedBytes.Load() < chunkBytes {
			// Runnable goroutines add their frames first. An idle process does not wait.
			runtime.Gosched()
		}
		s.mutex.Lock()
		batch, s.queue = s.queue, batch
		borrowed := s.takeBorrowedLocked()
		s.mutex.Unlock()
		size := sumLengths(batch)
		if borrowed != nil {
			size += borrowed.size
		}
		if size == 0 {
			continue
		}
		s.unwrittenBytes = size
		if err := s.writeBatch(batch, borrowed); err != nil {
			_ = s.closeWithCause(err)
			return
		}
		batch.releaseChunks()
		s.metrics.writes.Inc()
		s.metrics.sentBytes.Add(float64(size))
		s.mutex.Lock()
		s.queuedBytes.Add(-int64(size))
		s.replies.addBytes(-int64(size))
		if s.drained != nil {
			close(s.drained)
			s.drained = nil
		}
		s.mutex.Unlock()
		time.Sleep(s.writeInterval)
		s.pause.waitAfterWrite(size)
	}
}

func (s *stream) writeBatch(chunks chunkList, borrowed *borrowedFrame) (err error) {
	s.wroteLast.Store(true)
	if secure, ok := s.conn.(*secureConn); ok {
		secure.socket.beginBatch()
		defer func() { err = errors.Join(err, secure.socket.endBatch()) }()
	}
	for _, queued := range chunks {
		for chunk := range slices.Chunk(queued, chunkBytes) {
			if err := s.writeChunk(chunk); err != nil {
				return err
			}
		}
	}
	if borrowed == nil {
		return nil
	}
	return s.writeBorrowed(borrowed)
}

// writeChunk ends a piece of a background connection when its credit is spent, and waits for the next.
func (s *stream) writeChunk(chunk []byte) error {
	for s.isBackground && s.writeCredit.byteCount < len(chunk) {
		if secure, isSecure := s.conn.(*secureConn); isSecure && s.link.IsLimited(admission.GetClass(s.ctx)) {
			if err := secure.socket.flushBatch(); err != nil {
				return err
			}
		}
		// A last piece is short. Otherwise idle connections would keep credit, and all spend it at once on the next stripe.
		pieceBytes := min(s.link.pieceBytes, max(s.unwrittenBytes-s.writeCredit.byteCount, minCreditBytes))
		isAdmitted, err := s.link.awaitPiece(s.ctx, s.link.sendGate, &s.writeCredit, pieceBytes)
		if err != nil {
			return err
		}
		if !isAdmitted {
			if len(chunk) <= trickleBytes {
				break
			}
			if err := s.writeBytes(chunk[:trickleBytes]); err != nil {
				return err
			}
			chunk = chunk[trickleBytes:]
		}
	}
	return s.writeBytes(chunk)
}

func (s *stream) writeBytes(data []byte) error {
	if s.isBackground {
		s.writeCredit.byteCount -= len(data)
		s.unwrittenBytes -= len(data)
		s.metrics.backgroundSentBytes.Add(float64(len(data)))
	}
	_, err := s.conn.Write(data)
	return err
}

// Read records progress, so that a large frame on a slow link counts as activity.
func (s *stream) Read(destination []byte) (int, error) {
	if s.isBackground {
		destination = destination[:min(len(destination), s.link.pieceBytes)]
	}
	for s.isBackground && s.readCredit.byteCount <= 0 {
		isAdmitted, err := s.link.awaitPiece(s.ctx, s.link.receiveGate, &s.readCredit, s.link.pieceBytes)
		if err != nil {
			return 0, err
		}
		if !isAdmitted {
			destination = destination[:min(len(destination), trickleBytes)]
			break
		}
	}
	count, err := s.conn.Read(destination)
	if s.isBackground {
		s.readCredit.byteCount -= count
		s.metrics.backgroundReceivedBytes.Add(float64(count))
	}
	if count > 0 {
		s.readCount.Add(1)
	}
	s.wroteLast.Store(false)
	return count, err
}

func (s *stream) readFrame() (frame.Header, []byte, error) {
	if _, err := io.ReadFull(s, s.header[:]); err != nil {
		return frame.Header{}, nil, err
	}
	header := frame.DecodeHeader(s.header[:])
	if header.Length > MaxPayloadBytes {
		return header, nil, fmt.Errorf("%w: payload of %d bytes", errMalformedFrame, header.Length)
	}
	payload := GetBuffer(header.Length)
	_, err := io.ReadFull(s, payload)
	return header, payload, err
}

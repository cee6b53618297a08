package objects

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/bufferpool"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxMediumBodyBytes bounds a body that a gateway holds whole, and so the buffer that one client can occupy.
	// It admits the AWS CLI's parts of 8 MiB, also when they are encrypted.
	maxMediumBodyBytes = 8<<20 + 8<<10
	// maxBufferedBytes holds twelve of the largest medium bodies.
	maxBufferedBytes = 12 * maxMediumBodyBytes
	// After bufferWaitTimeout a medium body is streamed if slow clients or a set that is down hold
	// the buffers, so that those cannot block other writes.
	bufferWaitTimeout = 2 * time.Second
	copyBufferBytes   = 256 << 10
	// ownerCheckInterval lets short uploads end where they began; they are copied on afterwards.
	ownerCheckInterval = 2 * time.Second
	// Each further attempt follows a handoff of the key or the loss of an extent.
	maxStoreAttempts = 16
)

type storedBody struct {
	catalog.Body
	size   int64
	crc    uint64
	writer *extent.Writer // of a body that has an extent of its own
}

// StoreBody stores size bytes of source as they are, and calls commit with their location. commit may be repeated.
func (s *Service) StoreBody(ctx context.Context, target catalog.Target, source io.Reader, size int64, commit func(catalog.Body) error) error {
	return s.storeBody(ctx, target, source, size, func(body storedBody) error { return commit(body.Body) })
}

// storeBody reads source to its end, stores it in the set that owns target and
// calls commit. size is negative if unknown. There are three paths:
//
//   - A body of a few KiB travels with its record to the owner's leader.
//   - A medium body is appended to a shared extent by a member of the set. It is
//     received into memory, or into a temporary file if it is too large or memory is short.
//   - A large body streams into an extent of its own, in constant memory.
//
// If commit rejects the location, the body is stored again and commit is repeated.
func (s *Service) storeBody(ctx context.Context, target catalog.Target, source io.Reader, size int64, commit func(storedBody) error) error {
	if size >= 0 && size <= catalog.MaxSmallBodyBytes {
		return s.bufferAndStore(ctx, target, source, size, size, commit)
	}
	capacity := size
	if size < 0 {
		capacity = maxMediumBodyBytes
	}
	isReserved := capacity <= maxMediumBodyBytes && !bufferpool.IsMemoryShort() && s.bufferBytes.TryAcquire(capacity)
	if !isReserved && size >= 0 && size <= extent.MinOwnedBytes {
		if file := s.extents.NewSpoolFile(size); file != nil {
			defer file.Close()
			return s.spoolAndStore(ctx, target, source, size, file, commit)
		}
	}
	_, owner := s.GetOwner(target.Bucket, target.Key)
	switch {
	case isReserved:
	case capacity > maxMediumBodyBytes || size < 0 && !reserveBuffer(ctx, s.bufferBytes, capacity, bufferWaitTimeout):
		return s.streamAndCommit(ctx, target, source, size, commit)
	case size >= 0:
		stream, err := s.waitForBuffer(ctx, source, owner, capacity)
		if err != nil {
			return err
		} else if stream != nil {
			defer s.bufferHolders.removeHolder(stream, false)
			return s.streamAndCommit(ctx, target, stream, size, commit)
		}
	}
	defer s.bufferBytes.Release(capacity)
	holder := s.bufferHolders.addHolder(source, owner, capacity)
	err := s.bufferAndStore(ctx, target, holder, size, capacity, commit)
	s.bufferHolders.removeHolder(holder, err == nil)
	return err
}

// reserveBuffer reports whether it has taken byteCount from budget within timeout.
func reserveBuffer(ctx context.Context, budget *semaphore.Weighted, byteCount int64, timeout time.Duration) bool {
	getUploadTimer(ctx).enterStage(stageBufferWait)
	defer getUploadTimer(ctx).enterStage(stageStore)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return budget.Acquire(ctx, byteCount) == nil
}

func (s *Service) bufferAndStore(ctx context.Context, target catalog.Target, source io.Reader, size, capacity int64, commit func(storedBody) error) error {
	// The extra byte lets the last Read return io.EOF, which proves the body valid.
	buffer := rpc.GetBuffer(int(capacity) + 1)
	length, isEnd, err := fillBuffer(source, buffer)
	switch {
	case err != nil:
		return err
	case size >= 0 && int64(length) != size:
		return fmt.Errorf("%w of %d bytes", ErrIncompleteBody, size)
	case !isEnd:
		return s.streamAndCommit(ctx, target, io.MultiReader(bytes.NewReader(buffer), source), size, commit)
	}
	data := buffer[:length]
	body := storedBody{size: int64(length), crc: checksum.ComputeCRC64(data)}
	err = s.retryOnFullSet(target, func() error {
		if length > catalog.MaxInlineBodyBytes {
			return s.packAndCommit(ctx, target, s.newBufferAppender(ctx, data), body, commit)
		}
		body.Data = data
		return commit(body)
	})
	if err == nil { // after a cancellation, a packer may still read the buffer
		rpc.ReleaseBuffer(buffer)
	}
	return err
}

func (s *Service) streamAndCommit(ctx context.Context, target catalog.Target, source io.Reader, size int64, commit func(storedBody) error) error {
	assignment := s.getAssignment(target)
	writer, body, err := s.writeExtent(ctx, target, storedBody{}, source, size)
	if s.hasLeftFullSet(target, assignment, max(size, body.size), err) { // source is consumed, so the client must send it again
		err = fmt.Errorf("%w: set %d became full during the upload and has handed the key to another set", catalog.ErrUnavailable, assignment.Owner)
	}
	// An open writer keeps its extent, and so its pool, readable until the record is committed.
	defer func() { writer.Close() }()
	for attempt := 1; err == nil; attempt++ {
		assignment = s.getAssignment(target)
		err = commit(body)
		if !isBodyRejected(err) && !s.hasLeftFullSet(target, assignment, 0, err) {
			return err
		}
		if attempt == maxStoreAttempts {
			return fmt.Errorf("%w: %d attempts to store the body failed: %w", catalog.ErrUnavailable, attempt, err)
		}
		writer, body, err = s.writeExtent(ctx, target, body, bytes.NewReader(nil), body.size)
		if err != nil && !errors.Is(err, ErrCorruptBody) {
			return fmt.Errorf("%w: store the body again: %w", catalog.ErrUnavailable, err)
		}
	}
	return err
}

// writeExtent streams prefix, which may be empty, and then source into the owner's extents. size includes both.
// It closes the writer of prefix. The caller closes the returned one, also after an error.
func (s *Service) writeExtent(
	ctx context.Context, target catalog.Target, prefix storedBody, source io.Reader, size int64,
) (writer *extent.Writer, body storedBody, err error) {
	writer, owner, err := s.openWriter(ctx, target, size)
	if prefix.writer != nil {
		if err == nil {
			err = copyPrefix(ctx, prefix, writer)
		}
		prefix.writer.Close()
		body.size, body.crc = prefix.size, prefix.crc
	}
	if err != nil {
		return writer, body, err
	}
	buffer, timer := rpc.GetBuffer(copyBufferBytes), getUploadTimer(ctx)
	defer rpc.ReleaseBuffer(buffer)
	for isEnd, checkTime := false, time.Now(); !isEnd; {
		if time.Since(checkTime) >= ownerCheckInterval {
			checkTime = time.Now()
			// A slow client would otherwise keep an extent open in the old set, and so delay the end of a run without bound.
			if _, current := s.GetOwner(target.Bucket, target.Key); current != owner {
				body.Set, body.writer = owner, writer
				if body.Location, err = writer.Finish(); err != nil {
					return writer, body, err
				}
				return s.writeExtent(ctx, target, body, source, size)
			}
		}
		length, err := source.Read(buffer)
		isEnd = err == io.EOF
		if err != nil && !isEnd {
			return writer, body, fmt.Errorf("read body: %w", err)
		}
		body.size += int64(length)
		body.crc = checksum.UpdateCRC64(body.crc, buffer[:length])
		if _, err = writer.Write(buffer[:length]); err != nil {
			return writer, body, err
		}
		timer.recordProgress(length)
	}
	if size >= 0 && body.size != size {
		return writer, body, fmt.Errorf("%w of %d bytes", ErrIncompleteBody, size)
	}
	body.Set, body.writer = owner, writer
	body.Location, err = writer.Finish()
	return writer, body, err
}

// openWriter returns a Writer, also after an error, that has claimed size bytes in a set that owns target.
func (s *Service) openWriter(ctx context.Context, target catalog.Target, size int64) (writer *extent.Writer, owner clustermap.SetID, err error) {
	err = s.retryStreamOnFullSet(target, max(size, 0), func() error {
		if writer != nil {
			writer.Close()
		}
		var slot clustermap.Slot
		slot, owner = s.GetOwner(target.Bucket, target.Key)
		writer = s.extents.NewWriter(ctx, owner, clustermap.SlotRange{First: slot, Last: slot}, max(size, 0))
		writer.AddRecordHint(extent.RecordHint{Bucket: target.Bucket, Key: target.Key})
		return writer.ClaimSpace()
	})
	return writer, owner, err
}

// copyPrefix writes the stored bytes of an upload to its next writer.
func copyPrefix(ctx context.Context, prefix storedBody, writer *extent.Writer) error {
	timer := getUploadTimer(ctx)
	copied := &extent.Copy{
		Source: prefix.Set, Ranges: prefix.Location,
		AfterWrite: func(_ context.Context, byteCount int64) error { timer.recordProgress(int(byteCount)); return nil },
	}
	if err := copied.AppendTo(ctx, writer); err != nil {
		return fmt.Errorf("%w: copy the body from set %d: %w", catalog.ErrUnavailable, prefix.Set, err)
	}
	crc, err := copied.GetCRC(0, len(prefix.Location))
	return cmp.Or(err, checkCRC(crc, prefix.crc))
}

// fillBuffer differs from io.ReadFull in that it passes on source's own io.ErrUnexpectedEOF.
func fillBuffer(source io.Reader, buffer []byte) (length int, isEnd bool, err error) {
	for length < len(buffer) {
		count, err := source.Read(buffer[length:])
		length += count
		if err == io.EOF {
			return length, true, nil
		}
		if err != nil {
			return length, false, fmt.Errorf("read body: %w", err)
		}
	}
	return length, false, nil
}

func isBodyRejected(err error) bool {
	return errors.Is(err, catalog.ErrBodyInWrongSet) || errors.Is(err, catalog.ErrInvalidLocation)
}

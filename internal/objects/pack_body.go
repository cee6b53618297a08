package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxReplayBytes bounds the buffers through which spooled bodies are appended. No client can hold them.
	maxReplayBytes = 8 * extent.MaxPackedBytes
)

var errNoReplayBuffer = fmt.Errorf("%w: earlier bodies have held all buffers for %v", catalog.ErrOverloaded, maxStartWait)

// bodyParts passes a body to visit in parts of up to extent.MaxPackedBytes. It may be called again.
type bodyParts func(visit func(data []byte) error) error

// spoolAndStore receives a whole body into file before it appends any of it, so that its commit follows at once.
func (s *Service) spoolAndStore(
	ctx context.Context, target catalog.Target, source io.Reader, size int64, file *extent.SpoolFile, commit func(storedBody) error,
) error {
	body, err := receiveBody(source, size, file)
	if err != nil {
		return err
	}
	getUploadTimer(ctx).recordProgress(int(size))
	partBytes := min(size, extent.MaxPackedBytes)
	if !reserveBuffer(ctx, s.replayBytes, partBytes, maxStartWait-time.Since(getUploadTimer(ctx).getWaitStart())) {
		return cmp.Or(context.Cause(ctx), errNoReplayBuffer)
	}
	defer s.replayBytes.Release(partBytes)
	buffer := rpc.GetBuffer(int(partBytes))
	parts := func(visit func([]byte) error) error { return file.Replay(buffer, visit) }
	err = s.retryOnFullSet(target, func() error { return s.packAndCommit(ctx, target, parts, body, commit) })
	if err == nil { // after a cancellation, a packer may still read the buffer
		rpc.ReleaseBuffer(buffer)
	}
	return err
}

func receiveBody(source io.Reader, size int64, destination io.Writer) (body storedBody, err error) {
	buffer := rpc.GetBuffer(copyBufferBytes)
	defer rpc.ReleaseBuffer(buffer)
	for length, isEnd := 0, false; !isEnd && body.size <= size; {
		length, isEnd, err = fillBuffer(source, buffer)
		if err == nil {
			_, err = destination.Write(buffer[:length])
		}
		if err != nil {
			return body, err
		}
		body.size, body.crc = body.size+int64(length), checksum.UpdateCRC64(body.crc, buffer[:length])
	}
	if body.size != size {
		return body, fmt.Errorf("%w of %d bytes", ErrIncompleteBody, size)
	}
	return body, nil
}

func (s *Service) packAndCommit(ctx context.Context, target catalog.Target, parts bodyParts, body storedBody, commit func(storedBody) error) error {
	waitStart := getUploadTimer(ctx).getWaitStart()
	part := extent.Body{
		Hint: extent.RecordHint{Bucket: target.Bucket, Key: target.Key}, WaitStart: waitStart, StartDeadline: waitStart.Add(maxStartWait),
	}
	for attempt := 1; ; attempt++ {
		slot, owner := s.GetOwner(target.Bucket, target.Key)
		body.Set, body.Location = owner, nil
		err := parts(func(data []byte) error {
			part.Slot, part.Data = slot, data
			location, err := s.packer.AppendAtMember(ctx, owner, part)
			body.Location, part.StartDeadline = joinLocations(body.Location, location), time.Time{}
			return err
		})
		if err == nil {
			err = commit(body)
			if !isBodyRejected(err) {
				return err
			}
			if errors.Is(err, catalog.ErrInvalidLocation) {
				s.packer.AbandonAtMembers(owner, body.Location)
			}
		} else if ctx.Err() != nil {
			return context.Cause(ctx) // A Packer may still read the part, so no further attempt may overwrite it.
		} else if _, currentOwner := s.GetOwner(target.Bucket, target.Key); currentOwner == owner {
			return err
		}
		if attempt == maxStoreAttempts {
			return fmt.Errorf("%w: %d attempts to store the body failed: %w", catalog.ErrUnavailable, attempt, err)
		}
	}
}

// joinLocations appends suffix to location, and merges ranges that are adjacent in their extent.
func joinLocations(location, suffix record.Location) record.Location {
	for _, span := range suffix {
		if last := len(location) - 1; last >= 0 && location[last].Extent == span.Extent && location[last].End() == span.Offset {
			location[last].Length += span.Length
		} else {
			location = append(location, span)
		}
	}
	return location
}

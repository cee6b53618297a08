package objects

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/bufferpool"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/checksum"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxReplayBytes bounds the buffers through which spooled bodies are appended. No client can hold them.
	maxReplayBytes = 8 * extent.MaxPackedBytes
)

var errNoReplayBuffer = fmt.Errorf("%w: earlier bodies have held all buffers for %v", catalog.ErrOverloaded, maxStartWait)

// bodyParts passes a body to visit in parts of up to extent.MaxPackedBytes. A part stays valid until the
// visit of the next one returns. It may be called again.
type bodyParts func(visit func(data []byte) error) error

// bodyAppender appends a whole body to set, in parts like template. It may be called again.
type bodyAppender func(set clustermap.SetID, template extent.Body) (record.Location, error)

func (s *Service) newBufferAppender(ctx context.Context, data []byte) bodyAppender {
	return func(set clustermap.SetID, part extent.Body) (record.Location, error) {
		part.Data = data
		return s.packer.AppendAtMember(ctx, set, part)
	}
}

// spoolAndStore receives a whole body into file before it appends any of it, so that its commit follows at once.
func (s *Service) spoolAndStore(
	ctx context.Context, target catalog.Target, source io.Reader, size int64, file *extent.SpoolFile, commit func(storedBody) error,
) error {
	body, err := receiveBody(source, size, file)
	if err != nil {
		return err
	}
	getUploadTimer(ctx).recordProgress(int(size))
	if err := s.CheckOwnerAnswers(ctx, target); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	timeout := maxStartWait - time.Since(getUploadTimer(ctx).getWaitStart())
	// The buffers are not held during the commit, which may wait for a source that is down.
	appendBody := func(set clustermap.SetID, template extent.Body) (record.Location, error) {
		bufferBytes := min(size, 2*extent.MaxPackedBytes)
		cost := bufferBytes
		if bufferpool.IsMemoryShort() {
			cost *= 2
		}
		if !reserveBuffer(ctx, s.replayBytes, cost, timeout) {
			return nil, errNoReplayBuffer
		}
		defer s.replayBytes.Release(cost)
		timeout = maxStartWait
		buffer := rpc.GetBuffer(int(bufferBytes))
		buffers := slices.Collect(slices.Chunk(buffer, extent.MaxPackedBytes))
		parts := func(visit func([]byte) error) error { return file.Replay(visit, buffers...) }
		location, err := s.appendParts(ctx, set, template, parts, size)
		if err == nil { // after a cancellation, a packer may still read the buffer
			rpc.ReleaseBuffer(buffer)
		}
		return location, err
	}
	return s.retryOnFullSet(target, func() error { return s.packAndCommit(ctx, target, appendBody, body, commit) })
}

// CheckOwnerAnswers makes a body wait for a set without a quorum before it takes buffers that all sets share.
func (s *Service) CheckOwnerAnswers(ctx context.Context, target catalog.Target) error {
	_, owner := s.GetOwner(target.Bucket, target.Key)
	_, _, err := s.GetExtent(ctx, owner, 1) // Unlike a read of the key, this needs no source.
	if _, currentOwner := s.GetOwner(target.Bucket, target.Key); currentOwner != owner {
		return nil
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

func (s *Service) packAndCommit(
	ctx context.Context, target catalog.Target, appendBody bodyAppender, body storedBody, commit func(storedBody) error,
) error {
	waitStart := getUploadTimer(ctx).getWaitStart()
	part := extent.Body{
		Hint: extent.RecordHint{Bucket: target.Bucket, Key: target.Key}, WaitStart: waitStart, StartDeadline: waitStart.Add(maxStartWait),
	}
	for attempt := 1; ; attempt++ {
		slot, owner := s.GetOwner(target.Bucket, target.Key)
		var err error
		body.Set, part.Slot = owner, slot
		body.Location, err = appendBody(owner, part)
		part.StartDeadline = time.Time{}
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

// appendParts appends size bytes as bodies like template, two at a time, so that one is sent while the other is staged.
func (s *Service) appendParts(
	ctx context.Context, set clustermap.SetID, template extent.Body, parts bodyParts, size int64,
) (location record.Location, err error) {
	awaitPrevious := func() error { return nil }
	err = parts(func(data []byte) (err error) {
		part := template
		if part.Data = data; int64(len(data)) == size {
			location, err = s.packer.AppendAtMember(ctx, set, part)
			return err
		}
		var appended record.Location
		result := make(chan error, 1)
		go func() {
			var err error
			appended, err = s.packer.AppendAtMember(ctx, set, part)
			result <- err
		}()
		err, awaitPrevious = awaitPrevious(), func() error {
			err := <-result
			location, template.StartDeadline = joinLocations(location, appended), time.Time{}
			return err
		}
		return err
	})
	err = cmp.Or(err, awaitPrevious())
	return location, err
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

package objects

import (
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

// FindKey returns the key of reference, which may be newer than the node's settings.
func (s *Service) FindKey(ctx context.Context, reference record.KeyReference) (encryption.Key, error) {
	if reference.ID == 0 {
		return encryption.Key{}, nil
	}
	key, err := s.view.GetSettings().FindKey(reference)
	if errors.Is(err, settings.ErrUnknownKey) && s.syncSettings != nil && s.syncSettings(ctx) == nil {
		key, err = s.view.GetSettings().FindKey(reference)
	}
	if err != nil && !errors.Is(err, settings.ErrKeyAbandoned) {
		err = fmt.Errorf("%w: %w", catalog.ErrUnavailable, err)
	}
	return key, err
}

// OpenBody streams length plain bytes of a version's body from offset. It follows the body as OpenStoredBody does.
func (s *Service) OpenBody(ctx context.Context, version *catalog.Version, offset, length int64) (io.ReadCloser, error) {
	if !version.IsTransformed() {
		return s.OpenStoredBody(ctx, version, offset, length)
	}
	key, err := s.FindKey(ctx, version.Transform.Key)
	if err != nil {
		return nil, err
	}
	if offset < 0 || length < 0 || length > version.Size-offset {
		return nil, newRangeError(offset, length, version.Size)
	}
	reader := &decryptingReader{}
	if reader.decrypter, err = key.NewDecrypter(&version.Immutable, offset, length, reader); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrCorruptBody, err)
	}
	// The range never has the first header, so its CRC is not computed. The segments' tags are the stronger check.
	if reader.stored, err = s.OpenStoredBody(ctx, version, reader.decrypter.StoredOffset, reader.decrypter.StoredLength); err != nil {
		return nil, err
	}
	return reader, nil
}

// decryptingReader pushes the stored bytes through a Decrypter, so that WriteTo copies none. Read runs that as a coroutine.
type decryptingReader struct {
	stored    io.ReadCloser
	decrypter *encryption.Decrypter
	output    io.Writer // of WriteTo
	written   int64

	nextSegment func() ([]byte, bool) // nil before the first Read
	stop        func()
	unread      []byte
	err         error
}

// Write takes the plain bytes from the decrypter.
func (r *decryptingReader) Write(plain []byte) (int, error) {
	count, err := r.output.Write(plain)
	r.written += int64(count)
	return count, err
}

// WriteTo must be called once, and not after Read.
func (r *decryptingReader) WriteTo(output io.Writer) (int64, error) {
	r.output = output
	_, err := io.Copy(r.decrypter, r.stored)
	if errors.Is(err, encryption.ErrNotAuthentic) {
		err = fmt.Errorf("%w: %w", ErrCorruptBody, err)
	}
	return r.written, err
}

func (r *decryptingReader) listSegments(yield func([]byte) bool) {
	_, r.err = r.WriteTo(writerFunc(func(plain []byte) (int, error) {
		if !yield(plain) {
			return 0, io.ErrClosedPipe
		}
		return len(plain), nil
	}))
}

func (r *decryptingReader) Read(dst []byte) (int, error) {
	if r.nextSegment == nil {
		r.nextSegment, r.stop = iter.Pull(r.listSegments)
	}
	if len(r.unread) == 0 {
		var hasMore bool
		if r.unread, hasMore = r.nextSegment(); !hasMore && r.err == nil {
			return 0, io.EOF
		} else if !hasMore {
			return 0, r.err
		}
	}
	count := copy(dst, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

func (r *decryptingReader) Close() error {
	if r.stop != nil {
		r.stop()
	}
	return r.stored.Close()
}

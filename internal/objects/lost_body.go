package objects

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
)

// ErrBodyLost means that a version exists, and that its body was given up by an operator, or with an abandoned set.
var ErrBodyLost = errors.New("the body of the version is lost")

// ErrBodyNotLost means that CheckBodyDamaged has read the whole body.
var ErrBodyNotLost = errors.New("its body is readable now")

// CheckBodyDamaged returns nil only if a read proves that no copy of the version's body is intact.
// A drive or tier that does not answer proves nothing.
func (s *Service) CheckBodyDamaged(ctx context.Context, version *catalog.Version) error {
	return s.CheckRangeDamaged(ctx, version, 0, version.GetStoredSize())
}

// CheckRangeDamaged is CheckBodyDamaged for length of the stored bytes, from offset.
func (s *Service) CheckRangeDamaged(ctx context.Context, version *catalog.Version, offset, length int64) error {
	body, err := s.OpenStoredBody(ctx, version, offset, length)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }() // The read has reported any error.
	switch _, err := io.Copy(io.Discard, body); {
	case err == nil:
		return ErrBodyNotLost
	case ProvesDamage(err):
		return nil
	default:
		return fmt.Errorf("its body may be intact: %w", err)
	}
}

// ProvesDamage reports whether err, from the read of a body, means that no copy of those bytes is intact.
func ProvesDamage(err error) bool {
	return !errors.Is(err, catalog.ErrUnavailable) && !errors.Is(err, extent.ErrUnavailable) &&
		(errors.Is(err, extent.ErrUnrecoverable) || errors.Is(err, ErrCorruptBody) || errors.Is(err, ErrRemoteObjectUnreadable))
}

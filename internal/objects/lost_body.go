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
	body, err := s.OpenStoredBody(ctx, version, 0, version.GetStoredSize())
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }() // The read has reported any error.
	switch _, err := io.Copy(io.Discard, body); {
	case err == nil:
		return ErrBodyNotLost
	case errors.Is(err, catalog.ErrUnavailable) || errors.Is(err, extent.ErrUnavailable):
		return fmt.Errorf("its body may be intact: %w", err)
	case errors.Is(err, extent.ErrUnrecoverable), errors.Is(err, ErrCorruptBody), errors.Is(err, ErrRemoteObjectUnreadable):
		return nil
	default:
		return fmt.Errorf("its body may be intact: %w", err)
	}
}

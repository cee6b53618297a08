package catalogserver

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/settings"
)

// catchUpSettings gives the set its leader's settings, so that one that had no quorum during a change needs no control leader.
func (s *Set) catchUpSettings(ctx context.Context) error {
	current, held := s.server.config.View.GetSettings(), s.store.GetSettingsVersion()
	if current == nil || current.Revision <= held.Revision {
		return nil
	}
	op, payload, err := catalog.EncodeSettings(current, held)
	if err == nil {
		_, err = s.propose(ctx, op, payload)
	}
	if errors.Is(err, settings.ErrOtherBase) && s.store.GetSettingsVersion() != held { // Another sender came first.
		return s.catchUpSettings(ctx)
	}
	return err
}

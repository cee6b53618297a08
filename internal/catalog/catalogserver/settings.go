package catalogserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/settings"
)

// catchUpSettings gives the set its leader's settings, so that one that had no quorum during a change needs no control leader.
func (s *Set) catchUpSettings(ctx context.Context) error {
	select {
	case s.settingsLock <- struct{}{}:
		defer func() { <-s.settingsLock }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		current, held := s.server.config.View.GetSettings(), s.store.GetSettingsVersion()
		if current == nil || current.Revision <= held.Revision {
			return nil
		}
		err := catalog.LogSettings(current, held, s.store.GetFormatVersion(), func(op catalog.Opcode, payload []byte) error {
			_, err := s.propose(ctx, op, payload)
			return err
		})
		if !errors.Is(err, settings.ErrOtherBase) || s.store.GetSettingsVersion() == held { // Otherwise another sender came first.
			return err
		}
	}
}

// serveCatchUpSettings lets a transfer go on when its caller has given up, because that may take longer than a call.
func serveCatchUpSettings(_ context.Context, s *Set, revision uint64) (struct{}, error) {
	if !s.isServingCatchUp.CompareAndSwap(false, true) { // so that repeated calls do not pile up
		return struct{}{}, fmt.Errorf("%w: set %d is logging its settings", catalog.ErrReplicaBehind, s.ID())
	}
	defer s.isServingCatchUp.Store(false)
	err := cmp.Or(s.raiseFormatVersion(s.ctx), s.catchUpSettings(s.ctx))
	if held := s.store.GetSettingsRevision(); err == nil && held < revision {
		s.server.config.View.RequestRefresh()
		err = fmt.Errorf("%w: the leader of set %d has settings revision %d, and needs %d", catalog.ErrReplicaBehind, s.ID(), held, revision)
	}
	return struct{}{}, err
}

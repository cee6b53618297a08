package lifecycle

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
)

var (
	// errRulesChanged makes an action obsolete: a change of the rules starts a scan by itself.
	errRulesChanged = fmt.Errorf("%w: the bucket's rules or versioning have changed", catalog.ErrPreconditionFailed)
	// errTierChanged is a failure, so that the action is repeated soon.
	errTierChanged = errors.New("the tier's settings have changed during the action")
	// errTierPaused makes an action obsolete: the end of the pause starts a scan by itself.
	errTierPaused = fmt.Errorf("%w: the tier is paused", catalog.ErrPreconditionFailed)
)

// decision is what an action was decided on, beyond the conditions of its version. A zero field is not checked.
type decision struct {
	bucket       *clustermap.Bucket          // whose rules have selected the action
	newerVersion record.Sequence             // as in catalog.Guard
	isSameTier   func(*clustermap.Tier) bool // reports whether the tier's answers hold for these settings of it
	tier         string
}

func (d *decision) checkSettings(settings *settings.Settings) error {
	if d.bucket != nil && !hasSameRules(d.bucket, settings) {
		return errRulesChanged
	}
	if config := settings.GetTier(d.tier); d.tier != "" && (config == nil || !d.isSameTier(config)) {
		if settings.IsTierPaused(d.tier) {
			return errTierPaused
		}
		return errTierChanged
	}
	return nil
}

// writeGuarded calls write with the revision of settings in which d holds. The owner refuses any revision but its
// own, so the write takes effect only if d holds in the owner's settings, however stale or slow this node is.
func (s *Service) writeGuarded(ctx context.Context, d decision, write func(catalog.Guard) error) error {
	timeout := time.NewTimer(settingsTimeout)
	defer timeout.Stop()
	for {
		changed, settings := s.config.View.Changed(), s.config.View.GetSettings()
		if err := d.checkSettings(settings); err != nil {
			return err
		}
		err := write(catalog.Guard{SettingsRevision: settings.Revision, NewerVersion: d.newerVersion})
		if !errors.Is(err, catalog.ErrSettingsChanged) {
			return err
		}
		s.config.View.RequestRefresh()
		select {
		case <-changed:
		case <-timeout.C:
			return err
		case <-ctx.Done():
			return err
		}
	}
}

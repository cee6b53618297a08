package catalogclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/settings"
)

// settingsOfferInterval is how long a set may refuse a node's requests for older settings before that node sends
// its own. The control leader normally brings them within milliseconds.
const settingsOfferInterval = time.Second

// settingsOffer paces the offers of one node to one set.
type settingsOffer struct {
	mutex                    sync.Mutex
	startTime, lastErrorTime time.Time // of the present series of refusals, since the last offer
}

// recordRefusal reports whether an offer is due.
func (o *settingsOffer) recordRefusal() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	now := time.Now()
	isNewSeries := now.Sub(o.lastErrorTime) > settingsOfferInterval
	isDue := !isNewSeries && now.Sub(o.startTime) >= settingsOfferInterval
	if o.lastErrorTime = now; isNewSeries || isDue {
		o.startTime = now
	}
	return isDue
}

// offerSettings gives a set the node's settings if callErr, and the errors before it, say that the control leader does
// not reach that set. A node holds only committed settings, and a set ignores all but a higher revision.
func (c *router) offerSettings(ctx context.Context, set clustermap.SetID, callErr error) {
	if !errors.Is(callErr, catalog.ErrStaleSettings) || !c.getRoute(set).settingsOffer.recordRefusal() {
		return
	}
	if err := c.sendSettings(ctx, set, c.view.GetSettings()); err != nil {
		c.logger.Debug("cannot give a set this node's settings", "set", set, "error", err)
	}
}

// sendSettings returns nil once set has current, or a revision that is not lower.
func (c *router) sendSettings(ctx context.Context, set clustermap.SetID, current *settings.Settings) error {
	held := current.GetPreviousVersion() // A wrong guess costs a small log entry without effect.
	for isRaised, isGuess := false, true; held.Revision < current.Revision; {
		op, payload, err := catalog.EncodeSettings(current, held)
		if err == nil {
			_, err = c.callSet(ctx, set, rpc.ClassInteractive, op, payload)
		} else if isGuess { // The set may need a smaller delta, or none.
			err = settings.ErrOtherBase
		}
		isGuess = false
		switch {
		case errors.Is(err, catalog.ErrNeedsPages) && c.view.GetMap().GetFormatVersion() >= clustermap.FormatVersion6:
			_, err := callSetJSON[struct{}](ctx, c, set, catalog.OpCatchUpSettings, current.Revision)
			return err
		case errors.Is(err, settings.ErrOtherBase):
			summary, err := callSetJSON[clustermap.SetSummary](ctx, c, set, catalog.OpGetSummary, struct{}{})
			if err != nil {
				return err
			}
			held = settings.Version{Revision: summary.SettingsRevision, Digest: summary.SettingsDigest}
		case errors.Is(err, catalog.ErrStaleSettings) && current.HasDigest() && !isRaised:
			// The set's leader has missed the activation of the format version, which the digest proves.
			version := max(c.view.GetMap().GetFormatVersion(), clustermap.FormatVersion5)
			if _, err := c.callSet(ctx, set, rpc.ClassInteractive, catalog.OpRaiseFormat, []byte{byte(version)}); err != nil {
				return err
			}
			isRaised = true
		default:
			return err
		}
	}
	return nil
}

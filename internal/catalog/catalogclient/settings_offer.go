package catalogclient

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// settingsOfferInterval is how long a set may refuse a node's requests for older settings before that node sends
// its own. The control leader normally brings them within milliseconds, and they may have several MiB.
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
	if _, err := callSetJSON[struct{}](ctx, c, set, catalog.OpApplySettings, c.view.GetSettings().BuildSetDocument()); err != nil {
		c.logger.Debug("cannot give a set this node's settings", "set", set, "error", err)
	}
}

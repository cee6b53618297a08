package catalogserver

import (
	"context"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// viewSyncTimeout is how long a new leader with a stale view delays its first extent while the control group is down.
const viewSyncTimeout = 2 * time.Second

// checkDrivesNotRestored fails if the catalog has applied a map or settings that the control group has lost. The drives,
// which hold the control log, are then copies, and a body written to them is lost when the originals return.
//
// A view may also be merely stale. The control leader or any other node then has a newer one.
func (s *Set) checkDrivesNotRestored(ctx context.Context) error {
	config, applied := &s.server.config, s.store.SummarizeState()
	isViewBehind := func() bool {
		return config.View.GetMap().Epoch < applied.Epoch || config.View.GetSettings().Revision < applied.SettingsRevision
	}
	if config.SyncView == nil || !isViewBehind() {
		return nil
	}
	syncContext, cancel := context.WithTimeout(ctx, viewSyncTimeout)
	defer cancel()
	_ = config.SyncView(syncContext) // a peer may have supplied the view although the control leader is silent
	if !isViewBehind() {
		return ctx.Err()
	}
	return fmt.Errorf("%w: set %d has map epoch %d and settings revision %d, which the control group has not confirmed",
		catalog.ErrUnavailable, s.ID(), applied.Epoch, applied.SettingsRevision)
}

// keepStagedBodies keeps the journals' pieces of the open extents if more than m drives are older copies. Repair
// would write those bodies to the copies and release the pieces, which the original drives need when they return.
func (s *Set) keepStagedBodies(ctx context.Context) error {
	if !s.isFirstTermAfterColdStart() || !s.group.HasRestoredDrives() || s.store.GetFormatVersion() < clustermap.FormatVersion4 ||
		s.store.HasReleasedExtentsAfter(s.group.GetColdStartIndex()) {
		return nil
	}
	s.logger.Warn("keeping the staged bodies, because most voters' drives were restored from a copy")
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpKeepExtents, catalog.KeepExtentsCommand{IsOverride: true, AreDrivesRestored: true})
	return err
}

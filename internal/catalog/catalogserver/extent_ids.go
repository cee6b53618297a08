package catalogserver

import (
	"context"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

// A catalog that has lost entries, through an override or a rollback that no commit mark
// covers, would assign their extent IDs again. A new extent would then read the old one's pieces as
// its own, and repair would overwrite its shards. So in each term, before it opens, closes or
// repairs an extent, the leader asks the drives which IDs they hold, and goes on above them.

// Drives tells what a set's drives hold. *extent.Client implements it.
type Drives interface {
	FindHighestStoredID(ctx context.Context, set clustermap.SetID) (record.ExtentID, error)
}

// extentIDCheck records the term for which checkExtentIDs has succeeded.
type extentIDCheck struct {
	lock chan struct{} // held during a check
	term atomic.Uint64
}

// checkExtentIDs makes the log skip, and keep, the extents that only the drives know.
func (s *Set) checkExtentIDs(ctx context.Context) error {
	check, term := &s.idCheck, s.group.GetStatus().Term
	isDone := func() bool { return check.term.Load() >= term && !s.override.isPending() }
	if isDone() {
		return nil
	}
	select {
	case check.lock <- struct{}{}:
		defer func() { <-check.lock }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if isDone() {
		return nil
	}
	if err := s.logOverride(ctx); err != nil {
		return err
	}
	if err := s.skipColdStartPositions(ctx); err != nil {
		return err
	}
	if err := s.skipUnknownExtents(ctx); err != nil {
		return err
	}
	if err := s.checkDrivesNotRestored(ctx); err != nil {
		return err
	}
	if err := s.keepStagedBodies(ctx); err != nil {
		return err
	}
	if err := s.skipUnconfirmedExtentIDs(ctx); err != nil {
		return err
	}
	check.term.Store(term)
	return nil
}

func (s *Set) skipUnknownExtents(ctx context.Context) error {
	if err := s.raiseFormatVersion(ctx); err != nil {
		return err
	}
	if s.store.GetFormatVersion() < clustermap.FormatVersion3 {
		return nil // The drives of the previous release cannot answer.
	}
	highestID, err := s.server.config.Drives.FindHighestStoredID(ctx, s.ID())
	if err != nil {
		return err
	}
	totals, err := s.GetExtentTotals()
	if err != nil || highestID < max(totals.NextID, 1) {
		return err
	}
	s.logger.Warn("keeping the extents that the catalog may have lost", "next_id", totals.NextID, "highest_stored_id", highestID)
	if err := s.skipLostPositions(ctx); err != nil {
		return err
	}
	_, err = proposeJSON[struct{}](ctx, s, catalog.OpKeepExtents,
		catalog.KeepExtentsCommand{HighestStoredID: highestID})
	return err
}

// skipUnconfirmedExtentIDs runs after skipUnknownExtents, in the first term that a replica leads after a cold start.
// That check omits m drives, which may hold unacknowledged pieces under IDs that a rollback of every voter has lost.
func (s *Set) skipUnconfirmedExtentIDs(ctx context.Context) error {
	if !s.isFirstTermAfterColdStart() || s.store.GetFormatVersion() < clustermap.FormatVersion4 {
		return nil
	}
	_, err := s.propose(ctx, catalog.OpSkipUnconfirmedExtentIDs, nil)
	return err
}

func (s *Set) isFirstTermAfterColdStart() bool {
	return s.idCheck.term.Load() == 0 && s.group.HasColdStarted()
}

// ReleaseKeptExtents lets repair delete the files of GetKeptExtents. The replica must be the leader.
func (s *Set) ReleaseKeptExtents(ctx context.Context) error {
	if len(s.GetKeptExtents().Unknown) == 0 {
		return s.group.ReadBarrier(ctx)
	}
	_, err := s.propose(ctx, catalog.OpReleaseKeptExtents, nil)
	return err
}

// ReleaseKeptExtentsForKey is ReleaseKeptExtents unless accessKey is revoked. From format version 4, the log entry checks that.
func (s *Set) ReleaseKeptExtentsForKey(ctx context.Context, accessKey string) error {
	if !s.HasAccessKey(accessKey) {
		return catalog.ErrAccessKeyRevoked
	}
	if len(s.GetKeptExtents().Unknown) == 0 || s.store.GetFormatVersion() < clustermap.FormatVersion4 {
		return s.ReleaseKeptExtents(ctx)
	}
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpReleaseKeptExtentsForKey, accessKey)
	return err
}

func serveOpenExtent(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
	if err := s.checkExtentIDs(ctx); err != nil {
		return nil, err
	}
	return s.propose(ctx, catalog.OpOpenExtent, payload)
}

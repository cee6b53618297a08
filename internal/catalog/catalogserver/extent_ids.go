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

// extentIDCheck records the term and the overrides for which checkExtentIDs has succeeded.
type extentIDCheck struct {
	lock                chan struct{} // held during a check
	term, overrideCount atomic.Uint64
}

// checkExtentIDs makes the log skip, and keep, the extents that only the drives know.
func (s *Set) checkExtentIDs(ctx context.Context) error {
	check, term, overrideCount := &s.idCheck, s.group.GetStatus().Term, s.group.CountOverrides()
	isDone := func() bool { return check.term.Load() >= term && check.overrideCount.Load() >= overrideCount }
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
	if err := s.skipUnknownExtents(ctx, check.overrideCount.Load() < overrideCount); err != nil {
		return err
	}
	check.term.Store(term)
	check.overrideCount.Store(overrideCount)
	return nil
}

func (s *Set) skipUnknownExtents(ctx context.Context, isOverride bool) (err error) {
	if err := s.raiseFormatVersion(ctx); err != nil {
		return err
	}
	if s.store.GetFormatVersion() < clustermap.FormatVersion3 {
		if isOverride {
			_, err = s.propose(ctx, catalog.OpSkipExtentIDs, nil)
		}
		return err
	}
	highestID, err := s.server.config.Drives.FindHighestStoredID(ctx, s.ID())
	if err != nil {
		return err
	}
	totals, err := s.GetExtentTotals()
	if err != nil || !isOverride && highestID < max(totals.NextID, 1) {
		return err
	}
	s.logger.Warn("keeping the extents that the catalog may have lost",
		"override", isOverride, "next_id", totals.NextID, "highest_stored_id", highestID)
	_, err = proposeJSON[struct{}](ctx, s, catalog.OpKeepExtents,
		catalog.KeepExtentsCommand{HighestStoredID: highestID, IsOverride: isOverride})
	return err
}

// ReleaseKeptExtents lets repair delete the files of GetKeptExtents. The replica must be the leader.
func (s *Set) ReleaseKeptExtents(ctx context.Context) error {
	if len(s.GetKeptExtents().Unknown) == 0 {
		return s.group.ReadBarrier(ctx)
	}
	_, err := s.propose(ctx, catalog.OpReleaseKeptExtents, nil)
	return err
}

func serveOpenExtent(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
	if err := s.checkExtentIDs(ctx); err != nil {
		return nil, err
	}
	return s.propose(ctx, catalog.OpOpenExtent, payload)
}

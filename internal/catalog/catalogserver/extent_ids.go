package catalogserver

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// A catalog that has lost entries, through an override or a rollback that no commit mark
// covers, would assign their extent IDs again. A new extent would then read the old one's pieces as
// its own, and repair would overwrite its shards. So in each term, before it opens, closes or
// repairs an extent, the leader asks the drives which IDs they hold, and goes on above them.

const (
	// DefaultQuarantineDuration gives an operator a week to notice that writes are missing, and to find the original SSDs.
	DefaultQuarantineDuration = 7 * 24 * time.Hour
	// viewSyncTimeout is how long a new leader with a stale view delays its first extent while the control group is down.
	viewSyncTimeout = 2 * time.Second
)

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
	if err := s.protectExtents(ctx); err != nil {
		return err
	}
	check.term.Store(term)
	return nil
}

// protectExtents carries out recovery.DecideTerm.
func (s *Set) protectExtents(ctx context.Context) error {
	evidence, err := s.collectTermEvidence(ctx)
	if err != nil {
		return err
	}
	decision := recovery.DecideTerm(evidence)
	if decision.KeepsUnknownExtents {
		if err := s.keepUnknownExtents(ctx, evidence); err != nil {
			return err
		}
	}
	if decision.WaitReason != "" { // The view may be merely stale.
		syncContext, cancel := context.WithTimeout(ctx, viewSyncTimeout)
		defer cancel()
		_ = s.server.config.SyncView(syncContext) // a peer may have supplied the view although the control leader is silent
		evidence.View = s.getViewVersion()
		if decision = recovery.DecideTerm(evidence); decision.WaitReason != "" {
			return fmt.Errorf("%w: set %d has %s", catalog.ErrUnavailable, s.ID(), decision.WaitReason)
		}
	}
	if decision.KeepsStagedBodies {
		if err := s.keepStagedBodies(ctx); err != nil {
			return err
		}
	}
	switch config := &s.server.config; {
	case decision.QuarantinesExtents && s.store.GetFormatVersion() >= clustermap.FormatVersion5:
		notBefore := config.Now().Add(cmp.Or(config.QuarantineDuration, DefaultQuarantineDuration))
		_, err = proposeJSON[struct{}](ctx, s, catalog.OpQuarantineExtents, catalog.QuarantineCommand{NotBefore: notBefore.UnixMilli()})
	case decision.SkipsExtentIDs:
		_, err = s.propose(ctx, catalog.OpSkipUnconfirmedExtentIDs, nil)
	}
	return err
}

func (s *Set) collectTermEvidence(ctx context.Context) (e recovery.TermEvidence, err error) {
	if err := s.raiseFormatVersion(ctx); err != nil {
		return e, err
	}
	highestID, err := s.server.config.Drives.FindHighestStoredID(ctx, s.ID())
	if err != nil {
		return e, err
	}
	totals, err := s.GetExtentTotals()
	coldStartIndex := s.group.GetColdStartIndex()
	e = recovery.TermEvidence{
		NextExtentID: uint64(totals.NextID), HighestStoredID: uint64(highestID),
		FollowsColdStart: s.isFirstTermAfterColdStart(), AreDrivesRestored: s.group.HasRestoredDrives(),
		HasQuarantined: s.store.HasQuarantinedAfter(coldStartIndex), HasReleased: s.store.HasReleasedExtentsAfter(coldStartIndex),
	}
	if s.server.config.SyncView != nil {
		applied := s.store.SummarizeState()
		e.Applied, e.View = recovery.ClusterVersion{Epoch: applied.Epoch, SettingsRevision: applied.SettingsRevision}, s.getViewVersion()
	}
	return e, err
}

func (s *Set) getViewVersion() recovery.ClusterVersion {
	view := s.server.config.View
	return recovery.ClusterVersion{Epoch: view.GetMap().Epoch, SettingsRevision: view.GetSettings().Revision}
}

func (s *Set) keepUnknownExtents(ctx context.Context, e recovery.TermEvidence) error {
	s.logger.Warn("keeping the extents that the catalog may have lost", "next_id", e.NextExtentID, "highest_stored_id", e.HighestStoredID)
	if err := s.skipLostPositions(ctx); err != nil {
		return err
	}
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpKeepExtents, catalog.KeepExtentsCommand{
		HighestStoredID: record.ExtentID(e.HighestStoredID), HasLostEntries: s.store.GetFormatVersion() >= clustermap.FormatVersion6,
	})
	return err
}

func (s *Set) keepStagedBodies(ctx context.Context) error {
	s.logger.Warn("keeping the staged bodies, because most voters' drives are older than those that the set last ran on")
	command := catalog.KeepExtentsCommand{IsOverride: true, KeepsAllBodies: true}
	if s.store.GetFormatVersion() >= clustermap.FormatVersion5 {
		command.RestoreTime = s.server.config.Now().UnixMilli()
	}
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpKeepExtents, command)
	return err
}

// EndDeferrals lets repair delete the files whose NotBefore is at most dueTime. The replica must be the leader.
func (s *Set) EndDeferrals(ctx context.Context, dueTime int64) error {
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpEndDeferrals, dueTime)
	return err
}

func (s *Set) isFirstTermAfterColdStart() bool {
	return s.idCheck.term.Load() == 0 && s.group.HasColdStarted()
}

// ReleaseRetainedExtents lets repair delete the files of GetRetainedExtents. The replica must be the leader.
func (s *Set) ReleaseRetainedExtents(ctx context.Context) error {
	if s.GetRetainedExtents().IsEmpty() {
		return s.group.ReadBarrier(ctx)
	}
	_, err := s.propose(ctx, catalog.OpReleaseRetainedExtents, nil)
	return err
}

// ReleaseRetainedExtentsForKey is ReleaseRetainedExtents unless accessKey is revoked. The log entry checks that.
func (s *Set) ReleaseRetainedExtentsForKey(ctx context.Context, accessKey string) error {
	if !s.HasAccessKey(accessKey) {
		return catalog.ErrAccessKeyRevoked
	}
	if s.GetRetainedExtents().IsEmpty() {
		return s.ReleaseRetainedExtents(ctx)
	}
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpReleaseRetainedExtentsForKey, accessKey)
	return err
}

func serveOpenExtent(ctx context.Context, s *Set, payload []byte) ([]byte, error) {
	if err := s.checkExtentIDs(ctx); err != nil {
		return nil, err
	}
	return s.propose(ctx, catalog.OpOpenExtent, payload)
}

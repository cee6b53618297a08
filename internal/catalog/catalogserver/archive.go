package catalogserver

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/reserve"
)

// archivePollTimeout bounds a remote wait for the archive, which its client repeats.
const archivePollTimeout = time.Second

// expediteDuration is how long ExpediteArchive has an effect.
const expediteDuration = time.Second

// ArchivePoint is the state that a restore from the hard disks would reach at least.
type ArchivePoint struct {
	Position uint64
	Summary  clustermap.ArchiveSummary
}

// archiveState connects package archive, which publishes points while the replica leads, with those who wait for them.
type archiveState struct {
	mark atomic.Pointer[clustermap.CommitMark] // the end of the archive, as a leader has last announced it

	mutex            sync.Mutex
	point            ArchivePoint
	demandedPosition uint64
	expediteTime     time.Time     // of the last ExpediteArchive
	changed          chan struct{} // closed when one of them changes; nil while nothing waits
}

func (a *archiveState) update(change func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if change(); a.changed != nil {
		close(a.changed)
		a.changed = nil
	}
}

// getChannel returns nil if isDone, and otherwise a channel that the next update closes.
func (a *archiveState) getChannel(isDone func() bool) <-chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if isDone() {
		return nil
	} else if a.changed == nil {
		a.changed = make(chan struct{})
	}
	return a.changed
}

// StartArchive logs that the set has an archive, unless it has one. The replica must be the leader.
func (s *Set) StartArchive(ctx context.Context) (err error) {
	if !s.HasArchive() {
		_, err = s.propose(ctx, catalog.OpStartArchive, nil)
	}
	return err
}

// SuspendArchive ends the waits of WaitUntilArchived, and not those for receipts. The replica must be the leader.
func (s *Set) SuspendArchive(ctx context.Context) error {
	_, err := s.propose(ctx, catalog.OpSuspendArchive, nil)
	return err
}

// lineageProperty has the last argument of BeginArchiveLineage.
const lineageProperty = "archive/v1/lineage"

// BeginArchiveLineage must return before any block of lineage is written, so that every later leader knows of it.
// The replica must be the leader. It needs no write quorum, because a set with few voters needs its archive most.
func (s *Set) BeginArchiveLineage(ctx context.Context, lineage uint64) error {
	property := catalog.Property{Name: lineageProperty, Value: strconv.AppendUint(nil, lineage, 10)}
	_, err := catalog.ExchangeJSON[struct{}](property, func(payload []byte) ([]byte, error) {
		entry, err := s.store.EncodeCommand(catalog.OpSetProperty, payload)
		if err != nil {
			return nil, err
		}
		return statemachine.UnpackResult(s.group.Propose(ctx, entry))
	})
	return err
}

// GetArchiveLineage returns the lineage of the last applied BeginArchiveLineage, or zero.
func (s *Set) GetArchiveLineage() (uint64, error) {
	properties, err := s.ListProperties(lineageProperty)
	if err != nil || len(properties) == 0 {
		return 0, err
	}
	lineage, _ := strconv.ParseUint(string(properties[0].Value), 10, 64) // After damage, only the drives and the clock order the lineages.
	return lineage, nil
}

// GetDatabaseBytes returns the size of the replica's tables.
func (s *Set) GetDatabaseBytes() int64 { return s.store.GetStatistics().TableBytes }

// HasSpaceForSnapshot reports whether the tables that a snapshot pins leave the replica's reserve to its flushes and compactions.
func (s *Set) HasSpaceForSnapshot() bool {
	space := s.GetLocalSpace()
	return space.Level < reserve.LevelFull && s.store.GetPinnedBytes() <= space.AvailableBytes
}

// ReadArchiveTarget returns the state that holds everything committed before the call, and its position in the log.
func (s *Set) ReadArchiveTarget(ctx context.Context) (point ArchivePoint, mark clustermap.CommitMark, err error) {
	if err := s.checkExtentIDs(ctx); err != nil { // for an override that has arrived during the term
		return point, mark, err
	}
	generation := s.group.GetStatus().Generation
	if err := s.group.ReadBarrier(ctx); err != nil {
		return point, mark, err
	}
	progress, err := s.store.ReadProgress()
	if s.group.GetStatus().Generation != generation {
		return point, mark, replica.ErrNotLeader
	}
	point.Position, point.Summary.SettingsRevision = progress.Position, progress.SettingsRevision
	return point, clustermap.CommitMark{Generation: generation, Index: progress.Index}, err
}

// PublishArchive releases those who wait for point. The zero value follows the end of a term.
func (s *Set) PublishArchive(point ArchivePoint) {
	s.archive.update(func() { s.archive.point = point })
}

// GetArchivePoint returns the last argument of PublishArchive.
func (s *Set) GetArchivePoint() ArchivePoint {
	s.archive.mutex.Lock()
	defer s.archive.mutex.Unlock()
	return s.archive.point
}

// WaitForArchiveDemand returns when something waits for a state that is not archived, or the log has filled a segment, and at the latest after timeout.
func (s *Set) WaitForArchiveDemand(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		changed := s.archive.getChannel(func() bool { return s.archive.demandedPosition > s.archive.point.Position })
		if changed == nil {
			return
		}
		select {
		case <-changed:
		case <-s.group.SegmentStarted(): // The voters then keep no more log than they would without an archive.
			return
		case <-ctx.Done():
		}
	}
}

// ExpediteArchive ends the waits of WaitForExpeditedDemand for expediteDuration.
func (s *Set) ExpediteArchive() { s.archive.update(func() { s.archive.expediteTime = time.Now() }) }

func serveExpediteArchive(_ context.Context, s *Set, _ struct{}) (struct{}, error) {
	s.ExpediteArchive()
	return struct{}{}, nil
}

// WaitForExpeditedDemand reports whether, within timeout, something has waited for the archive while that was expedited.
func (s *Set) WaitForExpeditedDemand(ctx context.Context, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil {
		changed := s.archive.getChannel(func() bool {
			return s.archive.demandedPosition > s.archive.point.Position && time.Since(s.archive.expediteTime) < expediteDuration
		})
		if changed == nil {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return false
}

// SetArchivedMark lets the replica truncate its log up to mark.
func (s *Set) SetArchivedMark(mark clustermap.CommitMark) { s.archive.mark.Store(&mark) }

// getRetainedIndex implements replica.GroupConfig.GetRetainedIndex.
func (s *Set) getRetainedIndex(generation uint64) uint64 {
	if !s.HasArchive() {
		return math.MaxUint64
	} else if mark := s.archive.mark.Load(); mark != nil && mark.Generation == generation {
		return mark.Index
	}
	return 0
}

// WaitUntilArchived returns once a restore would keep everything that the replica has applied, at once in a set whose
// archive is absent or suspended. It must precede whatever destroys data outside the catalog. The replica must be the leader.
func (s *Set) WaitUntilArchived(ctx context.Context) error {
	if !s.HasArchive() {
		return nil
	}
	progress, err := s.store.ReadProgress()
	if err != nil {
		return err
	}
	return s.WaitUntilPositionArchived(ctx, progress.Position)
}

// WaitUntilPositionArchived is WaitUntilArchived for the entries up to position.
func (s *Set) WaitUntilPositionArchived(ctx context.Context, position uint64) error {
	if !s.HasArchive() {
		return nil
	}
	return s.waitForArchivedPosition(ctx, position, s.IsArchiveSuspended)
}

func (s *Set) waitForArchivedPosition(ctx context.Context, position uint64, isWaived func() bool) error {
	s.archive.update(func() { s.archive.demandedPosition = max(s.archive.demandedPosition, position) })
	for {
		roleChanged := s.group.Changed()
		changed := s.archive.getChannel(func() bool { return s.archive.point.Position >= position || isWaived() })
		if changed == nil {
			return nil
		} else if !s.group.IsLeader() {
			return replica.ErrNotLeader
		}
		select {
		case <-changed:
		case <-roleChanged:
		case <-ctx.Done():
			return fmt.Errorf("wait for the archive of set %d: %w", s.ID(), ctx.Err())
		}
	}
}

// serveWaitUntilArchived waits despite a suspension, because a restore would lose the versions that a source has removed.
func serveWaitUntilArchived(ctx context.Context, s *Set, positions []uint64) (isArchived bool, err error) {
	return s.pollArchive(ctx, positions, func() bool { return false })
}

// serveWaitUntilDeletesArchived lets deletes free the space of a source as they free that of this set.
func serveWaitUntilDeletesArchived(ctx context.Context, s *Set, positions []uint64) (isArchived bool, err error) {
	return s.pollArchive(ctx, positions, s.IsArchiveSuspended)
}

// pollArchive refuses the receipts of a state that the set has lost. A restore skips their positions.
func (s *Set) pollArchive(ctx context.Context, positions []uint64, isWaived func() bool) (isArchived bool, err error) {
	if !s.HasArchive() && !s.IsArchiveSuspended() || len(positions) == 0 {
		return true, nil
	}
	if err := s.checkOverrideLogged(); err != nil {
		return false, err
	}
	progress, err := s.store.ReadProgress()
	if err != nil {
		return false, err
	}
	for _, position := range positions {
		if position > progress.Position || s.store.GetPositionSkips().IsSkipped(position) {
			return false, fmt.Errorf("%w: set %d has lost the log entries up to position %d", catalog.ErrReceiptLost, s.ID(), position)
		}
	}
	pollContext, cancel := context.WithTimeout(ctx, archivePollTimeout)
	defer cancel()
	if err = s.waitForArchivedPosition(pollContext, slices.Max(positions), isWaived); pollContext.Err() != nil {
		return false, ctx.Err()
	}
	return err == nil, err
}

// summarizeArchive returns nil for a set without an archive.
func (s *Set) summarizeArchive() *clustermap.ArchiveSummary {
	if !s.HasArchive() && !s.IsArchiveSuspended() {
		return nil
	}
	return new(s.GetArchivePoint().Summary)
}

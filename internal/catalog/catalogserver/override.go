package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/wait"
)

// The marker is a file in SetConfig.Directory. It is empty, or has one byte if an operator has chosen this replica.
const (
	overrideMarkerName    = "override"
	overrideMarkerVersion = 1
)

// An override skips more positions than it can have lost. The random part separates two overrides from one log.
const (
	minSkippedPositions   = 1 << 34
	skippedPositionsRange = 1 << 36
)

// overrideMarker remembers an override, across restarts, until the log has the entry that keeps the lost extents.
type overrideMarker struct {
	filesystem drive.FS
	name       string
	mutex      sync.Mutex // held while the file or a count changes
	// An override is pending while the counts differ.
	acceptedCount, loggedCount atomic.Uint64
	// isChosen means that the other replicas may refer to bodies which this one takes for garbage.
	isChosen atomic.Bool
}

// loadOverrideMarker takes an unreadable marker for a pending override, and a choice.
func loadOverrideMarker(config SetConfig) *overrideMarker {
	m := &overrideMarker{filesystem: config.FS, name: path.Join(config.Directory, overrideMarkerName)}
	if content, err := drive.ReadFile(m.filesystem, m.name, overrideMarkerVersion); !errors.Is(err, fs.ErrNotExist) {
		m.isChosen.Store(err != nil || len(content) > 0)
		m.acceptedCount.Store(1)
	}
	return m
}

func (m *overrideMarker) isPending() bool { return m.loggedCount.Load() < m.acceptedCount.Load() }

func (m *overrideMarker) recordOverride(isChosen bool) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var content []byte
	if m.isChosen.Store(isChosen || m.isChosen.Load() && m.isPending()); m.isChosen.Load() {
		content = []byte{1}
	}
	m.acceptedCount.Add(1)
	return drive.WriteFile(m.filesystem, m.name, overrideMarkerVersion, content)
}

// markLogged ends the first count overrides.
func (m *overrideMarker) markLogged(count uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.loggedCount.Store(max(count, m.loggedCount.Load())); !m.isPending() {
		// A marker that stays only keeps further extents.
		_ = errors.Join(m.filesystem.Remove(m.name), m.filesystem.SyncDirectory(path.Dir(m.name)))
	}
}

// logOverride commits the entry for a pending override. It waits for no drive, so that
// it precedes the promotion of a replica that knows nothing of the override.
func (s *Set) logOverride(ctx context.Context) error {
	count := s.override.acceptedCount.Load()
	if !s.override.isPending() {
		return nil
	}
	s.logger.Warn("keeping the extents that the catalog may have lost in an override")
	if err := s.skipLostPositions(ctx); err != nil {
		return err
	}
	command := catalog.KeepExtentsCommand{IsOverride: true, KeepsAllBodies: s.override.isChosen.Load()}
	// The override's generation has started before the skip. Without one, the set has recovered by itself.
	if s.wasOverridden() && s.store.GetFormatVersion() >= clustermap.FormatVersion6 {
		command.HasLostEntries, command.Generation = true, s.group.GetStatus().Generation
	}
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpKeepExtents, command)
	if err == nil {
		s.override.markLogged(count)
	}
	return err
}

// skipLostPositions keeps the set from assigning the version IDs of lost entries again.
func (s *Set) skipLostPositions(ctx context.Context) error {
	return s.skipPositions(ctx, minSkippedPositions+rand.Uint64N(skippedPositionsRange))
}

// skipPositions does nothing before format version 4.
func (s *Set) skipPositions(ctx context.Context, count uint64) error {
	if err := s.raiseFormatVersion(ctx); err != nil || s.store.GetFormatVersion() < clustermap.FormatVersion4 {
		return err
	}
	_, err := proposeJSON[struct{}](ctx, s, catalog.OpSkipPositions, catalog.SkipPositionsCommand{Count: count})
	return err
}

// checkOverrideLogged refuses a key operation that could precede the entries of logOverride.
func (s *Set) checkOverrideLogged() error {
	switch {
	case !s.override.isPending():
		return nil
	case !s.group.IsLeader():
		return replica.ErrNotLeader
	}
	return fmt.Errorf("%w: set %d has not logged its override yet", catalog.ErrUnavailable, s.ID())
}

// serveHasLostEntries reads the marker first, because it ends only after the kept extents are applied.
func serveHasLostEntries(_ context.Context, s *Set, _ struct{}) (bool, error) {
	return s.override.isPending() || len(s.GetRetainedExtents().Unknown) > 0, nil
}

// watchOverride ends an override that another replica has logged, so that this one does not repeat it as a
// later leader. The proof is that the next extent ID rises after a read barrier: a leader logs its override first.
func (s *Set) watchOverride() {
	var observedCount uint64
	var observedID record.ExtentID
	for wait.Sleep(s.ctx, maintenanceInterval) == nil {
		count := s.override.acceptedCount.Load()
		if !s.override.isPending() || s.group.GetLeader() == 0 {
			continue
		}
		ctx, cancel := context.WithTimeout(s.ctx, maintenanceInterval)
		barrierErr := s.group.ReadBarrier(ctx)
		cancel()
		switch totals, err := s.GetExtentTotals(); {
		case barrierErr != nil || err != nil:
		case count != observedCount:
			observedCount, observedID = count, totals.NextID
		case totals.NextID > observedID:
			s.override.markLogged(count)
		}
	}
}

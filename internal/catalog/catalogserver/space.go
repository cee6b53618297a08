package catalogserver

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// spaceInterval is the time between two measurements. A write that uses the reserve causes one at once,
	// and so do writes that take a share of the spare bytes.
	spaceInterval = time.Second
	// A nearly full replica compacts its database each time that it has lost 1/reclaimDivisor of its
	// records. That bounds the bytes written at reclaimDivisor times those freed.
	reclaimDivisor = 32
	// A set in which more than 1/tombstoneDivisor of the records are tombstones has purgeTimeout to measure the space
	// that their purge frees.
	tombstoneDivisor = 8
	purgeTimeout     = 5 * time.Second
	// The log takes at most 1/logDivisor of a small filesystem.
	logDivisor = 32
	// maxBacklogWait bounds the delay of one write, so that a stalled voter causes no timeout.
	maxBacklogWait      = 500 * time.Millisecond
	backlogPollInterval = 50 * time.Millisecond
)

// openReserve returns the replica's reserve, and changes config so that all writes may use it.
func openReserve(config *SetConfig) (*reserve.Reserve, error) {
	held, err := reserve.Open(config.FS, GetReserveDirectory(config.Directory))
	if err != nil {
		return nil, err
	}
	usage, err := config.FS.GetUsage()
	config.FS = held.GetFS()
	config.LogBytes = min(cmp.Or(config.LogBytes, replica.DefaultLogBytes), usage.TotalBytes/logDivisor)
	return held, err
}

// GetLocalSpace returns the space of this replica's filesystem.
func (s *Set) GetLocalSpace() reserve.Space { return s.reserve.GetSpace() }

// checkSpace returns catalog.ErrFull if the voters' space is at refusalLevel or worse.
func (s *Set) checkSpace(refusalLevel reserve.Level) error {
	if s.group.GetVoterSpace().Level >= refusalLevel {
		return fmt.Errorf("%w: %w in set %d", catalog.ErrFull, catalog.ErrFilesystemFull, s.ID())
	}
	return nil
}

// checkSpace returns catalog.ErrFull if the set has no space for a write. After a dry run, it goes by what that has written.
func (q *keyRequest) checkSpace() error {
	if q.set.group.GetVoterSpace().Level < reserve.LevelFull {
		return nil
	}
	return q.set.softenRefusal(q.set.checkSpace(q.set.store.GetRefusalLevel(&q.KeyOperation)))
}

// softenRefusal takes nil or a write's catalog.ErrFull, and returns an error that clients retry if a purge is freeing space.
// That includes the refusal of a body, because staging shares the catalog's filesystem and stops before it.
func (s *Set) softenRefusal(err error) error {
	if err != nil && s.isFreeingTombstones() {
		return fmt.Errorf("%w: set %d is freeing the space of deleted versions", catalog.ErrOverloaded, s.ID())
	}
	return err
}

// isFreeingTombstones reports whether the set's slots have no sources, and it has or has just had many tombstones, as at the end of a move.
func (s *Set) isFreeingTombstones() bool {
	lastTime := s.manyTombstonesTime.Load()
	return lastTime != nil && time.Since(*lastTime) < purgeTimeout &&
		!slices.ContainsFunc(s.GetSlotStates(), func(state catalog.SlotState) bool {
			return state.Status == catalog.SlotSealed || len(state.Sources) > 0
		})
}

// admitCommand refuses or delays a command whose entries can add up to the voters' last space.
func (s *Set) admitCommand(op catalog.Opcode) error {
	use := statemachine.GetSpaceUse(op)
	if use != statemachine.SpaceUseBounded && s.group.GetVoterSpace().HasBacklog {
		s.waitForCompaction()
	}
	if use == statemachine.SpaceUseGrows {
		return s.checkSpace(reserve.LevelDepleted)
	}
	return nil
}

// checkImportSpace returns catalog.ErrFull if the set has no space for the import in request, which it decodes only when it is full.
func (s *Set) checkImportSpace(request []byte) error {
	if s.group.GetVoterSpace().Level < reserve.LevelFull {
		return nil
	}
	level, err := s.store.GetImportRefusalLevel(request, s.fullRecordCount.Load())
	return cmp.Or(err, s.checkSpace(level))
}

// mustWaitForCompaction reports whether the request is a write that the set admits while a voter's
// compactions are behind. Even a delete takes space until it is compacted, and a voter that has none left stops.
func (q *keyRequest) mustWaitForCompaction() bool {
	space := q.set.group.GetVoterSpace()
	return space.HasBacklog && q.kind == statemachine.KindKeyWrite &&
		space.Level < q.set.store.GetRefusalLevel(&q.KeyOperation)
}

// waitForCompaction waits until no voter has a backlog, for at most maxBacklogWait.
func (s *Set) waitForCompaction() {
	for range maxBacklogWait / backlogPollInterval {
		if wait.Sleep(s.ctx, backlogPollInterval) != nil || !s.group.GetVoterSpace().HasBacklog {
			return
		}
	}
}

// superviseSpace keeps the reserve filled and its level current.
func (s *Set) superviseSpace() {
	ticker := time.NewTicker(spaceInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-s.reserve.Released():
		case <-s.store.SpaceOutdated():
		case <-s.ctx.Done():
			return
		}
		if err := s.reserve.Refill(s.store.GetSpaceDemand()); drive.IsDeviceError(err) {
			s.store.Fail(fmt.Errorf("refill the reserve of set %d: %w", s.ID(), err))
		} else if err != nil {
			s.logger.Warn("cannot refill the catalog's reserve", "error", err)
		}
		s.liveBytes.Store(s.store.EstimateLiveBytes())
		recordCount, level := s.CountRecords(catalog.GetAllSlots()), s.GetLocalSpace().Level
		if s.group.IsLeader() {
			level = max(level, s.group.GetVoterSpace().Level)
		}
		if level < reserve.LevelFull {
			s.fullRecordCount.Store(recordCount)
		}
		if level > reserve.LevelNormal && s.CountTombstones(catalog.GetAllSlots()) > recordCount/tombstoneDivisor {
			s.manyTombstonesTime.Store(new(time.Now()))
		}
	}
}

// reclaimSpace compacts a nearly full replica after deletes. Pebble by itself would wait for more writes.
func (s *Set) reclaimSpace() {
	var peakCount int64     // of the records since the last compaction
	var lastPosition uint64 // of the last compaction
	for wait.Sleep(s.ctx, spaceInterval) == nil {
		level := s.GetLocalSpace().Level
		if level == reserve.LevelNormal {
			continue
		}
		recordCount, position := s.CountRecords(catalog.GetAllSlots()), s.store.GetPosition()
		peakCount = max(peakCount, recordCount)
		hasShrunk := peakCount-recordCount > peakCount/reclaimDivisor
		// Overwrites, and deletes from before the space ran low, leave garbage too.
		mayHoldGarbage := level >= reserve.LevelFull && position-lastPosition > uint64(recordCount/reclaimDivisor)
		if !hasShrunk && !mayHoldGarbage || s.store.HasOpenSnapshot() {
			continue
		}
		peakCount, lastPosition = recordCount, position
		if err := s.store.ReclaimSpace(s.ctx); err != nil && s.ctx.Err() == nil {
			s.logger.Warn("cannot compact the nearly full catalog yet", "error", err)
		}
	}
}

package statemachine

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// reserveBaseBytes holds the log and the flushes of a replica that only deletes.
	reserveBaseBytes = 16 << 20
	// reserveInodeCount holds the tables of level 0, of which a flush writes up to ten, and the output of
	// their compaction.
	reserveInodeCount = 128
	// reserveFlushBytes holds the compressed tables of two full memtables.
	reserveFlushBytes = 32 << 20

	// baseLevelBytes wrote the fewest bytes per record: see journal/serving-speed.md.
	baseLevelBytes = 256 << 20

	// A compaction that lacks space is retried after a growing pause, because each attempt writes until it fails.
	minCompactionPause = 2 * time.Second
	maxCompactionPause = 5 * time.Minute
)

// fitToFilesystem shrinks the levels on a small filesystem, so that a compaction fits into its reserve.
func fitToFilesystem(options *pebble.Options, totalBytes int64) {
	options.LBaseMaxBytes = max(1<<20, min(options.LBaseMaxBytes, totalBytes/16))
	options.TargetFileSizes[0] = max(64<<10, min(options.TargetFileSizes[0], totalBytes/256))
}

// GetPinnedBytes returns the size of the replaced tables that open iterators keep from being deleted.
func (s *Store) GetPinnedBytes() int64 { return int64(s.db.Metrics().Table.ZombieSize) }

// EstimateLiveBytes returns about what the tables would have after a compaction.
func (s *Store) EstimateLiveBytes() int64 {
	metrics := s.db.Metrics()
	garbage := metrics.Table.Garbage
	return max(0, metrics.Total().TablesSize-int64(garbage.PointDeletionsBytesEstimate+garbage.RangeDeletionsBytesEstimate))
}

// HasOpenSnapshot reports whether a compaction would add its output to the tables in use, and free none.
func (s *Store) HasOpenSnapshot() bool { return s.openSnapshotCount.Load() > 0 }

// GetSpaceDemand returns what the store needs from a reserve to apply deletes, to reclaim their space, and to restore a snapshot.
func (s *Store) GetSpaceDemand() reserve.Demand {
	metrics := s.db.Metrics()
	tableBytes := metrics.Total().TablesSize
	return reserve.Demand{
		BaseBytes:      reserveBaseBytes,
		InodeCount:     reserveInodeCount,
		FlushBytes:     min(tableBytes+int64(metrics.MemTable.Size), reserveFlushBytes),
		CopyBytes:      tableBytes,
		TransientBytes: metrics.Compact.InProgressBytes + int64(metrics.Table.ObsoleteSize+metrics.Table.ZombieSize),
		PinnedBytes:    int64(metrics.Table.ZombieSize),
		BacklogBytes:   s.computeBacklogBytes(metrics),
	}
}

// computeBacklogBytes returns the size of level 0, plus the excess of the base level. It returns
// zero while nothing compacts them, because a delay of writes would then gain nothing.
func (s *Store) computeBacklogBytes(metrics *pebble.Metrics) int64 {
	if !s.isReclaiming.Load() && (metrics.Compact.NumInProgress == 0 || s.compactions.isPaused()) {
		return 0
	}
	backlogBytes := metrics.Levels[0].TablesSize
	for level := 1; level < len(metrics.Levels)-1; level++ {
		if levelBytes := metrics.Levels[level].TablesSize; levelBytes > 0 {
			return backlogBytes + max(0, levelBytes-s.options.LBaseMaxBytes)
		}
	}
	return backlogBytes
}

// splitKeySpace returns ascending keys between which the last level holds about rangeBytes. A manual
// compaction rewrites its whole range at once, and frees its input only when the output is complete.
func (s *Store) splitKeySpace(rangeBytes int64) ([][]byte, error) {
	levels, err := s.db.SSTables()
	if err != nil {
		return nil, err
	}
	bounds := [][]byte{{0}}
	var byteCount int64
	for _, table := range levels[len(levels)-1] {
		if byteCount >= rangeBytes {
			bounds, byteCount = append(bounds, table.Smallest.UserKey), 0
		}
		byteCount += int64(table.Size)
	}
	return append(bounds, []byte{0xff}), nil
}

// ReclaimSpace flushes the memtables and compacts the database, one key range at a time, so that
// deleted records stop taking space. It goes on past a range that lacks the space for its output,
// because each other range may free some.
func (s *Store) ReclaimSpace(ctx context.Context) (err error) {
	s.isReclaiming.Store(true)
	defer s.isReclaiming.Store(false)
	if _, err := s.flushMemTables(); err != nil {
		return err
	}
	bounds, err := s.splitKeySpace(s.options.LBaseMaxBytes / 2)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.health, cancel)() // a failed store starts no compaction
	var lastErr error
	for index := 1; index < len(bounds) && ctx.Err() == nil; index++ {
		s.compactions.resume()
		rangeErr := s.db.Compact(ctx, bounds[index-1], bounds[index], false)
		if lastErr != nil && rangeErr != nil {
			return rangeErr // level 0 spans all ranges, so a second failure probably repeats the first
		}
		lastErr, err = rangeErr, cmp.Or(err, rangeErr)
	}
	return cmp.Or(err, ctx.Err())
}

// compactionFile lets Pebble see a lack of space. It then deletes the output, and the store goes on.
type compactionFile struct{ failStopFile }

// changeDisk is Store.changeDisk, except that it returns a lack of space.
func (f compactionFile) changeDisk(change func() error) (err error) {
	_ = f.store.changeDisk(func() error {
		changeErr := change()
		if f.store.compactions.pauseIfNoSpace(changeErr) {
			err, changeErr = changeErr, nil
		}
		return changeErr
	})
	return err
}

func (f compactionFile) Write(data []byte) (int, error) {
	err := f.changeDisk(func() error {
		_, err := f.File.Write(data)
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f compactionFile) Sync() error { return f.changeDisk(f.File.Sync) }

func (f compactionFile) SyncData() error { return f.changeDisk(f.File.SyncData) }

func (f compactionFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.changeDisk(func() (err error) {
		isFullSync, err = f.File.SyncTo(length)
		return err
	})
	return isFullSync, err
}

// compactionPause delays compactions after one has lacked space, which Pebble would retry in a busy loop.
type compactionPause struct {
	closed chan struct{} // closed before the database is

	mutex   sync.Mutex
	backoff wait.Backoff
	endTime time.Time
	resumed chan struct{}
}

func newCompactionPause() compactionPause {
	return compactionPause{
		closed: make(chan struct{}), resumed: make(chan struct{}),
		backoff: wait.Backoff{Min: minCompactionPause, Max: maxCompactionPause},
	}
}

// pauseIfNoSpace starts a pause and returns true if err is a lack of space.
func (p *compactionPause) pauseIfNoSpace(err error) bool {
	if !reserve.IsNoSpace(err) {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.endTime = time.Now().Add(p.backoff.NextDelay())
	return true
}

func (p *compactionPause) isPaused() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Now().Before(p.endTime)
}

func (p *compactionPause) resume() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	close(p.resumed)
	p.resumed, p.endTime = make(chan struct{}), time.Time{}
	p.backoff.Reset()
}

// waitUntilResumed returns an error if the store is closed during a pause.
func (p *compactionPause) waitUntilResumed() error {
	p.mutex.Lock()
	delay, resumed := time.Until(p.endTime), p.resumed
	p.mutex.Unlock()
	if delay <= 0 {
		return nil
	}
	select {
	case <-time.After(delay):
	case <-resumed:
	case <-p.closed:
		return pebble.ErrCancelledCompaction
	}
	return nil
}

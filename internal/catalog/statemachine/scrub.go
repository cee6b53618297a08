package statemachine

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/poolstore/poolstore/internal/wait"
)

// ScrubPauseFactor makes a scrub read for a tenth of the time.
const ScrubPauseFactor = 9

func applyStartScrub(a *applyContext, _ struct{}) ([]byte, error) {
	select {
	case a.store.scrubRequests <- struct{}{}:
	default:
	}
	return nil, nil
}

// VerifyTables checks the block checksums of every table, at the scrub's pace.
func (s *Store) VerifyTables(ctx context.Context) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		start := time.Now()
		name := s.options.FS.PathJoin(s.directory, table.BackingSSTNum.String()+".sst")
		if err := s.verifyTable(ctx, name); err != nil {
			// A compaction may have read and replaced the table. It is then removed, and may be truncated while it is open.
			if _, statErr := s.options.FS.Stat(name); !errors.Is(statErr, fs.ErrNotExist) {
				return classifyOpenError(err)
			}
		}
		if err := wait.Sleep(ctx, ScrubPauseFactor*time.Since(start)); err != nil {
			return err
		}
	}
	return nil
}

// verifyTable reads a table past the block cache.
func (s *Store) verifyTable(ctx context.Context, name string) error {
	file, err := s.options.FS.Open(name)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(ctx, readable, s.options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}

// ScrubRequested returns the channel that receives a value after a scrub command is applied.
func (s *Store) ScrubRequested() <-chan struct{} { return s.scrubRequests }

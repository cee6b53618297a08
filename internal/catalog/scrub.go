package catalog

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// scrubPauseFactor makes a scrub read for a tenth of the time.
	scrubPauseFactor  = 9
	scrubChunkRecords = 16 << 10
	// standbyScrubInterval applies to the few files of a replica that is not a voter. It gets no
	// scrub requests, and must not fail when it has just taken the place of a lost voter.
	standbyScrubInterval = 30 * time.Second
)

// StartScrub makes every replica verify its log, database files and records in the
// background. A replica that finds damage stops, and its node copies a new one.
// Followers read few of their blocks otherwise, so damage could accumulate unseen.
func (s *Set) StartScrub(ctx context.Context) error {
	_, err := s.propose(ctx, opStartScrub, nil)
	return err
}

func applyStartScrub(a *applyContext, _ []byte) ([]byte, error) {
	select {
	case a.store.scrubRequests <- struct{}{}:
	default:
	}
	return nil, nil
}

// superviseStore runs the requested scrubs, and stops the replica when the store fails.
func (s *Set) superviseStore() {
	for {
		var err error
		select {
		case <-s.store.scrubRequests:
			err = s.scrub()
		case <-time.After(standbyScrubInterval):
			if role := s.group.GetStatus().Role; role != replica.RoleLeader && role != replica.RoleFollower {
				err = s.scrubStartupFiles()
			}
		case <-s.store.health.Done():
			s.group.Fail(context.Cause(s.store.health))
			return
		case <-s.ctx.Done():
			return
		}
		if err != nil && s.ctx.Err() == nil {
			s.store.fail(fmt.Errorf("scrub the catalog of set %d: %w", s.ID(), err))
		}
	}
}

// scrubStartupFiles checks the files that only a restart reads.
func (s *Set) scrubStartupFiles() error {
	return errors.Join(s.store.verifyMetadataFiles(), s.group.ScrubLog(s.ctx))
}

// scrub checks the files' checksums, and then reads every record, which checks its digests.
func (s *Set) scrub() error {
	if err := s.scrubStartupFiles(); err != nil {
		return err
	}
	if err := s.store.verifyTables(s.ctx); err != nil {
		return err
	}
	for after := record.Key(nil); ; {
		start, recordCount := time.Now(), 0
		err := s.ScanRecords(getAllSlots(), after, func(key record.Key, _ record.Value) bool {
			if recordCount++; recordCount == scrubChunkRecords {
				after = slices.Clone(key)
			}
			return recordCount < scrubChunkRecords
		})
		if err != nil || recordCount < scrubChunkRecords {
			return err
		}
		if err := wait.Sleep(s.ctx, scrubPauseFactor*time.Since(start)); err != nil {
			return err
		}
	}
}

func (s *store) verifyTables(ctx context.Context) error {
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	for _, table := range slices.Concat(levels...) {
		start := time.Now()
		if err := s.verifyTable(ctx, s.options.FS.PathJoin(s.directory, table.BackingSSTNum.String()+".sst")); err != nil {
			return classifyOpenError(err)
		}
		if err := wait.Sleep(ctx, scrubPauseFactor*time.Since(start)); err != nil {
			return err
		}
	}
	return nil
}

// verifyTable reads a table past the block cache.
func (s *store) verifyTable(ctx context.Context, name string) error {
	file, err := s.options.FS.Open(name)
	if errors.Is(err, fs.ErrNotExist) { // a compaction has read and replaced it
		return nil
	} else if err != nil {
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

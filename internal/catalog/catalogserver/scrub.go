package catalogserver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// scrubChunkRecords take about 10 ms, so a view pins no table for long.
	scrubChunkRecords = 16 << 10
	// standbyScrubInterval applies to the few files of a replica that is not a voter. It gets no
	// scrub requests, and must not fail when it has just taken the place of a lost voter.
	standbyScrubInterval = 30 * time.Second
)

// StartScrub makes every replica verify its log, database files and records in the
// background. A replica that finds damage stops, and its node copies a new one.
// Followers read few of their blocks otherwise, so damage could accumulate unseen.
func (s *Set) StartScrub(ctx context.Context) error {
	_, err := s.propose(ctx, catalog.OpStartScrub, nil)
	return err
}

// superviseStore runs the requested scrubs, and stops the replica when the store fails.
func (s *Set) superviseStore() {
	for {
		var err error
		select {
		case <-s.store.ScrubRequested():
			err = s.scrub()
		case <-time.After(standbyScrubInterval):
			if role := s.group.GetStatus().Role; role != replica.RoleLeader && role != replica.RoleFollower {
				err = s.scrubStartupFiles()
			}
		case <-s.store.Failed():
			s.group.Fail(s.store.Err())
			return
		case <-s.ctx.Done():
			return
		}
		if err != nil && s.ctx.Err() == nil {
			s.store.Fail(fmt.Errorf("scrub the catalog of set %d: %w", s.ID(), err))
		}
	}
}

// scrubStartupFiles checks the files that only a restart reads.
func (s *Set) scrubStartupFiles() error {
	return errors.Join(s.store.VerifyMetadataFiles(), s.group.ScrubLog(s.ctx))
}

// scrub checks the files' checksums, and then reads every record, which checks its digests.
func (s *Set) scrub() error {
	if err := s.scrubStartupFiles(); err != nil {
		return err
	}
	if err := s.store.VerifyTables(s.ctx); err != nil {
		return err
	}
	for after := record.Key(nil); ; {
		start, recordCount := time.Now(), 0
		err := s.ScanRecords(catalog.GetAllSlots(), after, func(key record.Key, _ record.Value) bool {
			recordCount++
			if recordCount == scrubChunkRecords {
				after = slices.Clone(key)
			}
			return recordCount < scrubChunkRecords
		})
		if err != nil || recordCount < scrubChunkRecords {
			return err
		}
		if err := wait.Sleep(s.ctx, statemachine.ScrubPauseFactor*time.Since(start)); err != nil {
			return err
		}
	}
}

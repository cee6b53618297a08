package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// Scrub finds out whether a restart would replay less than a running log has in memory.
type Scrub struct{ replayed Log }

// StartScrub covers the segments that the log has now.
func (l *Log) StartScrub() *Scrub {
	return &Scrub{Log{directory: l.directory, segments: slices.Clone(l.segments)}}
}

// Replay may run on any goroutine.
func (s *Scrub) Replay() error {
	for _, segment := range s.replayed.segments {
		// A segment that is released meanwhile raises the base in memory as well.
		if err := s.replayed.replaySegment(segment); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("scrub %s: %w", s.replayed.directory.getPath(segment), err)
		}
	}
	return nil
}

// FinishScrub follows Replay, and returns an error if the files are damaged. The entry at last,
// and savedID unless it is zero, must have been durable before StartScrub.
func (l *Log) FinishScrub(scrub *Scrub, last recovery.Position, savedID uint64) error {
	replayed := &scrub.replayed
	hasEntries := l.Contains(last) && last.Index > l.base.Index
	hasID := savedID == l.State.ID && slices.Equal(replayed.segments, l.segments)
	if hasID && replayed.State.ID != savedID || hasEntries && (!replayed.Contains(last) || replayed.base.Index > l.base.Index) {
		return fmt.Errorf("the Raft log is damaged: its files hold indexes %d to %d, but it ends at %d",
			replayed.base.Index+1, replayed.GetLast().Index, last.Index)
	}
	return nil
}

package replica

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// ScrubLog replays the log's files, and stops the replica if a restart would find less than it
// has in memory. It then recovers alone, instead of together with others after a power loss.
// ScrubLog returns an error only if ctx ends or the replica stops.
func (g *Group) ScrubLog(ctx context.Context) error {
	var last position
	var savedID uint64
	replayed, err := queryLoop(ctx, g, func(l *raftLoop, reply func(*logStorage)) {
		last = l.storage.getLast()
		if l.recovery.isIdentitySaved {
			savedID = l.state.id
		}
		l.runWhenDurable(func() {
			reply(&logStorage{directory: l.storage.directory, segments: slices.Clone(l.storage.segments)})
		})
	})
	if err != nil {
		return err
	}
	for _, segment := range replayed.segments {
		// A segment that is released meanwhile raises the base in memory as well.
		if err := replayed.replaySegment(segment); err != nil && !errors.Is(err, fs.ErrNotExist) {
			g.Fail(fmt.Errorf("scrub %s: %w", replayed.directory.getPath(segment), err))
			return g.Err()
		}
	}
	isDamaged, err := queryLoop(ctx, g, func(l *raftLoop, reply func(bool)) {
		hasEntries := l.storage.contains(last) && last.Index > l.storage.base.Index
		hasID := savedID == l.state.id && slices.Equal(replayed.segments, l.storage.segments)
		reply(hasID && replayed.state.id != savedID ||
			hasEntries && (!replayed.contains(last) || replayed.base.Index > l.storage.base.Index))
	})
	if isDamaged {
		g.Fail(fmt.Errorf("the Raft log is damaged: its files hold indexes %d to %d, but it ends at %d",
			replayed.base.Index+1, replayed.getLast().Index, last.Index))
		return g.Err()
	}
	return err
}

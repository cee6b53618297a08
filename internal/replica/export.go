package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/replica/recovery"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// A healthy follower applies an entry within tens of milliseconds. After catchUpTimeout its caller should ask another.
const (
	catchUpTimeout      = 2 * time.Second
	catchUpPollInterval = 10 * time.Millisecond
)

// ErrEntriesUnavailable means that the replica's log starts after the requested position, or has another entry there.
var ErrEntriesUnavailable = rpc.NewError("replica.entries_unavailable", "log does not continue the requested position")

// Position identifies a log entry.
type Position = recovery.Position

// Entry is a committed log entry. Data is empty unless it has commands, and must not be modified.
type Entry struct {
	Position
	Data []byte
}

// AppendCommands appends the commands of the entry, as StateMachine.Apply takes them.
func (e Entry) AppendCommands(commands []Command) ([]Command, error) {
	reader := codec.NewReader(e.Data)
	for reader.Len() > 0 && reader.Err() == nil {
		commands = append(commands, Command{Index: e.Index, Data: reader.Bytes()})
	}
	return commands, reader.Err()
}

// waitUntilApplied returns once the replica has applied index in generation.
func (g *Group) waitUntilApplied(ctx context.Context, generation, index uint64) error {
	for deadline := time.Now().Add(catchUpTimeout); ; {
		status := g.GetStatus()
		if status.Generation == generation && status.AppliedIndex >= index && (status.Role == RoleFollower || status.Role == RoleLeader) {
			return nil
		} else if time.Now().After(deadline) {
			return fmt.Errorf("replica is %s at index %d of generation %d; expected index %d of generation %d",
				status.Role, status.AppliedIndex, status.Generation, index, generation)
		}
		if err := wait.Sleep(ctx, catchUpPollInterval); err != nil {
			return err
		}
	}
}

// ReadEntries returns the entries of generation that follow after, up to lastIndex, which must be committed.
// It stops before an entry that would exceed maxBytes, unless that is the first.
func (g *Group) ReadEntries(ctx context.Context, generation uint64, after Position, lastIndex uint64, maxBytes int) ([]Entry, error) {
	if err := g.waitUntilApplied(ctx, generation, max(lastIndex, after.Index)); err != nil {
		return nil, err
	}
	var found raftlog.Range
	copyErr, err := queryLoop(ctx, g, func(l *raftLoop, reply func(error)) {
		switch {
		case l.state.Membership.Generation != generation || l.restoring || l.state.Commit < lastIndex:
			reply(fmt.Errorf("replica no longer has index %d of generation %d", lastIndex, generation))
		case !l.storage.Contains(after):
			reply(fmt.Errorf("%w: term %d, index %d", ErrEntriesUnavailable, after.Term, after.Index))
		default:
			found = l.storage.CopyRange(after.Index, lastIndex, maxBytes)
			reply(nil)
		}
	})
	if err := errors.Join(err, copyErr); err != nil {
		return nil, err
	}
	var entries []Entry
	if err := found.Read(func(p Position, data []byte) { entries = append(entries, Entry{p, data}) }); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrEntriesUnavailable, err)
	}
	return entries, nil
}

// ReadSnapshot passes a snapshot at minIndex or later to read, with its position. The context of read ends when the replica stops.
func (g *Group) ReadSnapshot(ctx context.Context, generation, minIndex uint64, read func(context.Context, Snapshot, Position) error) error {
	if check := g.config.CheckSnapshotSource; check != nil {
		if err := check(); err != nil {
			return err
		}
	}
	if err := g.waitUntilApplied(ctx, generation, minIndex); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.ctx, cancel)()
	result := make(chan error, 1)
	g.applier.tasks.push(applyTask{exclusive: func() error {
		if actual := g.applier.membership.Generation; actual > generation || g.applier.applied.Index < minIndex {
			result <- fmt.Errorf("replica has left generation %d for %d", generation, actual)
			return nil
		}
		snapshot, err := g.config.StateMachine.OpenSnapshot()
		if err != nil {
			return fmt.Errorf("open a snapshot: %w", err)
		}
		applied := g.applier.applied
		g.goroutines.Go(func() { result <- errors.Join(read(ctx, snapshot, applied), snapshot.Close()) })
		return nil
	}})
	readErr, err := receiveResult(ctx, g, result)
	return errors.Join(readErr, err)
}

// SegmentStarted returns a channel that receives a value after the log has started a segment. It is for one receiver.
func (g *Group) SegmentStarted() <-chan struct{} { return g.segmentStarted }

// isRetained reports whether GroupConfig.GetRetainedIndex needs the segment that ends at index end, and that has space.
func (g *Group) isRetained(generation, end uint64, segmentCount int) bool {
	return g.config.GetRetainedIndex != nil && (!g.isLocallyFull() || segmentCount <= targetSegmentCount) && end > g.config.GetRetainedIndex(generation)
}

package replica

import (
	"io"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/snapshot"
)

// Command is one committed proposal. Proposals are batched, so several commands
// can have the same Index.
type Command struct {
	Index uint64
	Data  []byte // must not be modified
	// Local is set if a proposer on this replica waits for Result.
	Local bool
	// Result is set by Apply and returned to the proposer.
	Result any
}

// StateMachine is deterministic replicated state. Apply, OpenSnapshot and Restore
// are never called concurrently. An error from any method stops the replica.
type StateMachine interface {
	// Apply atomically applies the commands of whole log entries and records
	// lastIndex as applied. commands may be empty. It need not be durable.
	Apply(commands []Command, lastIndex uint64) error
	// GetAppliedIndex returns the last applied index. At start-up, the log is
	// replayed from the next one.
	GetAppliedIndex() uint64
	// Flush makes more of the applied state durable and returns the index up to which
	// the log may be truncated. It runs concurrently with Apply.
	Flush() (durableIndex uint64, err error)
	// OpenSnapshot captures the state at the applied index, without copying it.
	OpenSnapshot() (Snapshot, error)
	// Restore replaces the state with a snapshot's stream, atomically and durably.
	// If stream fails, the previous state remains and the replica continues.
	Restore(stream io.Reader) error
}

// HistoryKeeper is a StateMachine whose history can be compared with a commit mark.
type HistoryKeeper interface {
	// GetPositionSkips returns those of the applied entries. It runs concurrently with Apply, and must not block.
	GetPositionSkips() clustermap.PositionSkips
}

// Snapshot is a consistent view of a state machine. It is streamed while Apply continues.
type Snapshot = snapshot.Source

package catalog

import (
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// Errors of tiering operations. The operation had no effect.
var (
	ErrNotTiered         = rpc.NewError("catalog.not_tiered", "version is not in a remote tier")
	ErrRestoreInProgress = rpc.NewError("catalog.restore_in_progress", "a restore of the version is in progress")
)

// RestoreRequest asks for a local copy of a tiered version that lasts Days days.
type RestoreRequest struct {
	Target
	Version Selector
	Days    int
}

// Task is a durable record of tiering work. It lives under its object key and moves
// with it, so neither a crash nor a decommission loses it. By Kind:
//
//   - KindIntent: a transition of Version to Remote has begun. At DueTime it is abandoned.
//     Without a Version it was abandoned before, and Remote is deleted once more.
//   - KindPendingDelete: Remote must be deleted. No version refers to it, or ever will.
//   - KindRestore: Version needs its local copy, or that copy expires at DueTime.
type Task struct {
	Target
	Kind     record.Kind
	Sequence record.Sequence
	Version  record.Sequence
	Remote   record.Remote
	DueTime  int64 // Unix nanoseconds
}

// IsRestoreExpiry reports whether the task frees a restored copy.
func (t *Task) IsRestoreExpiry() bool { return t.Kind == record.KindRestore && t.DueTime != 0 }

// Encode returns the encoding of t.
func (t *Task) Encode() []byte {
	dst := record.AppendSequence(record.AppendSequence([]byte{byte(t.Kind)}, t.Sequence), t.Version)
	return codec.AppendVarint(codec.AppendString(codec.AppendString(dst, t.Remote.Tier), t.Remote.Object), t.DueTime)
}

// ReadTask reads what Task.Encode wrote.
func ReadTask(r *codec.Reader) Task {
	kind := record.Kind(r.Byte())
	if kind < record.KindIntent || kind > record.KindRestore {
		r.Failf("record kind %d is not a task", kind)
	}
	return Task{
		Kind: kind, Sequence: record.ReadSequence(r), Version: record.ReadSequence(r),
		Remote: record.Remote{Tier: r.String(), Object: r.String()}, DueTime: r.Varint(),
	}
}

// Transition moves the body of one version to a tier. Its intent is logged before the
// upload and is replaced, atomically, by either the version's pointer or a pending
// delete. Some record therefore names the remote object for as long as it can exist.
type Transition struct {
	Intent Task
	// Conditions must hold for the version that Selector picks, at the begin and at the commit.
	Selector   Selector
	Conditions Conditions
}

// Encode returns the encoding of t.
func (t *Transition) Encode() []byte {
	return t.Conditions.AppendTo(t.Selector.AppendTo(t.Intent.Encode()))
}

package catalog

import (
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ErrSettingsChanged means that a guarded write had no effect, because its sender has missed a change of the settings.
var ErrSettingsChanged = rpc.NewError("catalog.settings_changed", "set has newer settings than the sender of the action")

// Guard is what a lifecycle action was decided on, beyond the Conditions of its version.
// The owner refuses the action unless all of it still holds.
type Guard struct {
	// SettingsRevision is that of settings in which the sender has found the action's rules and tier.
	// The set must have exactly this revision. Otherwise the write fails with ErrSettingsChanged.
	SettingsRevision uint64
	// NewerVersion, unless zero, must exist. A deleted version never returns, so the versions that are older
	// than NewerVersion have then been noncurrent since the sender read it. Otherwise the write fails with ErrPreconditionFailed.
	NewerVersion record.Sequence
}

// AppendTo appends the encoding of g.
func (g Guard) AppendTo(dst []byte) []byte {
	return record.AppendSequence(codec.AppendUvarint(dst, g.SettingsRevision), g.NewerVersion)
}

// ReadGuard reads what Guard.AppendTo wrote.
func ReadGuard(r *codec.Reader) Guard { return Guard{r.Uvarint(), record.ReadSequence(r)} }

// The opcodes of guarded writes. The payload is a Guard, and then that of the unguarded opcode.
const (
	OpGuardedDeleteVersion = OpcodeBaseObjects + 48 + iota
	OpGuardedAbortUpload
	OpGuardedBeginTransition
	OpGuardedCommitTransition
	OpGuardedFinishTask
)

// GetUnguardedOpcode returns the write that a guarded opcode performs, or op itself if it has no guard.
func GetUnguardedOpcode(op Opcode) Opcode {
	switch op {
	case OpGuardedDeleteVersion:
		return OpDeleteVersion
	case OpGuardedAbortUpload:
		return OpAbortUpload
	case OpGuardedBeginTransition:
		return OpBeginTransition
	case OpGuardedCommitTransition:
		return OpCommitTransition
	case OpGuardedFinishTask:
		return OpFinishTask
	}
	return op
}

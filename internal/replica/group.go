package replica

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// Host routes the Raft traffic of one node to its groups.
type Host struct{}

// NewHost registers the package's handlers on the transport.
func NewHost(HostConfig) *Host { return &Host{} }

// StartGroup opens the log and starts the replica. It does not wait for peers.
func (h *Host) StartGroup(GroupConfig) (*Group, error) { return nil, errors.ErrUnsupported }

// ForceRecovery is the operator's override for a group that cannot recover.
func (h *Host) ForceRecovery(context.Context, GroupID, []clustermap.NodeID) error {
	return errors.ErrUnsupported
}

// Group is the local replica of one Raft group. It is safe for concurrent use.
type Group struct{}

// Propose replicates data and returns the Result that Apply set for it.
func (g *Group) Propose(context.Context, []byte) (any, error) { return nil, ErrNotLeader }

// ProposeAsync is Propose with a callback. It copies data and does not block.
// done is called exactly once, possibly before ProposeAsync returns, and must not block.
func (g *Group) ProposeAsync(_ []byte, done func(result any, err error)) { done(nil, ErrNotLeader) }

// ReadBarrier returns once the local state machine has applied every command
// that was committed before the call. It works on followers too.
func (g *Group) ReadBarrier(context.Context) error { return ErrNotLeader }

// ReadBarrierAsync is ReadBarrier with a callback, which is called exactly once.
// The callbacks of a batch run in turn on a goroutine of their own, so they may read the state machine.
func (g *Group) ReadBarrierAsync(done func(err error)) { done(ErrNotLeader) }

// GetLeader returns the node that probably leads, or zero.
func (g *Group) GetLeader() clustermap.NodeID { return 0 }

// IsLeader reports whether this replica leads and has applied all earlier terms.
func (g *Group) IsLeader() bool { return false }

// GetStatus returns the replica's status.
func (g *Group) GetStatus() Status { return Status{} }

// Changed returns a channel that is closed when the role, leader, term or membership next changes.
func (g *Group) Changed() <-chan struct{} { return nil }

// Done returns a channel that is closed when the replica has failed or is closed.
func (g *Group) Done() <-chan struct{} { return nil }

// Err returns the disk or state machine error that stopped the replica, or nil.
func (g *Group) Err() error { return nil }

// Resign transfers the leadership, if this replica has it, and declines it from now on.
func (g *Group) Resign(context.Context) error { return nil }

// Close stops the replica without a leadership transfer; call Resign first for a graceful stop.
func (g *Group) Close() error { return nil }

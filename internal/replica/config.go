package replica

import (
	"context"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/rpc"
)

// GroupID identifies a Raft group: ControlGroup, or the ID of an erasure set.
type GroupID uint32

// ControlGroup is the ID of the control group.
const ControlGroup GroupID = 0

// DefaultLogBytes is the default of GroupConfig.LogBytes. It exceeds a memtable of the catalog,
// so that truncation seldom forces a flush.
const DefaultLogBytes = 64 << 20

// MaxProposalBytes is the size limit of one proposal.
const MaxProposalBytes = 16 << 20

// A proposal that fails with ErrOutcomeUnknown may still be applied. One that
// fails with any other error is certainly not applied.
var (
	// ErrNotLeader means that the replica does not lead, has stopped or, for a
	// read barrier, cannot reach a leader. GetLeader may name another node.
	ErrNotLeader = rpc.NewError("replica.not_leader", "replica is not the leader")
	// ErrOverloaded means that the proposal queue is full.
	ErrOverloaded = rpc.NewError("replica.overloaded", "proposal queue is full")
	// ErrTooLarge means that a proposal exceeds MaxProposalBytes.
	ErrTooLarge = rpc.NewError("replica.too_large", "proposal exceeds 16 MiB")
	// ErrOutcomeUnknown means that the leader changed, the replica stopped or the
	// context ended after the proposal was accepted.
	ErrOutcomeUnknown = rpc.NewError("replica.outcome_unknown", "outcome of the proposal is unknown")
)

// HostConfig configures a Host.
type HostConfig struct {
	Transport  *rpc.Transport
	Logger     *slog.Logger          // may be nil
	Registerer prometheus.Registerer // may be nil
	// IsDriveLost, if set, reports whether the drive of the group's local replica has failed or
	// is missing. A cold start does not wait for such a replica. It must not block.
	IsDriveLost func(GroupID) bool
	// ProcessorCount is the number of processors that the node may use, or zero. It scales the rate of background commands.
	ProcessorCount int
	// SharesMachine means that all nodes of the cluster run on this machine. It lowers that rate.
	SharesMachine bool
	// GetStealShares, if set, is governor.StealMeter.GetShares.
	GetStealShares func() (recent, peak float64)
}

// GroupConfig configures the local replica of one group. Callbacks run on the
// group's goroutines, possibly before StartGroup returns.
type GroupConfig struct {
	ID           GroupID
	Node         clustermap.NodeID // the local node
	FS           drive.FS
	Directory    string // holds the log and nothing else; created if missing
	StateMachine StateMachine
	// IsMembershipFrozen, if set, keeps the leader from changing the membership while it returns true. It must not block.
	IsMembershipFrozen func() bool
	// CheckSnapshotSource, if set, returns an error while the state machine must not be copied to another replica. It must not block.
	CheckSnapshotSource func() error

	// GetVoters returns the nodes that should vote, the preferred leader first.
	// The leader calls it twice a second and changes the membership to match; an
	// empty result changes nothing. A replica on any other node stays idle. It
	// must not block.
	GetVoters func() []clustermap.NodeID
	// GetFormat returns the cluster's format version. It is called only after GetVoters has returned nodes, and must not block.
	GetFormat func() clustermap.FormatVersion
	// ListFencedNodes, if set, returns the nodes that the transport refuses or soon will.
	// Their voters count as unhealthy although they have just answered. It must not block.
	ListFencedNodes func() []clustermap.NodeID
	// MayBootstrap lets the first of GetVoters create the group, once every one
	// of GetVoters reports that it has never held any of the group's state.
	// If GetVoters can later return only new nodes, it must be false on those
	// nodes, or Witness must be set.
	MayBootstrap bool
	// MayStart, if set, is called once the log is read, and before the replica sends or answers anything. It must not block.
	MayStart func() bool
	// Witness, if set, supplies the commit marks that reveal a rollback of most voters.
	Witness Witness
	// RecordOverride, if set, must succeed before the replica accepts an operator's override.
	// After one, the log may lack entries whose results are in use outside the group. isChosen means that it is one of ForceChoice.
	RecordOverride func(isChosen bool) error
	// KeepsSuperseded means that the owner handles ErrSuperseded. Otherwise such a replica discards its log.
	KeepsSuperseded bool
	// Lead, if set, runs in a new goroutine for each term in which this replica
	// leads, after all entries of earlier terms are applied. ctx ends with the
	// leadership. Calls never overlap, and Close waits for the last one.
	Lead func(ctx context.Context)
	// AfterReads, if set, runs after each run of ReadBarrierAsync callbacks, on their
	// goroutine, so that they can batch further work. It must not block.
	AfterReads func()
	// HasConflict reports whether command can change the result of a ReadWithMajority that has returned scope.
	// If it is not set, every command can. It is called concurrently.
	HasConflict func(scope, command []byte) bool
	// GetRequestShare, if set, returns the share of the cluster's requests that this group
	// serves, for wait.Pacer.SetShare. It must not block.
	GetRequestShare func() float64
	// GetSpace, if set, returns the space of the replica's filesystem. From reserve.LevelFull on,
	// the replica keeps a short log and avoids the leadership. It must not block.
	GetSpace func() reserve.Space
	// GetRetainedIndex, if set, returns the index after which the entries of generation should stay for ReadEntries.
	// They stay as long as those for a follower that restores a snapshot, unless the filesystem is full. It must not block.
	GetRetainedIndex func(generation uint64) uint64
	// LogBytes is the size above which the state machine is flushed and the log
	// truncated. The default is 64 MiB.
	LogBytes int64
}

// Role is a replica's part in its group.
type Role string

// The roles.
const (
	RoleIdle       Role = "idle"       // not a member
	RoleRecovering Role = "recovering" // restarted or far behind, and not yet caught up
	RoleLearner    Role = "learner"
	RoleFollower   Role = "follower"
	RoleLeader     Role = "leader"
	RoleStopped    Role = "stopped"
)

// Status describes a replica. Its slices must not be modified.
type Status struct {
	Role         Role                `json:"Role"`
	Leader       clustermap.NodeID   `json:"Leader"` // zero if unknown
	Term         uint64              `json:"Term"`
	Generation   uint64              `json:"Generation,omitempty"` // as in clustermap.CommitMark
	CommitIndex  uint64              `json:"CommitIndex"`
	AppliedIndex uint64              `json:"AppliedIndex"`
	Voters       []clustermap.NodeID `json:"Voters"`   // sorted
	Learners     []clustermap.NodeID `json:"Learners"` // sorted
	// WaitReason says what a recovering replica waits for.
	WaitReason string `json:"WaitReason"`
	// LaggingVoters are those that a leader cannot count on. For maxFollowerLag, they have lacked a
	// committed entry, or not answered on a connection of their own. Only a leader has them.
	LaggingVoters []clustermap.NodeID `json:"LaggingVoters,omitempty"`
}

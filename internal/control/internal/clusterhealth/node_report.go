package clusterhealth

import (
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
)

// NodeReport is a node's reply to a publication.
type NodeReport struct {
	StateVersion controlstate.StateVersion `json:"Stamp"`
	// Problem says why the node does not acknowledge StateVersion. It is empty if StateVersion is durable.
	Problem string        `json:"Problem,omitempty"`
	Drives  []DriveReport `json:"Drives"`
	// Incarnation differs after each restart, in which the node's drives may have lost shards.
	Incarnation string          `json:"Incarnation"`
	Replicas    []ReplicaReport `json:"Replicas,omitempty"`
	Faults      []fault.Report  `json:"Faults,omitempty"`
	// ReadSets are the sets from which the node reads a version without knowing of its move or deletion.
	ReadSets []clustermap.SetID `json:"ReadSets,omitempty"`
	// IsVoterStopped is set if the node should run a replica of the control group, and does not.
	IsVoterStopped bool  `json:"IsVoterStopped,omitempty"`
	Build          Build `json:"Build"`
	// IsLeaderUnreachable is set if the node cannot open a connection to the control leader.
	IsLeaderUnreachable bool `json:"IsLeaderUnreachable,omitempty"`
	// IsStopping is set once the node has begun a graceful stop.
	IsStopping bool `json:"IsStopping,omitempty"`
	// LinkDelay is the node's rpc.Link.GetLongTermDelay.
	LinkDelay time.Duration `json:"LinkDelay,omitempty"`
	Load      NodeLoad      `json:"Load,omitzero"`
	// RootKeyID is that of the node's --encryption-key-file, or empty.
	RootKeyID encryption.RootKeyID `json:"RootKeyID,omitempty"`
}

// DriveReport is the measured state of one local drive.
type DriveReport struct {
	clustermap.DriveSpec
	AvailableBytes int64 `json:"AvailableBytes"` // for bodies, which leave a reserve to the catalog
	Failed         bool  `json:"Failed,omitempty"`
	Recovering     bool  `json:"Recovering,omitempty"`
	// IsTakingVote means that Recovering is only due to a vote that has moved to the drive.
	IsTakingVote bool `json:"IsTakingVote,omitempty"`
	IsUnmeasured bool `json:"IsUnmeasured,omitempty"` // the filesystem did not tell its sizes in time
}

// ReplicaReport is the state of one of a node's catalog replicas.
type ReplicaReport struct {
	Set clustermap.SetID `json:"Set"`
	replica.Status
	Summary *clustermap.SetSummary `json:"Summary,omitempty"` // only from a leader
	// LeaseHolders are the nodes whose reads have a lease at the replica.
	LeaseHolders []clustermap.NodeID `json:"LeaseHolders,omitempty"`
}

// HasSizes reports whether the drive works and was measured. r may be nil.
func (r *DriveReport) HasSizes() bool { return r != nil && !r.Failed && !r.IsUnmeasured }

// Build describes the binary of a node. It is zero until the node has answered the leader.
type Build struct {
	Release string                 `json:"version"`
	Formats clustermap.FormatRange `json:"format_versions"`
}

// IsReplicaEmpty reports whether a running replica holds none of its group's state.
func IsReplicaEmpty(status replica.Status) bool {
	return len(status.Voters) == 0 && status.AppliedIndex == 0
}

// LacksRootKey reports whether the node cannot unwrap the secrets of the settings.
func (r *NodeReport) LacksRootKey() bool {
	return slices.ContainsFunc(r.Faults, func(found fault.Report) bool { return found.Kind == fault.RootKeyMissing })
}

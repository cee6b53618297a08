package clusterhealth

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
)

// NodeReport is a node's reply to a publication.
type NodeReport struct {
	Stamp controlstate.Stamp
	// Problem says why the node does not acknowledge Stamp. It is empty if Stamp is durable.
	Problem string `json:",omitempty"`
	Drives  []DriveReport
	// Incarnation differs after each restart, in which the node's drives may have lost shards.
	Incarnation string
	Replicas    []ReplicaReport `json:",omitempty"`
	Faults      []fault.Report  `json:",omitempty"`
	// ReadSets are the sets from which the node reads a version without knowing of its move or deletion.
	ReadSets []clustermap.SetID `json:",omitempty"`
	// IsVoterStopped is set if the node should run a replica of the control group, and does not.
	IsVoterStopped bool `json:",omitempty"`
	Build          Build
	// LinkDelay is the node's rpc.Link.GetLongTermDelay. It is zero below format version 3.
	LinkDelay time.Duration `json:",omitempty"`
}

// DriveReport is the measured state of one local drive.
type DriveReport struct {
	clustermap.DriveSpec
	AvailableBytes int64 // for bodies, which leave a reserve to the catalog
	Failed         bool  `json:",omitempty"`
	Recovering     bool  `json:",omitempty"`
	// IsTakingVote means that Recovering is only due to a vote that has moved to the drive. It needs format version 3.
	IsTakingVote bool `json:",omitempty"`
	IsUnmeasured bool `json:",omitempty"` // the filesystem did not tell its sizes in time
}

// ReplicaReport is the state of one of a node's catalog replicas.
type ReplicaReport struct {
	Set clustermap.SetID
	replica.Status
	Summary *clustermap.SetSummary `json:",omitempty"` // only from a leader
	// LeaseHolders are the nodes whose reads have a lease at the replica.
	LeaseHolders []clustermap.NodeID `json:",omitempty"`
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

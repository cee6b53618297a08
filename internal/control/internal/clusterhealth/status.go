package clusterhealth

import (
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/fault"
)

// Health is the condition of the cluster, a set, a node or a drive.
type Health string

// The conditions of the cluster and of sets.
const (
	Healthy     Health = "healthy"
	Degraded    Health = "degraded" // serving, with less redundancy or space than it should have
	Unavailable Health = "unavailable"
)

// The conditions of nodes and drives.
const (
	HealthUp         Health = "up"
	HealthDown       Health = "down"
	HealthFailed     Health = "failed"     // a drive that is broken or missing on a running node
	HealthRecovering Health = "recovering" // a drive whose replica is catching up, or whose shards are being rebuilt
	HealthUnknown    Health = "unknown"    // a working drive whose set has not said whether it holds all its shards
	HealthSpare      Health = "spare"      // a working drive that belongs to no set
	HealthEvicted    Health = "evicted"
	HealthRetired    Health = "retired"
)

// Age says how old the measured figures of a pool, a set or a drive are.
type Age struct {
	// AgeSeconds is zero for current figures. It is nil if they are unknown, and their values then mean nothing.
	AgeSeconds *float64 `json:"age_seconds"`
}

// PoolStatus describes a pool. Its byte counts exclude parity.
type PoolStatus struct {
	Name           string               `json:"name"`
	State          clustermap.PoolState `json:"state"`
	VersionCount   int64                `json:"version_count"`
	UsedBytes      int64                `json:"used_bytes"`
	CapacityBytes  int64                `json:"capacity_bytes"`
	AvailableBytes int64                `json:"available_bytes"`
	// VersionsToMove counts stored versions whose keys another set owns.
	VersionsToMove int64 `json:"versions_to_move"`
	SlotCount      int   `json:"slot_count"` // the pool's share of new writes, out of 65,536
	NodeCount      int   `json:"node_count"`
	NodesUp        int   `json:"nodes_up"`
	SetCount       int   `json:"set_count"`
	DataShards     int   `json:"data_shards"`
	ParityShards   int   `json:"parity_shards"`
	// IsAbandoned marks a retired pool that was given up, and not drained.
	IsAbandoned bool `json:"abandoned,omitempty"`
	Age
}

// SetStatus describes an erasure set of a pool that is not retired.
type SetStatus struct {
	ID           clustermap.SetID `json:"id"`
	Pool         string           `json:"pool"`
	State        Health           `json:"state"`
	Leader       string           `json:"leader"`
	DriveCount   int              `json:"drive_count"`
	DrivesUp     int              `json:"drives_up"`
	VersionCount int64            `json:"version_count"`
	NearlyFull   bool             `json:"nearly_full"`
	// FailuresTolerated is how many more drives or nodes may fail before requests do.
	FailuresTolerated int `json:"failures_tolerated"`
	VoterCount        int `json:"voter_count"`
	VotersUp          int `json:"voters_up"`
	// HasArchive means that the set keeps a copy of its catalog on its hard disks. A restore
	// would lose the requests after RecoveryPoint, which is zero while it is unknown.
	HasArchive              bool      `json:"has_archive,omitempty"`
	RecoveryPoint           time.Time `json:"recovery_point,omitzero"`
	RecoveryPointAgeSeconds *int64    `json:"recovery_point_age_seconds,omitempty"`
	Age
}

// NodeStatus describes a node.
type NodeStatus struct {
	ID           clustermap.NodeID `json:"id"`
	Name         string            `json:"name"`
	Pool         string            `json:"pool"`
	Rack         string            `json:"rack,omitempty"`
	State        Health            `json:"state"`
	Address      string            `json:"address"`
	Endpoint     string            `json:"endpoint"`
	Epoch        clustermap.Epoch  `json:"epoch"` // of the map that the node last reported
	ControlVoter bool              `json:"control_voter"`
	// IsRelayed means that the control leader reaches the node only through another.
	IsRelayed bool `json:"relayed,omitempty"`
	// IsControlVoteMoving means that the control group has yet to add or remove the node as ControlVoter says.
	IsControlVoteMoving bool           `json:"control_vote_moving,omitempty"`
	Problem             string         `json:"problem,omitempty"`
	Faults              []fault.Report `json:"faults,omitempty"` // that the node's own services have detected
	Build                              // as the node last reported it
}

// DriveStatus describes a drive. A spare has no ID and no set. The byte counts are its filesystem's.
type DriveStatus struct {
	ID    clustermap.DriveID `json:"id"`
	Node  string             `json:"node"`
	Path  string             `json:"path"`
	Pool  string             `json:"pool"`
	Set   clustermap.SetID   `json:"set"`
	State Health             `json:"state"`
	// IsUnconfirmed is set for a drive that is up, while it takes over a vote or its set's new leader checks it.
	IsUnconfirmed  bool  `json:"unconfirmed,omitempty"`
	TotalBytes     int64 `json:"total_bytes"`
	AvailableBytes int64 `json:"available_bytes"`
	Age
}

// WaitingServer is a running server that is in no cluster.
type WaitingServer struct {
	Name       string `json:"name"`
	Address    string `json:"address"`
	Rack       string `json:"rack,omitempty"`
	DriveCount int    `json:"drive_count"`
}

// ClusterStatus describes the whole cluster.
type ClusterStatus struct {
	ClusterID      string    `json:"cluster_id"`
	Health         Health    `json:"health"`
	Problems       []string  `json:"problems"`        // ProblemDetails, one line each, without mere advice
	ProblemDetails []Problem `json:"problem_details"` // the most severe first
	// AgeSeconds is the age of the poll of the nodes. Only a large cluster reuses an earlier poll.
	AgeSeconds float64 `json:"age_seconds"`
	// ControlFailuresTolerated is how many more control voters may fail before commands do.
	ControlFailuresTolerated int                      `json:"control_failures_tolerated"`
	Epoch                    clustermap.Epoch         `json:"epoch"`
	FormatVersion            clustermap.FormatVersion `json:"format_version"`
	ControlLeader            string                   `json:"control_leader"`
	BucketCount              int                      `json:"bucket_count"`
	Throttle                 string                   `json:"throttle"`
	Paused                   bool                     `json:"paused"` // by `migration pause`
	Window                   string                   `json:"window"`
	Run                      *controlstate.RunStatus  `json:"run"` // the active run, or else the last
	Pools                    []PoolStatus             `json:"pools"`
	Sets                     []SetStatus              `json:"sets"`
	Nodes                    []NodeStatus             `json:"nodes"`
	Drives                   []DriveStatus            `json:"drives"`
	WaitingServers           []WaitingServer          `json:"waiting_servers"`
}

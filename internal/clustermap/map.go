// Package clustermap defines the cluster map, its state transitions and the planner, and the
// values of buckets, keys and tiers. It performs no I/O.
package clustermap

import "time"

// Identifiers are assigned by the control group, start at 1 and are never reused.
type (
	// NodeID identifies one server process.
	NodeID uint32
	// DriveID identifies one formatted drive.
	DriveID uint32
	// SetID identifies one erasure set.
	SetID uint32
	// PoolID identifies one pool.
	PoolID uint32
	// BucketID identifies one bucket. A recreated bucket has a new ID.
	BucketID uint32
	// RunID identifies one rebalance or decommission.
	RunID uint64
)

// Epoch numbers the cluster maps. A slot's ownership epoch is the epoch of the
// map that assigned the slot to its owner.
type Epoch uint32

// Slot is the unit of ownership: the keyed hash of a bucket ID and a key.
type Slot uint16

// SlotCount is the number of slots in a cluster.
const SlotCount = 1 << 16

// SlotRange is the slots from First to Last, inclusive.
type SlotRange struct {
	First Slot `json:"First"`
	Last  Slot `json:"Last"`
}

// Contains reports whether slot is in the range.
func (r SlotRange) Contains(slot Slot) bool { return r.First <= slot && slot <= r.Last }

// Len returns the number of slots in the range.
func (r SlotRange) Len() int { return int(r.Last) - int(r.First) + 1 }

// PoolState is the lifecycle state of a pool.
type PoolState string

// The pool states.
const (
	PoolActive      PoolState = "active"
	PoolRebalancing PoolState = "rebalancing"
	PoolDraining    PoolState = "draining"
	PoolRetired     PoolState = "retired"
)

// Node is one server process.
type Node struct {
	ID       NodeID `json:"ID"`
	Name     string `json:"Name"`
	Pool     PoolID `json:"Pool"`
	Address  string `json:"Address"`        // node-to-node host:port
	Endpoint string `json:"Endpoint"`       // S3 host:port
	Rack     string `json:"Rack,omitempty"` // normalized; empty if unknown
	Evicted  bool   `json:"Evicted"`        // the identity is fenced for good
	// SlowLeaderTime is when the node last lost a leadership because it was slow.
	SlowLeaderTime time.Time `json:"SlowLeaderTime,omitzero"`
}

// Drive binds a formatted drive to a set. A replaced drive leaves the map.
type Drive struct {
	ID   DriveID `json:"ID"`
	UUID string  `json:"UUID"` // written when the drive was formatted
	Node NodeID  `json:"Node"`
	Set  SetID   `json:"Set"`
	Path string  `json:"Path"`
	// Founder is set if the set was created with this drive. Any other drive
	// joins the set's existing Raft group as a learner.
	Founder      bool   `json:"Founder"`
	TotalBytes   int64  `json:"TotalBytes"` // of the filesystem, when the drive joined
	FilesystemID uint64 `json:"FilesystemID"`
}

// FormerDrive is a replaced drive. It may return to its position, where it is merely
// out of date, but anywhere else its files would be taken for other shards.
type FormerDrive struct {
	UUID        string `json:"UUID"`
	Set         SetID  `json:"Set"`
	MemberIndex int    `json:"MemberIndex"`
	// Node has had the drive, and lets its set read it as a last resort, even once evicted. It needs format version 6.
	Node NodeID `json:"Node,omitempty"`
}

// Pool is a group of erasure sets with one erasure code.
type Pool struct {
	ID           PoolID    `json:"ID"`
	Name         string    `json:"Name"`
	State        PoolState `json:"State"`
	DataShards   int       `json:"DataShards"`
	ParityShards int       `json:"ParityShards"`
	// FormerAssignments is what a draining pool owned. Stopping the decommission restores it.
	FormerAssignments []Assignment `json:"FormerAssignments,omitempty"`
	// IsAbandoned marks a retired pool whose sets were all given up. It needs format version 5.
	IsAbandoned bool `json:"IsAbandoned,omitempty"`
}

// Member is one drive of an erasure set.
type Member struct {
	Node  NodeID  `json:"Node"`
	Drive DriveID `json:"Drive"`
}

// Set is DataShards+ParityShards drives, each on a different node.
type Set struct {
	ID      SetID    `json:"ID"`
	Pool    PoolID   `json:"Pool"`
	Members []Member `json:"Members"`
	// VoterIndexes overrides which members vote in the catalog, by default the first. Use Map.GetVoters.
	VoterIndexes []int        `json:"VoterIndexes,omitempty"`
	LeaderChange LeaderChange `json:"LeaderChange,omitzero"`
}

// LeaderChange is the last replacement of a set's slow leader.
type LeaderChange struct {
	Time     time.Time     `json:"Time"`
	Interval time.Duration `json:"Interval"` // the minimum before the next
}

// Assignment gives a range of slots to a set from an ownership epoch on.
type Assignment struct {
	Slots SlotRange `json:"Slots"`
	Owner SetID     `json:"Owner"`
	Epoch Epoch     `json:"Epoch"`
}

// Source is a former owner that may still hold records of a slot.
type Source struct {
	Set       SetID `json:"Set"`
	SealEpoch Epoch `json:"SealEpoch"`
}

// RunKind distinguishes a rebalance from a decommission.
type RunKind string

// The run kinds.
const (
	RunRebalance    RunKind = "rebalance"
	RunDecommission RunKind = "decommission"
)

// Run is an active migration run. Every start has a new ID, also after a stop.
type Run struct {
	ID        RunID     `json:"ID"`
	Kind      RunKind   `json:"Kind"`
	Pool      PoolID    `json:"Pool"`  // the draining pool of a decommission
	Epoch     Epoch     `json:"Epoch"` // the map epoch that started the run
	StartTime time.Time `json:"StartTime"`
	// OtherPools are drained together with Pool. They need format version 5.
	OtherPools []PoolID `json:"OtherPools,omitempty"`
	// CorrectionCount is how often a rebalance was extended by CorrectRebalance.
	CorrectionCount int `json:"CorrectionCount"`
}

// Map is one immutable version of the cluster's topology and slot ownership.
type Map struct {
	ClusterID   string       `json:"ClusterID"`
	Epoch       Epoch        `json:"Epoch"`
	SlotHashKey uint64       `json:"SlotHashKey"`
	Nodes       []Node       `json:"Nodes"`       // sorted by ID
	Pools       []Pool       `json:"Pools"`       // sorted by ID
	Sets        []Set        `json:"Sets"`        // sorted by ID
	Drives      []Drive      `json:"Drives"`      // sorted by ID
	Assignments []Assignment `json:"Assignments"` // sorted by slot, covering every slot
	Run         *Run         `json:"Run"`         // nil unless the walk must run
	// ControlVoters is the desired membership of the control group.
	ControlVoters []Member      `json:"ControlVoters"`
	FormerDrives  []FormerDrive `json:"FormerDrives,omitempty"`
	Diversions    []Diversion   `json:"Diversions,omitempty"`   // oldest first
	Abandonments  []Abandonment `json:"Abandonments,omitempty"` // oldest first; they need format version 5
	LastIDs       LastIDs       `json:"LastIDs"`
	// FormatVersion is zero in a map of 0.1.0. Read it with GetFormatVersion.
	FormatVersion FormatVersion `json:"FormatVersion,omitempty"`
}

// LastIDs holds the highest identifiers ever assigned, so that none is reused.
type LastIDs struct {
	Node  NodeID  `json:"Node"`
	Drive DriveID `json:"Drive"`
	Set   SetID   `json:"Set"`
	Pool  PoolID  `json:"Pool"`
	Run   RunID   `json:"Run"`
}

// View is a node's copy of the activated map. It may be stale: use
// it for routing, never for safety. Returned values must not be modified.
type View interface {
	GetMap() *Map
	// Changed returns a channel that is closed when the map or the settings are next replaced.
	Changed() <-chan struct{}
	// RequestRefresh starts a background fetch of newer values. It does not block.
	RequestRefresh()
}

package controlstate

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// RunStatus describes a run.
type RunStatus struct {
	RunID           clustermap.RunID   `json:"run_id"`
	Kind            clustermap.RunKind `json:"kind"`
	Pool            string             `json:"pool,omitempty"` // Pools, joined by commas
	Pools           []string           `json:"pools,omitempty"`
	State           RunState           `json:"state"`
	Message         string             `json:"message,omitempty"` // why the run stalls or failed
	TotalVersions   int64              `json:"total_versions"`
	MovedVersions   int64              `json:"moved_versions"`
	DeletedVersions int64              `json:"deleted_versions"` // by clients, before they were moved
	FailedVersions  int64              `json:"failed_versions"`
	TotalBytes      int64              `json:"total_bytes"`
	MovedBytes      int64              `json:"moved_bytes"`
	// BodilessVersions have moved only as records, and are not part of MovedVersions.
	BodilessVersions int64 `json:"bodiless_versions,omitempty"`
	// InFlightBytes are copied, but count as moved only once their whole version is verified and removed from its source.
	InFlightBytes int64 `json:"in_flight_bytes,omitempty"`
	// UnreadableVersions is a part of FailedVersions. The rest differ on their target.
	UnreadableVersions int64 `json:"unreadable_versions"`
	// WaitingVersions have not failed, but have made no progress for clustermap.ProgressDeadline.
	WaitingVersions int64 `json:"waiting_versions"`
	// SourceSets still hold versions of the run. It is empty once a later run has started.
	SourceSets []clustermap.SetID `json:"source_sets,omitempty"`
	// Flows is the work that remains in the sources' running walks.
	Flows []FlowStatus `json:"flows,omitempty"`
	// Limit is set while the run moves, once the nodes have reported their load.
	Limit *RunLimit `json:"limit,omitempty"`
	// Retrying is set while the state is failed only because nothing progresses. The run is then still active.
	Retrying bool `json:"retrying"`
	// Progress is the fraction of the work, by versions and bytes, that is done.
	// It never decreases, and is 1 only for a completed run.
	Progress float64 `json:"progress"`
	// ExtensionCount is how often an active rebalance has added versions to its total.
	ExtensionCount int `json:"extension_count,omitempty"`
	// ETASeconds excludes pauses. It is nil while an active run has no measurable rate, and zero once it has ended.
	ETASeconds        *float64   `json:"eta_seconds"`
	VersionsPerSecond float64    `json:"versions_per_second"` // recent, or the average of an ended run
	BytesPerSecond    float64    `json:"bytes_per_second"`
	StartTime         time.Time  `json:"start_time"`
	EndTime           time.Time  `json:"end_time,omitzero"`
	ElapsedSeconds    float64    `json:"elapsed_seconds"`
	StartedBy         string     `json:"started_by"`
	EndedBy           string     `json:"ended_by,omitempty"`
	Account           RunAccount `json:"account"`
	// Drain is set only in the first result of a query, if its pool had earlier decommission runs.
	Drain *DrainAccount `json:"drain,omitempty"`
	// LostBodies is set only in the first result of a query. The cluster's status has only its counts.
	LostBodies LostBodies `json:"lost_bodies,omitzero"`
	// SafeToPowerOff is set if the account balances, the pool was proven empty and retired, and no GET needs it.
	SafeToPowerOff bool `json:"safe_to_power_off"`
}

// FlowStatus is the work that one set has left to move to another.
type FlowStatus struct {
	SourceSet         clustermap.SetID `json:"source_set"`
	TargetSet         clustermap.SetID `json:"target_set"`
	RemainingVersions int64            `json:"remaining_versions"`
	RemainingBytes    int64            `json:"remaining_bytes"`
}

// IsPoolNameReused reports whether a pool of the run was removed and another now has its name.
func (r *RunRecord) IsPoolNameReused(m *clustermap.Map) bool {
	return slices.ContainsFunc(r.ListPoolNames(), func(name string) bool { return !r.HasPool(m, name) })
}

// HasPool reports whether name is that of a pool of the run, and of no later pool.
func (r *RunRecord) HasPool(m *clustermap.Map, name string) bool {
	pool := m.GetPoolByName(name)
	return slices.ContainsFunc(r.ListPoolNames(), func(own string) bool { return strings.EqualFold(own, name) }) &&
		(pool == nil || slices.Contains(r.ListPools(), pool.ID))
}

// Machine is what a server keeps when its drives are erased.
type Machine struct {
	Name    string `json:"Name"`
	Address string `json:"Address"`
}

// ListPoolMachines returns the machines of the nodes of pools that are not evicted.
func ListPoolMachines(m *clustermap.Map, pools ...clustermap.PoolID) (machines []Machine) {
	for _, node := range m.Nodes {
		if slices.Contains(pools, node.Pool) && !node.Evicted {
			machines = append(machines, Machine{node.Name, node.Address})
		}
	}
	return machines
}

// ListReusedNodes returns the names of the members of other pools that have the name or the address of a node of the run's pool.
func (r *RunRecord) ListReusedNodes(m *clustermap.Map) (names []string) {
	pools := r.ListPools()
	machines := ListPoolMachines(m, pools...)
	if slices.ContainsFunc(pools, func(pool clustermap.PoolID) bool { return m.GetPool(pool) == nil }) {
		machines = append(machines, r.PoolMachines...)
	}
	for _, node := range m.ListMemberNodes() {
		if !slices.Contains(pools, node.Pool) && slices.ContainsFunc(machines, func(machine Machine) bool {
			return strings.EqualFold(machine.Name, node.Name) || machine.Address == node.Address
		}) {
			names = append(names, node.Name)
		}
	}
	return names
}

// IsActive reports whether the run has not ended.
func (s RunStatus) IsActive() bool { return s.State.IsActive() || s.Retrying }

// DescribeFailures names the causes of the failed versions of a report.
func DescribeFailures(total clustermap.WalkReport) string {
	var causes []string
	if total.UnreadableVersions > 0 {
		causes = append(causes,
			fmt.Sprintf("%d versions are damaged on their source and cannot be read", total.UnreadableVersions))
	}
	if count := total.FailedVersions - total.UnreadableVersions; count > 0 {
		causes = append(causes, fmt.Sprintf("%d versions could not be verified on their target", count))
	}
	return strings.Join(causes, ", and ")
}

// ThrottleResource is the RunLimit.Resource of a run that keeps up with a fixed throttle.
const ThrottleResource = "throttle"

// RunLimit is the resource that a run has recently used most fully, together with the clients.
type RunLimit struct {
	// Resource is ThrottleResource or the name of an admission.Usage. Only the latter has a Node and a Pool.
	Resource string           `json:"resource"`
	Node     string           `json:"node,omitempty"`
	Pool     string           `json:"pool,omitempty"`
	Set      clustermap.SetID `json:"set,omitempty"` // of a drive or a log
	// UsedShare is that of Node. PoolUsedShare is the mean over the resources of that kind in Pool that are in use.
	UsedShare     float64 `json:"used_share"`
	PoolUsedShare float64 `json:"pool_used_share,omitempty"`
}

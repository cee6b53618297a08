package control

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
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
	HealthSpare      Health = "spare"      // a working drive that belongs to no set
	HealthEvicted    Health = "evicted"
	HealthRetired    Health = "retired"
)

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
}

// NodeStatus describes a node.
type NodeStatus struct {
	ID           clustermap.NodeID `json:"id"`
	Name         string            `json:"name"`
	Pool         string            `json:"pool"`
	State        Health            `json:"state"`
	Address      string            `json:"address"`
	Endpoint     string            `json:"endpoint"`
	Epoch        clustermap.Epoch  `json:"epoch"` // of the map that the node last reported
	ControlVoter bool              `json:"control_voter"`
	Problem      string            `json:"problem,omitempty"`
	Build                          // as the node last reported it
}

// DriveStatus describes a drive. A spare has no ID and no set. The byte counts are its filesystem's.
type DriveStatus struct {
	ID             clustermap.DriveID `json:"id"`
	Node           string             `json:"node"`
	Path           string             `json:"path"`
	Pool           string             `json:"pool"`
	Set            clustermap.SetID   `json:"set"`
	State          Health             `json:"state"`
	TotalBytes     int64              `json:"total_bytes"`
	AvailableBytes int64              `json:"available_bytes"`
}

// WaitingServer is a running server that is in no cluster.
type WaitingServer struct {
	Name       string `json:"name"`
	Address    string `json:"address"`
	DriveCount int    `json:"drive_count"`
}

// ClusterStatus describes the whole cluster.
type ClusterStatus struct {
	ClusterID      string                   `json:"cluster_id"`
	Health         Health                   `json:"health"`
	Problems       []string                 `json:"problems"`
	Epoch          clustermap.Epoch         `json:"epoch"`
	FormatVersion  clustermap.FormatVersion `json:"format_version"`
	ControlLeader  string                   `json:"control_leader"`
	BucketCount    int                      `json:"bucket_count"`
	Throttle       string                   `json:"throttle"`
	Run            *RunStatus               `json:"run"` // the active run, or else the last
	Pools          []PoolStatus             `json:"pools"`
	Sets           []SetStatus              `json:"sets"`
	Nodes          []NodeStatus             `json:"nodes"`
	Drives         []DriveStatus            `json:"drives"`
	WaitingServers []WaitingServer          `json:"waiting_servers"`
}

func (c *coordinator) handleGetStatus(ctx context.Context, _ struct{}) (ClusterStatus, error) {
	nodePollNumber, setPollNumber := c.refreshObservations(ctx)
	status := c.describeCluster(nodePollNumber, setPollNumber, c.findRebuildingDrives(ctx))
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	status.WaitingServers = c.agent.ListWaitingServers(ctx)
	return status, nil
}

// findRebuildingDrives returns the drives that are not known to hold all their shards.
func (c *coordinator) findRebuildingDrives(ctx context.Context) map[clustermap.DriveID]bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	m := c.getState().Map
	sets := m.ListLiveSets()
	rebuilding, errs := mapConcurrently(sets, func(set clustermap.SetID) ([]int, error) {
		return c.agent.services.ListRebuildingMembers(ctx, set)
	})
	isHealthy, isRebuilding := c.newHealthCheck(m), map[clustermap.DriveID]bool{}
	for setIndex, set := range sets {
		members := m.GetSet(set).Members
		// A set that does not answer is never healthy. If a member is down, that is the problem to report.
		isAnyDown := slices.ContainsFunc(members, func(member clustermap.Member) bool { return !isHealthy(member) })
		for index, member := range members {
			isUnknown := errs[setIndex] != nil && (!isAnyDown || !m.GetDrive(member.Drive).Founder)
			isRebuilding[member.Drive] = isUnknown || slices.Contains(rebuilding[setIndex], index)
		}
	}
	return isRebuilding
}

// describeCluster counts a node or set as working if it has answered the given poll.
func (c *coordinator) describeCluster(nodePollNumber, setPollNumber uint64, isRebuilding map[clustermap.DriveID]bool) ClusterStatus {
	s := c.getState()
	status := ClusterStatus{ClusterID: s.Map.ClusterID, Epoch: s.Map.Epoch, ControlLeader: c.agent.config.Name,
		BucketCount: len(s.Settings.Buckets), Throttle: s.Settings.Throttle.String(),
		FormatVersion: s.getFormatVersion()}
	if run := s.getLastRun(); run != nil {
		status.Run = new(c.describeRun(s.Map, run))
	}
	status.Nodes = c.describeNodes(s.Map, nodePollNumber)
	status.Drives = c.describeDrives(s.Map, status.Nodes, isRebuilding)
	c.describePoolsAndSets(s.Map, setPollNumber, &status)
	status.summarizeHealth()
	return status
}

func (c *coordinator) describeNodes(m *clustermap.Map, pollNumber uint64) []NodeStatus {
	nodes, voters := make([]NodeStatus, len(m.Nodes)), listVoterNodes(m)
	for index, node := range m.Nodes {
		observation, pool := c.getNodeObservation(node.ID), m.GetPool(node.Pool)
		status := NodeStatus{ID: node.ID, Name: node.Name, Pool: pool.Name, Address: node.Address, Endpoint: node.Endpoint,
			Epoch: observation.report.Stamp.MapEpoch, ControlVoter: slices.Contains(voters, node.ID),
			Build: observation.report.Build}
		switch {
		case node.Evicted:
			status.State = HealthEvicted
		case pool.State == clustermap.PoolRetired:
			status.State = HealthRetired
		case observation.err != nil:
			status.State, status.Problem = HealthDown, observation.err.Error()
		case observation.pollNumber < pollNumber:
			status.State, status.Problem = HealthDown, "no reply"
		default:
			status.State, status.Problem = HealthUp, observation.report.Problem
		}
		nodes[index] = status
	}
	return nodes
}

func (c *coordinator) describeDrives(m *clustermap.Map, nodes []NodeStatus, isRebuilding map[clustermap.DriveID]bool) []DriveStatus {
	drivesByNode := map[clustermap.NodeID][]clustermap.Drive{}
	for _, drive := range m.Drives {
		drivesByNode[drive.Node] = append(drivesByNode[drive.Node], drive)
	}
	var statuses []DriveStatus
	for _, node := range nodes {
		observation, drives := c.getNodeObservation(node.ID), drivesByNode[node.ID]
		for _, drive := range drives {
			status := DriveStatus{ID: drive.ID, Node: node.Name, Path: drive.Path, Pool: node.Pool, Set: drive.Set, State: node.State, TotalBytes: drive.TotalBytes}
			if report := observation.findDriveReport(&drive); report != nil && !report.Failed {
				status.Path, status.TotalBytes, status.AvailableBytes = report.Path, report.TotalBytes, report.AvailableBytes
				if (report.Recovering || isRebuilding[drive.ID]) && node.State == HealthUp {
					status.State = HealthRecovering
				}
			} else if node.State == HealthUp {
				status.State = HealthFailed
			}
			statuses = append(statuses, status)
		}
		for _, report := range observation.report.Drives {
			if node.State == HealthUp && !report.Failed && !slices.ContainsFunc(drives, func(drive clustermap.Drive) bool { return drive.UUID == report.UUID }) {
				statuses = append(statuses, DriveStatus{Node: node.Name, Path: report.Path, Pool: node.Pool, State: HealthSpare,
					TotalBytes: report.TotalBytes, AvailableBytes: report.AvailableBytes})
			}
		}
	}
	return statuses
}

func (c *coordinator) describePoolsAndSets(m *clustermap.Map, pollNumber uint64, status *ClusterStatus) {
	status.Pools = make([]PoolStatus, len(m.Pools))
	pools := map[string]*PoolStatus{}
	for index, pool := range m.Pools {
		status.Pools[index] = PoolStatus{Name: pool.Name, State: pool.State, DataShards: pool.DataShards,
			ParityShards: pool.ParityShards, SetCount: len(m.ListPoolSets(pool.ID))}
		pools[pool.Name] = &status.Pools[index]
	}
	for _, node := range status.Nodes {
		if node.State != HealthEvicted {
			pools[node.Pool].NodeCount++
		}
		if node.State == HealthUp {
			pools[node.Pool].NodesUp++
		}
	}
	for _, assignment := range m.Assignments {
		pools[m.GetSetPool(assignment.Owner).Name].SlotCount += assignment.Slots.Len()
	}
	drivesUp, drivesRecovering := map[clustermap.SetID]int{}, map[clustermap.SetID]int{}
	for _, drive := range status.Drives {
		switch drive.State {
		case HealthUp:
			drivesUp[drive.Set]++
		case HealthRecovering:
			drivesRecovering[drive.Set]++
		}
	}
	space := m.ComputeSetSpace(c.collectDriveSpace(m))
	for _, id := range m.ListLiveSets() {
		observation, pool := c.getSetObservation(id), pools[m.GetSetPool(id).Name]
		pool.VersionCount += observation.summary.Stored.Versions
		pool.VersionsToMove += observation.summary.Sealed.Versions
		pool.UsedBytes += observation.summary.Stored.GetStoredBytes()
		pool.CapacityBytes += space[id].CapacityBytes
		pool.AvailableBytes += space[id].AvailableBytes
		set := SetStatus{ID: id, Pool: pool.Name, State: Healthy, DriveCount: len(m.GetSet(id).Members), DrivesUp: drivesUp[id],
			VersionCount: observation.summary.Stored.Versions, NearlyFull: space[id].IsNearlyFull()}
		if leader := m.GetNode(observation.summary.Leader); leader != nil && observation.err == nil {
			set.Leader = leader.Name
		}
		if observation.err != nil || observation.pollNumber < pollNumber || set.DrivesUp+drivesRecovering[id] < pool.DataShards {
			set.State = Unavailable
		} else if set.DrivesUp < set.DriveCount {
			set.State = Degraded
		}
		status.Sets = append(status.Sets, set)
	}
}

// summarizeHealth sets Health and Problems from the other fields.
func (s *ClusterStatus) summarizeHealth() {
	var downNodes, failedDrives, recoveringDrives, evictedDrives, unavailableSets, fullSets []string
	isLiveSet := map[clustermap.SetID]bool{}
	for _, set := range s.Sets {
		isLiveSet[set.ID] = true
		if set.State == Unavailable {
			unavailableSets = append(unavailableSets, fmt.Sprintf("%d (%s)", set.ID, set.Pool))
		}
		if set.NearlyFull {
			fullSets = append(fullSets, fmt.Sprintf("%d (%s)", set.ID, set.Pool))
		}
	}
	for _, node := range s.Nodes {
		if node.State == HealthDown {
			downNodes = append(downNodes, node.Name)
		}
	}
	for _, drive := range s.Drives {
		switch {
		case drive.State == HealthFailed:
			failedDrives = append(failedDrives, drive.Node+":"+drive.Path)
		case drive.State == HealthRecovering:
			recoveringDrives = append(recoveringDrives, drive.Node+":"+drive.Path)
		case drive.State == HealthEvicted && isLiveSet[drive.Set]:
			evictedDrives = append(evictedDrives, drive.Node)
		}
	}
	s.Health, s.Problems = Healthy, []string{}
	addProblem := func(format string, items []string) {
		if len(items) > 0 {
			s.Health, s.Problems = Degraded, append(s.Problems, fmt.Sprintf(format, formatList(items)))
		}
	}
	addProblem("unavailable sets: %s; requests for their keys fail until their nodes run again", unavailableSets)
	addProblem("nodes down: %s; runs cannot start or stop until they are back or evicted", downNodes)
	addProblem("failed drives: %s; see `poolstore drive replace --help`", failedDrives)
	addProblem("drives catching up after a restart or replacement: %s; wait before restarting other nodes of their sets", recoveringDrives)
	addProblem("evicted nodes leave their sets short of drives: %s; run `poolstore node replace` or decommission the pool", slices.Compact(evictedDrives))
	addProblem("nearly full sets: %s; add a pool or delete data", fullSets)
	if len(unavailableSets) > 0 {
		s.Health = Unavailable
	}
}

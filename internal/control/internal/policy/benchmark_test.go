package policy

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/settings"
)

// buildSnapshot returns 5 pools of nodeCount nodes with 4 drives each, in 16 racks, of which downRackCount are down.
func buildSnapshot(test testing.TB, nodeCount, downRackCount int) *clusterhealth.Snapshot {
	var m *clustermap.Map
	for pool := range 5 {
		var spec clustermap.PoolSpec
		for index := range nodeCount {
			node := clustermap.NodeSpec{Name: fmt.Sprintf("node-%d-%d", pool, index), Rack: fmt.Sprint(index % 16)}
			node.Address = node.Name + ":9001"
			for drive := range 4 {
				node.Drives = append(node.Drives, clustermap.DriveSpec{UUID: fmt.Sprint(node.Name, "/", drive),
					Path: fmt.Sprint("/d", drive), TotalBytes: 1 << 43, FilesystemID: uint64(drive + 1)})
			}
			spec.Nodes = append(spec.Nodes, node)
		}
		var err error
		if m == nil {
			m, err = clustermap.New("cluster", 1, spec)
		} else {
			_, err = m.AddPool(spec)
		}
		require.NoError(test, err)
	}
	s := &clusterhealth.Snapshot{State: &controlstate.State{Map: m, Settings: &settings.Settings{}}, Now: time.Now(),
		ControlVoters: clusterhealth.ListVoterNodes(m), Nodes: map[clustermap.NodeID]clusterhealth.NodeObservation{},
		Checks: map[clustermap.SetID]clusterhealth.SetCheck{}}
	for _, set := range m.Sets {
		s.Checks[set.ID] = clusterhealth.SetCheck{Members: set.Members, SummaryTime: s.Now, ShardTime: s.Now}
		for _, member := range set.Members {
			drive, observation := m.GetDrive(member.Drive), s.Nodes[member.Node]
			observation.Report.Drives = append(observation.Report.Drives, clusterhealth.DriveReport{AvailableBytes: 1 << 42,
				DriveSpec: clustermap.DriveSpec{UUID: drive.UUID, Path: drive.Path, TotalBytes: drive.TotalBytes}})
			observation.Report.Replicas = append(observation.Report.Replicas,
				clusterhealth.ReplicaReport{Set: set.ID, Status: replica.Status{Role: replica.RoleFollower}})
			if int(member.Node-1)%16 < downRackCount {
				observation.Err = context.DeadlineExceeded
			}
			s.Nodes[member.Node] = observation
		}
	}
	return s
}

// BenchmarkLargeCluster times what the leader computes for a status, and for one round of maintenance.
func BenchmarkLargeCluster(b *testing.B) {
	for _, downRackCount := range []int{0, 3} {
		s := buildSnapshot(b, 208, downRackCount)
		b.Run(fmt.Sprintf("status/%d racks down", downRackCount), func(b *testing.B) {
			for b.Loop() {
				s.DescribeCluster()
			}
		})
		b.Run(fmt.Sprintf("maintenance/%d racks down", downRackCount), func(b *testing.B) {
			for b.Loop() {
				s.Map.MayChangeDiversions(s.MeasureSpace())
				for _, decision := range ListMembershipDecisions() {
					decision.Decide(s, s.Map.Derive(2))
				}
			}
		})
	}
}

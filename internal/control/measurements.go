package control

import (
	"context"
	"fmt"
	"maps"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
)

// measureCluster collects the planner's input from every live set and node.
func (h *healthMonitor) measureCluster(ctx context.Context, m *clustermap.Map) (clustermap.Measurements, error) {
	return h.measureSets(ctx, m, m.ListLiveSets())
}

func (h *healthMonitor) measureSets(ctx context.Context, m *clustermap.Map, sets []clustermap.SetID) (clustermap.Measurements, error) {
	ctx, cancel := context.WithTimeout(ctx, clusterhealth.SetCallTimeout)
	defer cancel()
	var pollNumber uint64 // a large cluster fills slowly, so its periodic measurements suffice
	if len(m.Nodes) <= largeClusterNodeCount {
		pollNumber = h.requestNodePoll(0)
	}
	usages, errs := mapConcurrently(sets, func(set clustermap.SetID) (clustermap.SetUsage, error) {
		return h.catalogs.GetUsage(ctx, set)
	})
	h.waitForNodes(m.ListMemberNodes(), deliveryTimeout, func(observation clusterhealth.NodeObservation) bool {
		return observation.IsDown() || observation.Err == nil && observation.PollNumber >= pollNumber
	})
	measured := h.takeSnapshot(0).MeasureSpace()
	measured.Usage, measured.Unavailable = map[clustermap.SetID]clustermap.SetUsage{}, nil
	var unavailable []clustermap.SetID
	for index, set := range sets {
		if measured.Usage[set] = usages[index]; errs[index] != nil {
			unavailable = append(unavailable, set)
		}
	}
	if len(unavailable) > 0 {
		return measured, fmt.Errorf("no quorum in %s; start the nodes that are down and try again",
			h.describeSets(m, unavailable))
	}
	return measured, nil
}

// measureUsage adds the usage of the sets that answer at once. Writes to a full set are waiting.
func (h *healthMonitor) measureUsage(m *clustermap.Map, measured *clustermap.Measurements) {
	ctx, cancel := context.WithTimeout(h.ctx, deliveryTimeout)
	defer cancel()
	sets := m.ListLiveSets()
	usages, _ := mapConcurrently(sets, func(set clustermap.SetID) (clustermap.SetUsage, error) {
		if measured.Unavailable[set] {
			return clustermap.SetUsage{}, nil
		}
		return h.catalogs.GetUsage(ctx, set)
	})
	measured.Usage = map[clustermap.SetID]clustermap.SetUsage{}
	for index, set := range sets {
		measured.Usage[set] = usages[index]
	}
}

// CollectDriveSpace returns the last measurement of every drive that has one.
func (h *healthMonitor) collectDriveSpace(m *clustermap.Map) map[clustermap.DriveID]clustermap.DriveSpace {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return clusterhealth.CollectDriveSpace(m, h.nodes)
}

// recordSetStatistics logs the figures of the sets if the versions of one have changed.
func (h *healthMonitor) recordSetStatistics() error {
	snapshot := h.takeSnapshot(0)
	statistics := map[clustermap.SetID]controlstate.SetStatistics{}
	for _, set := range snapshot.AssessSets() {
		if !set.Statistics.Time.IsZero() {
			statistics[set.ID] = set.Statistics
		}
	}
	hasSameVersions := func(a, b controlstate.SetStatistics) bool { return a.Stored == b.Stored && a.Sealed == b.Sealed }
	if maps.EqualFunc(statistics, snapshot.SetStatistics, hasSameVersions) {
		return nil
	}
	return h.commitCommand(controlstate.Command{Statistics: statistics})
}

// recordCommits logs each set's applied position. A set that restarts compares its best log with it, to detect a rollback.
func (h *healthMonitor) recordCommits() error {
	s := h.getState()
	commits, generations := map[clustermap.SetID]uint64{}, map[clustermap.SetID]uint64{}
	histories, positions := map[clustermap.SetID]uint64{}, map[clustermap.SetID]uint64{}
	for _, set := range s.Map.ListLiveSets() {
		summary, mark := h.getSetObservation(set).Summary, s.GetWitnessedMark(set)
		mark.AdvanceToSummary(summary)
		if mark.Position != 0 {
			positions[set] = mark.Position
		}
		if mark.HistoryID != 0 {
			histories[set] = mark.HistoryID
		}
		if commits[set] = mark.Index; mark.Generation > 0 {
			generations[set] = mark.Generation
		}
	}
	if maps.Equal(commits, s.WitnessedCommits) && maps.Equal(generations, s.WitnessedGenerations) {
		return nil
	}
	return h.commitCommand(controlstate.Command{Commits: commits, Generations: generations, Histories: histories, Positions: positions})
}

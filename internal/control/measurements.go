package control

import (
	"context"
	"fmt"
	"maps"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// setFigures are the measured figures of a set that the control group logs.
type setFigures struct {
	Stored, Sealed clustermap.Tally
	AvailableBytes int64
	Time           time.Time // by the clock of the leader that measured them
}

// measureCluster collects the planner's input from every live set and node.
func (h *healthMonitor) measureCluster(ctx context.Context, m *clustermap.Map) (clustermap.Measurements, error) {
	ctx, cancel := context.WithTimeout(ctx, setCallTimeout)
	defer cancel()
	var pollNumber uint64 // a large cluster fills slowly, so its periodic measurements suffice
	if len(m.Nodes) <= largeClusterNodeCount {
		pollNumber = h.requestNodePoll(0)
	}
	sets := m.ListLiveSets()
	usages, errs := mapConcurrently(sets, func(set clustermap.SetID) (clustermap.SetUsage, error) {
		return h.catalogs.GetUsage(ctx, set)
	})
	h.waitForNodes(m.ListMemberNodes(), deliveryTimeout, func(observation nodeObservation) bool {
		return observation.isDown() || observation.err == nil && observation.pollNumber >= pollNumber
	})
	measured := h.takeSnapshot(0).measureSpace()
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

// collectDriveSpace returns the last measurement of every drive that has one.
func (h *healthMonitor) collectDriveSpace(m *clustermap.Map) map[clustermap.DriveID]clustermap.DriveSpace {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return collectDriveSpace(m, h.nodes)
}

// recordSetFigures logs the figures of the sets if the versions of one have changed.
func (h *healthMonitor) recordSetFigures() error {
	snapshot := h.takeSnapshot(0)
	figures := map[clustermap.SetID]setFigures{}
	for _, set := range snapshot.assessSets() {
		if !set.figures.Time.IsZero() {
			figures[set.id] = set.figures
		}
	}
	hasSameVersions := func(a, b setFigures) bool { return a.Stored == b.Stored && a.Sealed == b.Sealed }
	if maps.EqualFunc(figures, snapshot.SetFigures, hasSameVersions) {
		return nil
	}
	return h.commitCommand(command{Figures: figures})
}

// recordCommits logs each set's applied position. A set that restarts compares its best log with it, to detect a rollback.
func (h *healthMonitor) recordCommits() error {
	s := h.getState()
	commits, generations := map[clustermap.SetID]uint64{}, map[clustermap.SetID]uint64{}
	for _, set := range s.Map.ListLiveSets() {
		summary, mark := h.getSetObservation(set).summary, s.getWitnessedMark(set)
		if s.Map.GetFormatVersion() < clustermap.FormatVersion3 {
			summary.Generation = 0
		}
		mark.Advance(clustermap.CommitMark{Generation: summary.Generation, Index: summary.AppliedIndex})
		if commits[set] = mark.Index; mark.Generation > 0 {
			generations[set] = mark.Generation
		}
	}
	if maps.Equal(commits, s.WitnessedCommits) && maps.Equal(generations, s.WitnessedGenerations) {
		return nil
	}
	return h.commitCommand(command{Commits: commits, Generations: generations})
}

func collectDriveSpace(
	m *clustermap.Map, nodes map[clustermap.NodeID]nodeObservation,
) map[clustermap.DriveID]clustermap.DriveSpace {
	space := make(map[clustermap.DriveID]clustermap.DriveSpace, len(m.Drives))
	for index := range m.Drives {
		drive := &m.Drives[index]
		observation := nodes[drive.Node]
		if report := observation.findDriveReport(drive); report.hasSizes() {
			space[drive.ID] = clustermap.DriveSpace{TotalBytes: report.TotalBytes,
				AvailableBytes: report.AvailableBytes, FilesystemID: report.FilesystemID}
		}
	}
	return space
}

// measureSpace returns the planner's input, except for the usage of the slots.
func (s *clusterSnapshot) measureSpace() clustermap.Measurements {
	measured := clustermap.Measurements{Space: s.collectDriveSpace(),
		CatalogSpace: map[clustermap.SetID]int64{}, Unavailable: map[clustermap.SetID]bool{}}
	for _, set := range s.assessSets() {
		measured.Unavailable[set.id] = s.sets[set.id].err != nil ||
			set.countMembers(memberHealth.isWorking) < set.pool.DataShards
		switch summary := set.summary; {
		case summary == nil:
		case summary.CatalogFull:
			measured.CatalogSpace[set.id] = 0
		case summary.CatalogAvailableBytes > 0: // a new leader has not measured it yet
			measured.CatalogSpace[set.id] = summary.CatalogAvailableBytes
		}
	}
	return measured
}

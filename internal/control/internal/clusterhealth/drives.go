package clusterhealth

import (
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
)

// NodeLocation is the part of a node's entry in the map that its configuration decides.
type NodeLocation struct {
	Address  string `json:"Address"`
	Endpoint string `json:"Endpoint"`
	Rack     string `json:"Rack"`
}

// ListSpareDrives returns the working drives of a node that belong to no set.
func (s *Snapshot) ListSpareDrives(node clustermap.NodeID) []DriveReport {
	if !s.Map.IsMember(node) || s.GetNodeState(node) != HealthUp {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.Nodes[node].Report.Drives), func(report DriveReport) bool {
		return !report.HasSizes() || s.Map.GetDriveByUUID(report.UUID) != nil
	})
}

// FindSwappedDrive returns the newly formatted drive that is where a member's drive has gone missing, or nil.
func (s *Snapshot) FindSwappedDrive(member MemberHealth) *DriveReport {
	if member.State != HealthFailed || member.report != nil {
		return nil
	}
	observation := s.Nodes[member.Node]
	for _, spare := range s.ListSpareDrives(member.Node) {
		if spare.Path == observation.findDrivePath(s.Map, s.Map.GetDrive(member.Drive)) {
			return &spare
		}
	}
	return nil
}

// IsFormerDrive reports whether the drive was once a member of a set.
func (s *Snapshot) IsFormerDrive(report *DriveReport) bool {
	return slices.ContainsFunc(s.Map.FormerDrives, func(former clustermap.FormerDrive) bool {
		return former.UUID == report.UUID
	})
}

// CollectDriveSpace returns the last measurement of every drive that has one, and marks those that have failed or are missing.
func CollectDriveSpace(
	m *clustermap.Map, nodes map[clustermap.NodeID]NodeObservation,
) map[clustermap.DriveID]clustermap.DriveSpace {
	space := make(map[clustermap.DriveID]clustermap.DriveSpace, len(m.Drives))
	for index := range m.Drives {
		drive := &m.Drives[index]
		observation := nodes[drive.Node]
		if report := observation.FindDriveReport(drive); report.HasSizes() {
			space[drive.ID] = clustermap.DriveSpace{TotalBytes: report.TotalBytes,
				AvailableBytes: report.AvailableBytes, FilesystemID: report.FilesystemID}
		} else if report != nil && report.Failed || report == nil && observation.Report.Incarnation != "" {
			space[drive.ID] = clustermap.DriveSpace{TotalBytes: drive.TotalBytes, AvailableBytes: drive.TotalBytes, IsFailed: true}
		}
	}
	return space
}

// MeasureSpace returns the planner's input, except for the usage of the slots.
func (s *Snapshot) MeasureSpace() clustermap.Measurements {
	measured := clustermap.Measurements{Space: s.collectDriveSpace(), Speeds: s.collectSpeeds(),
		CatalogSpace: map[clustermap.SetID]int64{}, Unavailable: map[clustermap.SetID]bool{}, FullStaging: map[clustermap.SetID]bool{},
		Catalogs: map[clustermap.SetID]clustermap.CatalogUsage{}}
	for _, set := range s.AssessSets() {
		measured.Unavailable[set.ID] = s.Sets[set.ID].Err != nil ||
			set.CountMembers(MemberHealth.IsWorking) < set.Pool.DataShards
		measured.FullStaging[set.ID] = set.CountMembers(func(member MemberHealth) bool {
			observation := s.Nodes[member.Node]
			return observation.HasFault(fault.StagingFull, set.ID)
		}) > set.Pool.ParityShards
		if summary := set.summary; summary != nil {
			measured.Catalogs[set.ID] = clustermap.CatalogUsage{Bytes: summary.CatalogBytes, IsInCatalogDirectory: summary.Archive != nil}
		}
		switch summary := set.summary; {
		case summary == nil:
		case summary.CatalogFull:
			measured.CatalogSpace[set.ID] = 0
		case summary.CatalogAvailableBytes > 0: // a new leader has not measured it yet
			measured.CatalogSpace[set.ID] = summary.CatalogAvailableBytes
		}
	}
	return measured
}

package objects

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// inspectPageVersions is the size of a listing's page.
const inspectPageVersions = 1000

// Inspection is one page of a key's versions, newest first, with the extents that hold them.
type Inspection struct {
	Slot      clustermap.Slot  `json:"slot"`
	OwnerSet  clustermap.SetID `json:"owner_set"`
	OwnerPool string           `json:"owner_pool"`
	Versions  []VersionReport  `json:"versions"`
	Extents   []ExtentReport   `json:"extents"`
	// Next is the argument after for the next page. It is zero on the last page, which is empty.
	Next record.Sequence `json:"next,omitzero"`
}

// VersionReport says where one version's body is. Set is zero if it has no local body.
type VersionReport struct {
	VersionID    string           `json:"version_id"`
	ModTime      time.Time        `json:"last_modified"`
	IsMarker     bool             `json:"delete_marker"`
	Size         int64            `json:"size"`
	ETag         string           `json:"etag,omitempty"`
	IsBodyLost   bool             `json:"body_lost,omitempty"`
	Tier         string           `json:"tier,omitempty"`
	RemoteObject string           `json:"remote_object,omitempty"`
	Set          clustermap.SetID `json:"set,omitempty"`
	Pool         string           `json:"pool,omitempty"`
	Ranges       []RangeReport    `json:"ranges,omitempty"`
}

// RangeReport is a record.Range.
type RangeReport struct {
	Extent record.ExtentID `json:"extent"`
	Offset int64           `json:"offset"`
	Length int64           `json:"length"`
}

// ExtentReport describes the shards of one extent, data shards first. A dropped extent has none.
type ExtentReport struct {
	Set          clustermap.SetID `json:"set"`
	ID           record.ExtentID  `json:"extent"`
	DataShards   int              `json:"data_shards"`
	ParityShards int              `json:"parity_shards"`
	Shards       []ShardReport    `json:"shards"`
}

// ShardReport is what a drive knows about a shard without reading it.
type ShardReport struct {
	Node  string             `json:"node"`
	Drive clustermap.DriveID `json:"drive"`
	State string             `json:"state"` // ok, unreachable, missing or damaged
}

// Inspect reports on the versions of a key that are older than after (zero for all).
func (s *Service) Inspect(ctx context.Context, target catalog.Target, after record.Sequence) (*Inspection, error) {
	versions, err := s.ListHistory(ctx, target, after, inspectPageVersions)
	if err != nil {
		return nil, err
	}
	inspection := &Inspection{Versions: []VersionReport{}, Extents: []ExtentReport{}}
	inspection.Slot, inspection.OwnerSet = s.GetOwner(target.Bucket, target.Key)
	inspection.OwnerPool = s.getPoolName(inspection.OwnerSet)
	extentIDs := map[clustermap.SetID][]record.ExtentID{}
	for _, version := range versions {
		inspection.Versions, inspection.Next = append(inspection.Versions, s.describeVersion(&version)), version.Sequence
		for _, span := range version.Location {
			extentIDs[version.BodySet] = append(extentIDs[version.BodySet], span.Extent)
		}
	}
	for _, set := range s.view.GetMap().Sets {
		if ids := extentIDs[set.ID]; len(ids) > 0 {
			slices.Sort(ids)
			reports, err := s.inspectExtents(ctx, &set, slices.Compact(ids))
			if err != nil {
				return nil, err
			}
			inspection.Extents = append(inspection.Extents, reports...)
		}
	}
	return inspection, nil
}

func (s *Service) describeVersion(version *catalog.Version) VersionReport {
	report := VersionReport{
		VersionID: version.VersionID(), ModTime: time.Unix(0, version.ModTime).UTC(), IsMarker: version.Marker, Size: version.Size,
		Tier: version.Remote.Tier, RemoteObject: version.Remote.Object, Set: version.BodySet, Pool: s.getPoolName(version.BodySet),
	}
	report.IsBodyLost = version.GetStoredSize() > 0 && len(version.Location) == 0 && !version.IsTiered()
	if remote := s.view.GetSettings().GetTier(report.Tier); remote != nil {
		report.RemoteObject = remote.FormatObjectKey(report.RemoteObject)
	}
	if !version.Marker {
		report.ETag = version.ETag()
	}
	for _, span := range version.Location {
		report.Ranges = append(report.Ranges, RangeReport(span))
	}
	return report
}

func (s *Service) getPoolName(id clustermap.SetID) string {
	if clusterMap := s.view.GetMap(); clusterMap.GetSet(id) != nil {
		return clusterMap.GetSetPool(id).Name
	}
	return ""
}

func (s *Service) inspectExtents(ctx context.Context, set *clustermap.Set, ids []record.ExtentID) (reports []ExtentReport, err error) {
	maintainer, err := s.extents.NewMaintainer(ctx, set.ID)
	if err != nil {
		return nil, err
	}
	statuses := maintainer.GetStatuses(ctx)
	for _, id := range ids {
		descriptor, _, err := s.GetExtent(ctx, set.ID, id)
		if err != nil {
			return nil, err
		}
		report := ExtentReport{Set: set.ID, ID: id, DataShards: descriptor.Layout.DataShards, ParityShards: descriptor.Layout.ParityShards}
		states := listShardStates(ctx, maintainer, statuses, descriptor)
		for shard, member := range descriptor.Layout.Members {
			shardReport := ShardReport{Drive: set.Members[member].Drive, State: states[shard]}
			if node := s.view.GetMap().GetNode(set.Members[member].Node); node != nil {
				shardReport.Node = node.Name
			}
			report.Shards = append(report.Shards, shardReport)
		}
		reports = append(reports, report)
	}
	return reports, nil
}

// listShardStates returns the ShardReport.State of each shard. statuses is indexed by member.
func listShardStates(ctx context.Context, maintainer *extent.Maintainer, statuses []extent.DriveStatus, descriptor extent.Descriptor) (states []string) {
	listings := make([]map[record.ExtentID]int64, len(statuses))
	for _, member := range descriptor.Layout.Members {
		if statuses[member].Incarnation != 0 {
			listings[member], _ = maintainer.ListShards(ctx, int(member), descriptor.ID, descriptor.ID) // nil after a failure
		}
	}
	incomplete := extent.FindIncompleteMembers(descriptor, listings)
	for _, member := range descriptor.Layout.Members {
		switch status := &statuses[member]; {
		case listings[member] == nil:
			states = append(states, "unreachable")
		case slices.Contains(status.Damaged, descriptor.ID):
			states = append(states, "damaged")
		case descriptor.Closed && incomplete.Contains(int(member)) && !slices.Contains(status.Unfinished, descriptor.ID):
			states = append(states, "missing")
		default:
			states = append(states, "ok")
		}
	}
	return states
}

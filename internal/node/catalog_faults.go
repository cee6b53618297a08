package node

import (
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/catalog/statemachine"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/reserve"
)

// catalogProbeName is written to tell a failed catalog-dir from one bad block in it.
const catalogProbeName = "probe"

// describeCatalogLocation names the filesystem of the drive's catalog replica for an operator.
func (d *localDrive) describeCatalogLocation() string {
	if d.node.config.CatalogFS != nil {
		_, path := d.node.config.CatalogFS.GetPebbleFS(".")
		return "catalog-dir " + path
	}
	return "drive " + d.Path
}

func (d *localDrive) setCatalogReport(kind fault.Kind, set clustermap.SetID, cause, remedy string) {
	d.node.faults.SetReport(fault.Report{Kind: kind, Subject: d.Path, Set: uint32(set), Cause: cause, Remedy: remedy})
}

func (d *localDrive) reportCatalogSpace(set clustermap.SetID, level reserve.Level) {
	if level < reserve.LevelFull {
		d.node.faults.ClearReport(fault.KindCatalogFull, d.Path)
		return
	}
	effect := "new versions; reads and deletes use a reserve"
	remedy := "delete versions, add a pool and rebalance, or free space on that filesystem"
	switch level {
	case reserve.LevelCritical, reserve.LevelDepleted:
		effect = "new versions, delete markers and other deletes that add records; reads and deletes by version ID use the last half of a reserve"
	case reserve.LevelExhausted:
		effect, remedy = "writes and deletes, because its reserve is used up", "free space on that filesystem, or enlarge it"
	}
	d.setCatalogReport(fault.KindCatalogFull, set, fmt.Sprintf(
		"%s has no space or inodes left for the catalog of set %d; unless most of its voters have ample room, the set refuses %s",
		d.describeCatalogLocation(), set, effect), remedy)
}

// reportDivergedVoters must be repeated every replicaReportInterval, because its reports expire.
func (n *Node) reportDivergedVoters(set *catalogserver.Set) {
	var uncompared []string
	for _, id := range set.ListUncomparedVoters() {
		if voter := n.agent.GetMap().GetNode(id); voter != nil {
			uncompared = append(uncompared, voter.Name)
		}
	}
	if len(uncompared) > 0 && set.Group().IsLeader() {
		n.faults.SetReportFor(3*replicaReportInterval, fault.NewCatalogUncomparedReport(uint32(set.ID()), uncompared))
	}
	for _, id := range set.ListDivergedVoters() {
		if voter := n.agent.GetMap().GetNode(id); voter != nil {
			n.faults.SetReportFor(3*replicaReportInterval, fault.NewCatalogDivergedReport(uint32(set.ID()), voter.Name))
		}
	}
}

func (d *localDrive) reportStoppedReplica(set clustermap.SetID, cause error) {
	remedy := "none if it recovers by itself; otherwise see the node's log"
	if reserve.IsNoSpace(cause) {
		remedy = fmt.Sprintf("free space on the filesystem of %s, or enlarge it", d.describeCatalogLocation())
		if opened := d.opened.Load(); opened != nil && statemachine.IsRestoreFailure(cause) {
			directory := driveCatalogDirectory
			if d.node.config.CatalogFS != nil {
				directory = getCatalogDirectory(opened.GetUUID())
			}
			remedy += fmt.Sprintf(": a snapshot needs room for a second copy of the catalog. Otherwise, only while every other node of the set "+
				"is healthy, stop this node, move the directory %s to another filesystem, and start it", directory)
		}
	}
	d.setCatalogReport(fault.KindCatalogStopped, set,
		fmt.Sprintf("the catalog replica of set %d on %s has stopped: %v", set, d.describeCatalogLocation(),
			cause), remedy)
}

// failForDeviceError fails the drive whose replica has met a device error. If catalog-dir
// as a whole no longer takes writes, it fails every drive of the node, since all use it.
func (d *localDrive) failForDeviceError(opened *drive.Drive, cause error) {
	external := d.node.config.CatalogFS
	if external == nil {
		opened.MarkFailed(cause)
		return
	}
	probeErr := drive.WriteFile(external, catalogProbeName+"-"+opened.GetUUID(), markerVersion, nil)
	for _, local := range d.node.drives {
		working := local.getWorkingDrive()
		if working == nil || local != d && !drive.IsDeviceError(probeErr) {
			continue
		}
		local.setCatalogReport(fault.KindCatalogDirectoryFailed, local.getAttachedSet(),
			fmt.Sprintf("drive %s is out of service because the device of catalog-dir has failed: %v", local.Path,
				cause),
			"keep the drive; repair or replace the device of catalog-dir and restart the node, which copies its catalogs from the other voters")
		working.MarkFailed(fmt.Errorf("catalog-dir: %w", cause))
	}
}

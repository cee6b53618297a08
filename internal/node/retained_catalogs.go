package node

import (
	"errors"
	"path"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// keepReplica vacates the directory of a replica that has stopped with replica.ErrSuperseded.
func (d *localDrive) keepReplica(set clustermap.SetID, location catalogLocation) error {
	if err := d.node.getReplicaStorage(set, location).Keep(); err != nil {
		return err
	}
	d.logger.Warn("keeping a superseded catalog replica under another name, until `poolstore cluster release-extents`", "set", set)
	return nil
}

// reportRetainedCatalogs updates the fault about the kept catalogs of location, and frees their reserves.
func (n *Node) reportRetainedCatalogs(set clustermap.SetID, location catalogLocation) (hasRetainedReplicas bool) {
	kept, err := n.getReplicaStorage(set, location).ListRetainedReplicas()
	if err != nil {
		return false // The replicas report a device error.
	}
	for _, directory := range kept {
		_ = location.filesystem.RemoveAll(catalogserver.GetReserveDirectory(directory)) // It holds no data.
	}
	_, root := location.filesystem.GetPebbleFS(".")
	n.faults.UpdateRetainedReplicas(uint32(set), path.Join(root, location.directory), kept)
	return len(kept) > 0
}

// deleteRetainedCatalogs implements control.Services.DeleteRetainedCatalogs.
func (n *Node) deleteRetainedCatalogs(set clustermap.SetID) (err error) {
	var locations []catalogLocation
	for _, local := range n.drives {
		if assigned, opened := local.getAssignment(), local.getWorkingDrive(); assigned != nil && opened != nil && assigned.Set == set {
			locations = append(locations, n.getCatalogLocation(opened))
		}
	}
	for _, former := range n.agent.GetMap().FormerDrives {
		if former.Set == set && n.config.CatalogFS != nil {
			locations = append(locations, catalogLocation{n.config.CatalogFS, getCatalogDirectory(former.UUID)})
		}
	}
	for _, location := range locations {
		err = errors.Join(err, n.getReplicaStorage(set, location).DeleteRetainedReplicas())
		n.reportRetainedCatalogs(set, location)
	}
	return err
}

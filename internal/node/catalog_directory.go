package node

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// mountMarker, on a drive, holds the catalogMount under which its catalog last opened.
	mountMarker = "catalog.mount"
	// formerDriveSweepInterval is short next to the rebuild that a sweep waits for. A sweep lists one directory.
	formerDriveSweepInterval = 30 * time.Second
)

// catalogMount says which filesystem held a catalog-dir.
type catalogMount struct {
	Directory  string `json:"Directory"`
	MountPoint string `json:"MountPoint"`
}

// getCatalogDirectory returns the directory within Config.CatalogFS that holds the catalog replica of a drive.
func getCatalogDirectory(driveUUID string) string { return "catalog-" + driveUUID }

func (n *Node) getCatalogMount() catalogMount {
	_, directory := n.config.CatalogFS.GetPebbleFS(".")
	return catalogMount{directory, n.config.CatalogMountPoint}
}

func readCatalogMount(opened *drive.Drive) (mount catalogMount) {
	if encoded, err := drive.ReadFile(opened, mountMarker, markerVersion); err == nil {
		_ = json.Unmarshal(encoded, &mount) // An unreadable marker is written again.
	}
	return mount
}

func (d *localDrive) recordCatalogMount(opened *drive.Drive) {
	if mount := d.node.getCatalogMount(); readCatalogMount(opened) != mount {
		encoded, err := json.Marshal(mount)
		if err := errors.Join(err, drive.WriteFile(opened, mountMarker, markerVersion, encoded)); err != nil {
			d.logger.Warn("cannot record the mount point of catalog-dir", "error", err)
		}
	}
}

// prepareCatalogDirectory refuses a catalog-dir whose SSD is not mounted. The node would
// copy its catalogs to the filesystem below, and their intact replicas would lose their votes.
func (n *Node) prepareCatalogDirectory() error {
	if n.config.CatalogFS == nil {
		return nil
	}
	current, isMissing := n.getCatalogMount(), isDirectoryMissing(n.config.CatalogFS, ".")
	for _, local := range n.drives {
		opened := local.getWorkingDrive()
		if opened == nil || !isDirectoryMissing(n.config.CatalogFS, getCatalogDirectory(opened.GetUUID())) {
			continue
		}
		_, createdErr := drive.ReadFile(opened, createdMarker, markerVersion)
		switch recorded := readCatalogMount(opened); {
		case isMissing && (recorded.Directory != "" || createdErr == nil && isDirectoryMissing(opened, driveCatalogDirectory)):
			return fmt.Errorf("catalog-dir %s does not exist, although drive %s has had its catalog in a catalog-dir; "+
				"mount the SSD or correct the path. Only if the SSD is new, create the directory", current.Directory, local.Path)
		case recorded.Directory == current.Directory && len(current.MountPoint) < len(recorded.MountPoint):
			return fmt.Errorf("catalog-dir %s lacks the catalog of drive %s, because %s is not mounted; "+
				"mount the SSD or a new one there, or choose another catalog-dir", current.Directory, local.Path, recorded.MountPoint)
		}
	}
	if n.config.CreateCatalogDirectory != nil {
		return n.config.CreateCatalogDirectory()
	}
	return nil
}

func isDirectoryMissing(filesystem drive.FS, directory string) bool {
	_, err := filesystem.List(directory)
	return errors.Is(err, fs.ErrNotExist)
}

// sweepFormerDrives deletes what replaced drives have left in catalog-dir, until the node closes.
func (n *Node) sweepFormerDrives() {
	for n.config.CatalogFS != nil && wait.Sleep(n.ctx, formerDriveSweepInterval) == nil {
		names, _ := n.config.CatalogFS.List(".") // The replicas report a device error.
		for _, former := range n.agent.GetMap().FormerDrives {
			if !slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, former.UUID) }) {
				continue
			}
			// Such a catalog stays for an operator, like any other that is kept.
			if n.reportRetainedCatalogs(former.Set, catalogLocation{n.config.CatalogFS, getCatalogDirectory(former.UUID)}) {
				continue
			}
			if err := n.deleteFormerDriveFiles(former); err == nil {
				n.config.Logger.Info("deleted a replaced drive's files in catalog-dir", "uuid", former.UUID, "set", former.Set)
			} else {
				n.config.Logger.Debug("keeping a replaced drive's files in catalog-dir", "uuid", former.UUID, "reason", err)
			}
		}
	}
}

// deleteFormerDriveFiles needs two proofs. The staged pieces are surplus once the set's leader finds
// every member, and so the replacement, complete. replica.Storage has the proof for the catalog.
func (n *Node) deleteFormerDriveFiles(former clustermap.FormerDrive) error {
	ctx, cancel := context.WithTimeout(n.ctx, formerDriveSweepInterval)
	defer cancel()
	status, err := n.services.Load().Repair.GetStatus(ctx, former.Set)
	if err != nil {
		return err
	}
	ssd, directory := n.config.CatalogFS, getCatalogDirectory(former.UUID)
	switch {
	case status.IsChecking || len(status.IncompleteMembers)+status.UnrecoverableCount+status.PendingExtents > 0:
		return errors.New("the set is not rebuilt yet")
	case status.HasRetainedExtents:
		return errors.New("the set has lost log entries, which the drive's catalog and pieces may hold")
	case n.agent.GetMap().GetDriveByUUID(former.UUID) != nil:
		return errors.New("the drive has returned to its set")
	}
	// Several nodes of one machine may share a catalog-dir, and a replaced node's successor may inherit it.
	owner, err := replica.ReadOwner(ssd, catalogserver.GetLogDirectory(directory))
	if err != nil {
		return err
	} else if owner != 0 && owner != n.agent.GetNodeID() && n.agent.GetMap().IsMember(owner) {
		return fmt.Errorf("the replica belongs to node %d", owner)
	}
	storage := n.getReplicaStorage(former.Set, catalogLocation{ssd, directory})
	storage.Node, storage.IsReleased = cmp.Or(owner, storage.Node), true
	if err := storage.Delete(ctx); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := storage.DeleteRemoved(ctx); err != nil {
		return err
	}
	probeName := catalogProbeName + "-" + former.UUID
	return errors.Join(ssd.RemoveAll(GetStagingDirectory(former.UUID)), ssd.RemoveAll(probeName), ssd.RemoveAll(probeName+".tmp"),
		ssd.RemoveAll(getSSDMarkerName(former.UUID)))
}

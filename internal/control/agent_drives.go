package control

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/controlstate"
	"github.com/poolstore/poolstore/internal/drive"
)

// nodeStateFile holds a complete publication. Every drive has a copy, so the node
// keeps its identity and its newest map while any one drive survives.
const nodeStateFile = "control/node"

func (a *Agent) listWorkingDrives() []LocalDrive {
	return slices.DeleteFunc(slices.Clone(a.config.GetDrives()), func(local LocalDrive) bool { return local.Failed })
}

// loadPublication returns the newest readable copy of the state file, or nil if no drive has one.
func (a *Agent) loadPublication() (*publication, error) {
	var newest *publication
	var newestPath string
	for _, local := range a.listWorkingDrives() {
		stored := &publication{}
		switch err := readDocumentFile(local.FS, nodeStateFile, stored); {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, drive.ErrUnknownVersion) || drive.IsResourceError(err):
			// Without its identity, the server would offer its drives to `pool add` as empty ones.
			return nil, fmt.Errorf("drive %s: %w", local.Path, err)
		case err != nil:
			a.config.Logger.Warn("ignoring a damaged copy of the cluster map", "drive", local.Path, "error", err)
		case newest != nil && (stored.ClusterID != newest.ClusterID || stored.Recipient != newest.Recipient):
			return nil, fmt.Errorf("drive %s belongs to node %d of cluster %s, but drive %s belongs to node %d of "+
				"cluster %s; remove or erase the one that does not belong here",
				local.Path, stored.Recipient, stored.ClusterID, newestPath, newest.Recipient, newest.ClusterID)
		case newest == nil || stored.Stamp.Version > newest.Stamp.Version:
			newest, newestPath = stored, local.Path
		}
	}
	return newest, nil
}

// CheckDriveOwner returns an error if a drive holds the state of another node or
// cluster. Using it would overwrite that state and mistake its files for this set's.
func (a *Agent) CheckDriveOwner(filesystem drive.FS) error {
	var stored publication
	switch err := readDocumentFile(filesystem, nodeStateFile, &stored); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return err
	case stored.ClusterID != a.GetMap().ClusterID || stored.Recipient != a.GetNodeID():
		return fmt.Errorf("the drive belongs to node %d of cluster %s; remove or erase it", stored.Recipient,
			stored.ClusterID)
	}
	return nil
}

// persistView stores the view on the working drives. The caller holds adoptLock.
func (a *Agent) persistView(id clustermap.NodeID) error {
	view := a.view.Load()
	return a.store.storeView(a.ctx, a.listWorkingDrives(), view.stamp.Version, func() ([]byte, error) {
		return encodeDocument(view.buildPublication(id, controlstate.Stamp{}))
	})
}

package control

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
)

// nodeStateFile holds a complete publication, whose settings may be in a file of nodeDirectory. Every
// drive has a copy, so the node keeps its identity and its newest map while any one drive survives.
const (
	nodeDirectory = "control"
	nodeStateFile = nodeDirectory + "/node"
)

func (a *Agent) listWorkingDrives() []LocalDrive {
	return slices.DeleteFunc(slices.Clone(a.config.GetDrives()), func(local LocalDrive) bool { return local.Failed })
}

// storedPublication is the state file of one drive.
type storedPublication struct {
	*publication
	drive LocalDrive
}

// loadPublication returns the newest readable copy of the state file and its settings, or nil if no drive has one.
func (a *Agent) loadPublication() (*publication, error) {
	var copies []storedPublication
	for _, local := range a.listWorkingDrives() {
		stored := &publication{}
		if err := readDocumentFile(local.FS, nodeStateFile, stored); err != nil {
			if err := a.handleUnreadableCopy(local, err); err != nil {
				return nil, err
			}
			continue
		}
		if copies = append(copies, storedPublication{stored, local}); stored.ClusterID != copies[0].ClusterID || stored.Recipient != copies[0].Recipient {
			return nil, fmt.Errorf("drive %s belongs to node %d of cluster %s, but drive %s belongs to node %d of "+
				"cluster %s; remove or erase the one that does not belong here",
				local.Path, stored.Recipient, stored.ClusterID, copies[0].drive.Path, copies[0].Recipient, copies[0].ClusterID)
		}
	}
	slices.SortStableFunc(copies, func(a, b storedPublication) int { return cmp.Compare(b.StateVersion.Version, a.StateVersion.Version) })
	for _, stored := range copies {
		var err error
		if stored.SettingsFile != nil {
			stored.resolvedSettings, err = stored.SettingsFile.loadSettings(stored.drive.FS, nodeDirectory)
		}
		if err == nil {
			return stored.publication, nil
		}
		if err := a.handleUnreadableCopy(stored.drive, err); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// handleUnreadableCopy returns an error if the node must not start without the copy that has failed with err.
func (a *Agent) handleUnreadableCopy(local LocalDrive, err error) error {
	switch {
	case errors.Is(err, drive.ErrUnknownVersion) || drive.IsResourceError(err):
		// Without its identity, the server would offer its drives to `pool add` as empty ones.
		return fmt.Errorf("drive %s: %w", local.Path, err)
	case !errors.Is(err, fs.ErrNotExist):
		a.config.Logger.Warn("ignoring a damaged copy of the cluster map", "drive", local.Path, "error", err)
		a.store.markDamaged(local.UUID)
	}
	return nil
}

func readNodeReference(filesystem drive.FS) (*settingsFile, error) {
	var stored publication
	err := readDocumentFile(filesystem, nodeStateFile, &stored)
	return stored.SettingsFile, err
}

// writeView replaces the state file of node id on one drive. It rewrites the settings if isDamaged.
func writeView(filesystem drive.FS, id clustermap.NodeID, view *viewState, isDamaged bool) error {
	var committed *settingsFile
	if view.settings.value.HasDigest() && !isDamaged {
		committed, _ = readNodeReference(filesystem) // Without it, the settings are written in full.
	}
	return storeSettings(filesystem, nodeDirectory, committed, view.settings.value, func(next *settingsFile) error {
		p := view.buildPublication(id, view.stateVersion.KeepSettingsBases())
		p.SettingsFile = next
		return writeDocumentFile(filesystem, nodeStateFile, p)
	})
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
	return a.store.storeView(a.ctx, a.listWorkingDrives(), view.stateVersion.Version, func(filesystem drive.FS, isDamaged bool) error {
		return writeView(filesystem, id, view, isDamaged)
	})
}

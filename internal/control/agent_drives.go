package control

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent"
)

// nodeStateFile holds a complete publication. Every drive has a copy, so the node
// keeps its identity and its newest map while any one drive survives.
const nodeStateFile = "control/node"

var errNotPersisted = errors.New("cannot store the cluster map on any drive")

// driveReport is the measured state of one local drive.
type driveReport struct {
	clustermap.DriveSpec
	AvailableBytes int64 // for bodies, which leave a reserve to the catalog
	Failed         bool  `json:",omitempty"`
	Recovering     bool  `json:",omitempty"`
}

func (a *Agent) listWorkingDrives() []LocalDrive {
	return slices.DeleteFunc(slices.Clone(a.config.GetDrives()), func(local LocalDrive) bool { return local.Failed })
}

func (a *Agent) measureDrives() []driveReport {
	var reports []driveReport
	for _, local := range a.config.GetDrives() {
		report := driveReport{DriveSpec: clustermap.DriveSpec{UUID: local.UUID, Path: local.Path}, Failed: local.Failed, Recovering: local.Recovering || a.isVoterRecovering(local)}
		if !local.Failed {
			usage, err := local.FS.GetUsage()
			report.TotalBytes, report.FilesystemID = usage.TotalBytes, usage.FilesystemID
			report.AvailableBytes = max(usage.AvailableBytes-extent.GetReservedBytes(usage.TotalBytes), 0)
			report.Failed = err != nil
		}
		reports = append(reports, report)
	}
	return reports
}

// loadPublication returns the newest readable copy of the state file, or nil if no drive has one.
func (a *Agent) loadPublication() (*publication, error) {
	var newest *publication
	var newestPath string
	for _, local := range a.listWorkingDrives() {
		stored := &publication{}
		switch err := readDocumentFile(local.FS, nodeStateFile, stored); {
		case errors.Is(err, fs.ErrNotExist):
		case errors.Is(err, drive.ErrUnknownVersion):
			return nil, fmt.Errorf("drive %s: %w", local.Path, err)
		case err != nil:
			a.config.Logger.Warn("ignoring a damaged copy of the cluster map", "drive", local.Path, "error", err)
		case newest != nil && (stored.ClusterID != newest.ClusterID || stored.Recipient != newest.Recipient):
			return nil, fmt.Errorf("drive %s belongs to node %d of cluster %s, but drive %s belongs to node %d of cluster %s; remove or erase the one that does not belong here",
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
		return fmt.Errorf("the drive belongs to node %d of cluster %s; remove or erase it", stored.Recipient, stored.ClusterID)
	}
	return nil
}

// persistView writes the view to every working drive, and succeeds if one write
// does. The caller holds adoptLock.
func (a *Agent) persistView(id clustermap.NodeID) error {
	view, drives := a.view.Load(), a.listWorkingDrives()
	isNewDrive := func(local LocalDrive) bool { return !slices.Contains(a.persistedDrives, local.UUID) }
	if view.stamp.Version == a.persistedVersion && a.persistedDrives != nil && !slices.ContainsFunc(drives, isNewDrive) {
		return nil
	}
	encoded, err := encodeDocument(view.buildPublication(id, stamp{}))
	if err != nil {
		return err
	}
	uuids, errs := mapConcurrently(drives, func(local LocalDrive) (string, error) {
		return local.UUID, drive.WriteFile(local.FS, nodeStateFile, fileVersion, encoded)
	})
	if !slices.Contains(errs, nil) {
		return fmt.Errorf("%w: %w", errNotPersisted, cmp.Or(cmp.Or(errs...), errors.New("every drive has failed")))
	}
	a.persistedVersion, a.persistedDrives = view.stamp.Version, uuids
	return nil
}

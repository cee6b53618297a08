package node

import (
	"context"
	"errors"
	"path"
	"time"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/clustermap"
)

// installationPollInterval is how soon a replica that has opened in the meantime is stopped too.
const installationPollInterval = 100 * time.Millisecond

// installation asks superviseReplica to continue with the restored catalog. It receives one result.
type installation chan error

// getRestoreDirectory returns the directory in which `set restore` builds the location's next replica.
func (l catalogLocation) getRestoreDirectory() string { return l.directory + ".restoring" }

func (d *localDrive) describeCatalogSite(location catalogLocation) archive.CatalogSite {
	return archive.CatalogSite{FS: location.filesystem, RestoreDirectory: location.getRestoreDirectory(), InstallRestored: d.requestInstallation}
}

func (d *localDrive) requestInstallation(ctx context.Context) error {
	result := make(installation, 1)
	d.installation.Store(&result)
	defer d.installation.CompareAndSwap(&result, nil)
	for {
		if set := d.replica.Load(); set != nil && d.installation.Load() == &result {
			_ = set.Close() // runReplica logs the error.
		}
		select {
		case err := <-result:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(installationPollInterval):
		}
	}
}

// installRestoredCatalog serves a pending installation. The replica must not be running.
// After a crash between its two steps the replica opens empty, and the restore can be repeated.
func (d *localDrive) installRestoredCatalog(set clustermap.SetID, location catalogLocation) {
	result := d.installation.Swap(nil)
	if result == nil {
		return
	}
	var err error
	if storage := d.node.getReplicaStorage(set, location); storage.HasEntries() {
		err = storage.Keep()
	} else {
		err = location.filesystem.RemoveAll(location.directory)
	}
	if err == nil {
		err = errors.Join(location.filesystem.Rename(location.getRestoreDirectory(), location.directory),
			location.filesystem.SyncDirectory(path.Dir(location.directory)))
	}
	*result <- err
}

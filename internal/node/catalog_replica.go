package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/reserve"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// Only the first catalog of a founding drive may create the set's Raft group.
	// Otherwise a wrong --catalog-dir on every node would create an empty set, which
	// would then delete its extents as garbage. The drive records that it has had a
	// catalog in createdMarker, and that first catalog holds founderMarker.
	createdMarker = "catalog.created"
	founderMarker = "founder"
	markerVersion = 1

	minReopenDelay = time.Second
	maxReopenDelay = 30 * time.Second
	// replicaReportInterval is the time between two updates of a replica's faults. A replica
	// that has run for that long has replayed its log, and no longer counts as stopped.
	replicaReportInterval = 2 * time.Second
	// obsoleteReplicaDelay lets this node learn of a map that gives it the vote back.
	obsoleteReplicaDelay = time.Minute
	// fullReplicaDiscardInterval limits the snapshots that are sent to a filesystem on which none fits.
	fullReplicaDiscardInterval = time.Hour
)

var errObsoleteReplica = errors.New("the replica's vote has moved to another member")

// catalogLocation is the directory of one replica's log and database.
type catalogLocation struct {
	filesystem drive.FS
	directory  string
}

// superviseReplica keeps the drive's catalog replica running until ctx ends or the drive fails.
func (d *localDrive) superviseReplica(ctx context.Context, opened *drive.Drive, assigned clustermap.Drive) {
	location := catalogLocation{opened, "catalog"}
	if external := d.node.config.CatalogFS; external != nil {
		location = catalogLocation{external, "catalog-" + opened.GetUUID()}
	}
	defer d.node.faults.ClearReport(fault.KindCatalogFull, d.Path)
	defer d.node.faults.ClearReport(fault.KindCatalogStopped, d.Path)
	var lastErr error
	var fullDiscardTime time.Time
	for backoff := (wait.Backoff{Min: minReopenDelay, Max: maxReopenDelay}); ; {
		start := time.Now()
		err := d.runReplica(ctx, opened, assigned, location)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, errObsoleteReplica) {
			d.discardReplica(ctx, assigned.Set, location, "an obsolete")
			continue
		}
		if err == nil { // the watchdog has closed it, and its device responds again
			continue
		}
		d.logger.Error("catalog replica stopped", "set", assigned.Set, "error", err)
		if drive.IsDeviceError(err) {
			d.failForDeviceError(opened, err)
			return
		}
		d.reportStoppedReplica(assigned.Set, err)
		if errors.Is(err, drive.ErrCorrupt) || pebble.IsCorruptionError(err) {
			d.discardReplica(ctx, assigned.Set, location, "a corrupt")
		}
		// A replica that cannot reopen cannot apply or compact the deletes that would free its space.
		if reserve.IsNoSpace(err) && reserve.IsNoSpace(lastErr) && time.Since(start) < maxReopenDelay &&
			time.Since(fullDiscardTime) > fullReplicaDiscardInterval && d.haveOtherVotersSpace(ctx, assigned.Set) {
			fullDiscardTime = time.Now()
			d.discardReplica(ctx, assigned.Set, location, "a full")
		}
		lastErr = err
		if time.Since(start) > maxReopenDelay {
			backoff.Reset()
		}
		if backoff.Sleep(ctx) != nil {
			return
		}
	}
}

// runReplica returns nil if ctx has ended or the replica was closed.
func (d *localDrive) runReplica(
	ctx context.Context, opened *drive.Drive, assigned clustermap.Drive, location catalogLocation,
) error {
	opened.VerifyIdentity()
	if opened.Err() != nil { // a blank replacement is not this drive
		return opened.Err()
	}
	isFirst, err := location.prepareDirectory(opened)
	if err != nil {
		return err
	}
	services, agent := d.node.services.Load(), d.node.agent
	set, err := services.CatalogServer.OpenSet(catalogserver.SetConfig{
		ID: assigned.Set, Node: assigned.Node, FS: location.filesystem, Directory: location.directory,
		LogBytes:     d.node.config.LogBytes,
		MayBootstrap: assigned.Founder && isFirst,
		GetWitnessedCommit: func(ctx context.Context) (uint64, error) {
			return agent.GetWitnessedCommit(ctx, assigned.Set)
		},
		Lead: services.leadSet,
	})
	if err != nil {
		return err
	}
	d.replica.Store(set)
	defer d.replica.Store(nil)
	isObsolete := d.watchReplica(ctx, set, assigned.Node)
	if err := set.Close(); err != nil {
		d.logger.Warn("cannot close the catalog replica", "set", assigned.Set, "error", err)
	}
	if isObsolete {
		return errObsoleteReplica
	}
	return set.Group().Err()
}

// watchReplica keeps the replica's faults current. It returns when ctx ends, the replica stops, or the
// replica is obsolete: its vote has moved to another member, and the set's leader has confirmed that.
func (d *localDrive) watchReplica(
	ctx context.Context, set *catalogserver.Set, node clustermap.NodeID,
) (isObsolete bool) {
	for neededTime := time.Now(); time.Since(neededTime) < obsoleteReplicaDelay; {
		select {
		case <-ctx.Done():
			return false
		case <-set.Group().Done():
			return false
		case <-time.After(replicaReportInterval):
		}
		d.node.faults.ClearReport(fault.KindCatalogStopped, d.Path)
		d.node.faults.ClearReport(fault.KindCatalogDirectoryFailed, d.Path)
		d.reportCatalogSpace(set.ID(), set.GetLocalSpace().Level)
		status, voters := set.Group().GetStatus(), catalog.GetVoters(d.node.agent.GetMap(), set.ID())
		if status.Role != replica.RoleIdle || status.AppliedIndex == 0 || len(voters) == 0 ||
			slices.Contains(voters, node) {
			neededTime = time.Now()
		}
	}
	return true
}

// prepareDirectory reports whether the location holds the drive's first catalog.
func (l catalogLocation) prepareDirectory(opened *drive.Drive) (isFirst bool, err error) {
	founderName := l.directory + "/" + founderMarker
	if _, err := drive.ReadFile(opened, createdMarker, markerVersion); errors.Is(err, fs.ErrNotExist) {
		if err := drive.WriteFile(l.filesystem, founderName, markerVersion, nil); err != nil {
			return false, err
		}
		return true, drive.WriteFile(opened, createdMarker, markerVersion, nil)
	}
	_, err = drive.ReadFile(l.filesystem, founderName, markerVersion)
	if drive.IsDeviceError(err) {
		return false, err
	}
	return err == nil, nil
}

// haveOtherVotersSpace reports whether the set takes new records while this drive's replica is stopped.
func (d *localDrive) haveOtherVotersSpace(ctx context.Context, set clustermap.SetID) bool {
	ctx, cancel := context.WithTimeout(ctx, replicaReportInterval)
	defer cancel()
	summary, err := d.node.services.Load().Catalog.GetSummary(ctx, set)
	return err == nil && !summary.CatalogFull
}

// discardReplica deletes a corrupt, full or obsolete replica, which then rejoins empty. It does so
// only if the set has a quorum without this replica.
func (d *localDrive) discardReplica(
	ctx context.Context, set clustermap.SetID, location catalogLocation, description string,
) {
	ctx, cancel := context.WithTimeout(ctx, maxReopenDelay)
	defer cancel()
	if _, err := d.node.services.Load().Catalog.GetSummary(ctx, set); err != nil {
		d.logger.Error("keeping "+description+" catalog replica, because its set has no quorum", "set", set, "error",
			err)
		return
	}
	// The rename makes the deletion atomic, so a crash cannot leave half a replica.
	filesystem, discarded := location.filesystem, location.directory+".corrupt"
	err := errors.Join(filesystem.RemoveAll(discarded), filesystem.Rename(location.directory, discarded),
		filesystem.SyncDirectory("."))
	if err == nil {
		err = filesystem.RemoveAll(discarded)
	}
	if err != nil {
		d.logger.Error("cannot delete "+description+" catalog replica", "set", set, "error", err)
		return
	}
	d.logger.Warn("deleted "+description+" catalog replica; a voter copies a new one from the set's leader", "set", set)
}

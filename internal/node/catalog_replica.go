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
	// driveCatalogDirectory holds the replica on its drive if the node has no catalog-dir.
	driveCatalogDirectory = "catalog"

	// minReopenDelay keeps a replica that fails at once from spinning.
	minReopenDelay = time.Second
	// maxReopenDelay is how soon a replica runs again after an operator has freed space.
	maxReopenDelay = 30 * time.Second
	// replicaReportInterval is the time between two updates of a replica's faults. A replica
	// that has run for that long has replayed its log, and no longer counts as stopped.
	replicaReportInterval = 2 * time.Second
	// obsoleteReplicaDelay lets this node learn of a map that gives it the vote back.
	obsoleteReplicaDelay = time.Minute
	// corruptRemovalTimeout covers an election, and the new leader's poll and membership change.
	corruptRemovalTimeout = 10 * time.Second
)

var errObsoleteReplica = errors.New("the replica's vote has moved to another member")

// catalogLocation is the directory of one replica's log and database.
type catalogLocation struct {
	filesystem drive.FS
	directory  string
}

func (n *Node) getCatalogLocation(opened *drive.Drive) catalogLocation {
	if external := n.config.CatalogFS; external != nil {
		return catalogLocation{external, getCatalogDirectory(opened.GetUUID())}
	}
	return catalogLocation{opened, driveCatalogDirectory}
}

// superviseReplica keeps the drive's catalog replica running until ctx ends or the drive fails.
func (d *localDrive) superviseReplica(ctx context.Context, opened *drive.Drive, assigned clustermap.Drive) {
	location := d.node.getCatalogLocation(opened)
	if d.node.config.CatalogFS != nil {
		d.recordCatalogMount(opened)
	}
	defer d.node.faults.ClearReport(fault.KindCatalogFull, d.Path)
	defer d.node.faults.ClearReport(fault.KindCatalogStopped, d.Path)
	host, group := d.node.services.Load().Replicas, replica.GroupID(assigned.Set)
	defer host.ClearMark(group)
	stopPeerMarks := d.startPeerMarks(opened, assigned) // A witness answers even while its replica cannot open.
	defer stopPeerMarks()
	for backoff := (wait.Backoff{Min: minReopenDelay, Max: maxReopenDelay}); ; {
		start := time.Now()
		d.installRestoredCatalog(assigned.Set, location)
		d.node.reportRetainedCatalogs(assigned.Set, location)
		err := d.runReplica(ctx, opened, assigned, location)
		if ctx.Err() != nil {
			return
		}
		if errors.Is(err, replica.ErrSuperseded) {
			err = d.keepReplica(assigned.Set, location)
		}
		if errors.Is(err, errObsoleteReplica) {
			d.deleteReplica(ctx, d.node.getReplicaStorage(assigned.Set, location), 0)
			continue
		}
		if err == nil { // it was kept, or the watchdog has closed it and its device responds again
			continue
		}
		d.logger.Error("catalog replica stopped", "set", assigned.Set, "error", err)
		if drive.IsDeviceError(err) {
			d.failForDeviceError(opened, err)
			return
		}
		d.reportStoppedReplica(assigned.Set, err)
		storage := d.node.getReplicaStorage(assigned.Set, location)
		if storage.HasDiverged = errors.Is(err, catalogserver.ErrDiverged); storage.HasDiverged ||
			errors.Is(err, drive.ErrCorrupt) || pebble.IsCorruptionError(err) {
			host.MarkCorrupt(group)
			// If the set cannot remove it, it runs again: the damage may be in a part that recovery does not read.
			d.deleteReplica(ctx, storage, corruptRemovalTimeout)
		} else {
			host.MarkStopped(group, location.filesystem, catalogserver.GetLogDirectory(location.directory))
			if d.node.hasVoteMoved(assigned.Set) {
				d.deleteReplica(ctx, storage, 0)
			} else if err := storage.DeleteRemoved(ctx); err != nil {
				d.logger.Warn("keeping the files of a removed catalog replica", "set", assigned.Set, "reason", err)
			}
		}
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
	mark, err := d.loadCommitMark(opened, location)
	if err != nil {
		return err
	}
	services := d.node.services.Load()
	set, err := services.CatalogServer.OpenSet(catalogserver.SetConfig{
		ID: assigned.Set, Node: assigned.Node, FS: location.filesystem, Directory: location.directory,
		LogBytes:        d.node.config.LogBytes,
		MayBootstrap:    assigned.Founder && isFirst,
		Witness:         setWitness{d.node, assigned.Set, mark},
		Lead:            services.leadSet,
		KeepsSuperseded: true,
	})
	if err != nil {
		return err
	}
	defer context.AfterFunc(d.attachment.Load().ctx, set.Abandon)()
	d.replica.Store(set)
	defer d.replica.Store(nil)
	stopMarkUpdates := mark.startUpdates(set.Group())
	isObsolete := d.watchReplica(ctx, set, location)
	if err := set.Close(); err != nil {
		d.logger.Warn("cannot close the catalog replica", "set", assigned.Set, "error", err)
	}
	stopMarkUpdates() // after Close, so that no commit follows the last mark
	if isObsolete {
		return errObsoleteReplica
	}
	return set.Group().Err()
}

// watchReplica keeps the replica's faults current. It returns when ctx ends, the replica stops, or the
// replica is obsolete: its vote has moved to another member, and the set's leader has confirmed that.
func (d *localDrive) watchReplica(
	ctx context.Context, set *catalogserver.Set, location catalogLocation,
) (isObsolete bool) {
	mayHaveRemovedFiles, mayHaveRestoreFiles := true, true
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
		d.node.reportDivergedVoters(set)
		if mayHaveRemovedFiles {
			mayHaveRemovedFiles = d.node.getReplicaStorage(set.ID(), location).DeleteRemoved(ctx) != nil
		}
		status := set.Group().GetStatus()
		if mayHaveRestoreFiles && status.Leader != 0 && status.Generation > 1 { // from an attempt that another node has overtaken
			mayHaveRestoreFiles = location.filesystem.RemoveAll(location.getRestoreDirectory()) != nil
		}
		if status.Role != replica.RoleIdle || status.AppliedIndex == 0 || !d.node.hasVoteMoved(set.ID()) {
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

// hasVoteMoved reports whether the map gives the votes of set to other nodes.
func (n *Node) hasVoteMoved(set clustermap.SetID) bool {
	voters := catalog.GetVoters(n.agent.GetMap(), set)
	return len(voters) > 0 && !slices.Contains(voters, n.agent.GetNodeID())
}

// isReplicaDriveLost implements replica.HostConfig.IsDriveLost.
func (n *Node) isReplicaDriveLost(group replica.GroupID) bool {
	if n.services.Load() == nil {
		return false
	} else if group == replica.ControlGroup {
		return n.agent.IsVoterDriveLost()
	}
	return !slices.ContainsFunc(n.drives, func(local *localDrive) bool {
		assigned := local.getAssignment()
		return assigned == nil && local.mayReturn() || assigned != nil && replica.GroupID(assigned.Set) == group
	})
}

func (n *Node) getReplicaStorage(set clustermap.SetID, location catalogLocation) replica.Storage {
	current := n.agent.GetMap()
	storage := replica.Storage{
		Host: n.services.Load().Replicas, Group: replica.GroupID(set), Node: n.agent.GetNodeID(),
		FS: location.filesystem, Directory: location.directory, Voters: catalog.GetVoters(current, set),
	}
	if current.GetSet(set) != nil {
		storage.CopyCount = current.GetSetPool(set).ParityShards + 1
	}
	return storage
}

// deleteReplica deletes the stopped replica if, within timeout, replica.Storage finds the
// proof that the set has removed its vote. The replica then reopens empty.
func (d *localDrive) deleteReplica(ctx context.Context, storage replica.Storage, timeout time.Duration) {
	for deadline := time.Now().Add(timeout); ; {
		err := storage.Delete(ctx)
		if err == nil {
			d.logger.Warn("deleted a catalog replica whose vote the set has removed", "set", storage.Group)
			return
		}
		if !time.Now().Before(deadline) || wait.Sleep(ctx, minReopenDelay) != nil {
			d.logger.Warn("keeping the files of a stopped catalog replica", "set", storage.Group, "reason", err)
			return
		}
	}
}

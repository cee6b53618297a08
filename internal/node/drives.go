package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/poolstore/poolstore/internal/archive"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/replica"
)

// driveCheckInterval is how soon a swapped drive is noticed. A check reads one small file.
const driveCheckInterval = 3 * time.Second

// localDrive supervises one configured path, through the drives that it holds over time.
type localDrive struct {
	DriveConfig
	node       *Node
	logger     *slog.Logger
	opened     atomic.Pointer[drive.Drive]       // nil if the path has never been opened
	attachment atomic.Pointer[attachment]        // nil unless serveSet runs
	replica    atomic.Pointer[catalogserver.Set] // see getReplica

	peerMarks      atomic.Pointer[peerMarkFile] // nil unless the drive is attached
	controlReserve atomic.Pointer[controlReserve]
	installation   atomic.Pointer[installation] // nil unless a restored catalog waits

	// ssdMarker detects a rollback of catalog-dir. It is nil unless the drive is attached and the node has one.
	ssdMarker atomic.Pointer[drive.ContinuityMarker]

	ssdWatchdog   *drive.Watchdog // shared by the node's drives; nil without a catalog-dir
	isOpenHung    atomic.Bool     // the first attempt to open the drive has not returned
	isOpenRefused atomic.Bool     // the last attempt to open the drive lacked a resource or timed out
	isRefused     bool            // the last replacement was refused and logged; used by superviseDrive only
}

// openDrives succeeds if any drive works, unless another process or release owns one, or two are copies of each other.
func (n *Node) openDrives() error {
	var errs []error
	ssdWatchdog := n.startSSDWatchdog()
	var openings []func() (*drive.Drive, error)
	for _, config := range n.config.Drives {
		local := &localDrive{
			DriveConfig: config,
			node:        n,
			ssdWatchdog: ssdWatchdog,
			logger:      n.config.Logger.With("drive", config.Path),
		}
		n.drives, openings = append(n.drives, local), append(openings, local.startOpening())
		local.registerMetrics()
		n.workers.Go(local.runWatchdog)
	}
	for index, local := range n.drives {
		opened, err := openings[index]()
		local.recordOpenResult(err)
		if err != nil {
			local.logger.Error("cannot open the drive", "error", err)
			errs = append(errs, fmt.Errorf("drive %s: %w", local.Path, err))
			continue
		}
		if err := local.checkUniqueUUID(opened); err != nil {
			errs = append(errs, errors.Join(err, opened.Close()))
			continue
		}
		local.setOpenedDrive(opened)
	}
	if err := errors.Join(errs...); errors.Is(err, errDuplicateDrive) || errors.Is(err, drive.ErrLocked) || errors.Is(err, drive.ErrUnknownVersion) {
		return err
	}
	if len(errs) == len(n.drives) {
		return errors.Join(append(errs, errors.New("the node has no working drive"))...)
	}
	return nil
}

var errDuplicateDrive = errors.New("one is a copy of the other; keep in --drives only the one that the node has used last")

// checkUniqueUUID refuses a copy of a working drive: the node would write to either, and each would lack the other's shards.
func (d *localDrive) checkUniqueUUID(opened *drive.Drive) error {
	for _, other := range d.node.drives {
		if working := other.getWorkingDrive(); other != d && working != nil && working.GetUUID() == opened.GetUUID() {
			return fmt.Errorf("drives %s and %s have the same UUID %s: %w", other.Path, d.Path, opened.GetUUID(), errDuplicateDrive)
		}
	}
	return nil
}

// upgradeLegacyDrives converts the drives of release 0.1.0, which then refuses them.
func (n *Node) upgradeLegacyDrives() {
	for _, local := range n.drives {
		if opened := local.getWorkingDrive(); opened != nil {
			if err := opened.UpgradeIdentity(); err != nil {
				local.logger.Error("cannot convert the drive from release 0.1.0", "error", err)
				opened.MarkFailed(err)
			}
		}
	}
}

func (d *localDrive) recordOpenResult(err error) {
	d.isOpenRefused.Store(drive.IsResourceError(err) || errors.Is(err, errOpenTimeout))
}

// mayReturn reports whether the drive is out of service for a cause that says nothing about its data.
func (d *localDrive) mayReturn() bool { return d.isOpenRefused.Load() || d.isHung() }

// getWorkingDrive returns nil if the drive is missing or has failed.
func (d *localDrive) getWorkingDrive() *drive.Drive {
	if opened := d.opened.Load(); opened != nil && opened.Err() == nil {
		return opened
	}
	return nil
}

func (n *Node) describeDrives() []control.LocalDrive {
	described := make([]control.LocalDrive, len(n.drives))
	for index, local := range n.drives {
		described[index] = control.LocalDrive{Path: local.Path, Failed: true}
		if opened := local.opened.Load(); opened != nil {
			described[index] = control.LocalDrive{
				Path:   local.Path,
				UUID:   opened.GetUUID(),
				FS:     local.getControlFS(opened),
				Failed: opened.Err() != nil,
				Done:   opened.Failed(),
				Verify: func() { local.verifyDrive(opened) },
			}
		}
		described[index].Failed = described[index].Failed || local.isHung()
		described[index].MayReturn = local.mayReturn()
		described[index].Recovering = local.isRecovering()
	}
	return described
}

// isRecovering reports whether the drive should hold a voter of its set and does not yet.
func (d *localDrive) isRecovering() bool {
	if d.node.services.Load() == nil {
		return false
	}
	assigned := d.getAssignment()
	if assigned == nil ||
		!slices.Contains(
			d.node.agent.GetMap().GetVoters(assigned.Set),
			clustermap.Member{Node: assigned.Node, Drive: assigned.ID},
		) {
		return false
	}
	set := d.getReplica()
	return set == nil ||
		!slices.Contains([]replica.Role{replica.RoleFollower, replica.RoleLeader}, set.Group().GetStatus().Role)
}

// getAssignment returns the map's entry for the drive, or nil if the drive must not serve.
func (d *localDrive) getAssignment() *clustermap.Drive {
	opened, current := d.getWorkingDrive(), d.node.agent.GetMap()
	if opened == nil {
		return nil
	}
	assigned := current.GetDriveByUUID(opened.GetUUID())
	if assigned == nil || assigned.Node != d.node.agent.GetNodeID() || current.GetNode(assigned.Node).Evicted ||
		d.node.GetTransport().IsEvicted() {
		return nil
	}
	return assigned
}

// superviseDrive attaches the drive to its set whenever the map and its health allow.
func (d *localDrive) superviseDrive() {
	for d.node.ctx.Err() == nil {
		changed := d.node.agent.Changed()
		if assigned := d.getAssignment(); assigned != nil {
			d.serveSet(d.opened.Load(), *assigned)
			// A write to the mount point may have failed the drive, which can be back before openReplacement runs.
			if opened := d.opened.Load(); opened.Err() != nil && opened.WasReplaced() {
				d.logger.Info("waiting for a drive to be mounted")
			}
		}
		d.waitForChange(changed)
		if d.getWorkingDrive() == nil {
			d.openReplacement()
		}
	}
}

// waitForChange returns when the map changes, the drive fails or the node closes,
// and otherwise after a periodic check that the same drive is still mounted.
func (d *localDrive) waitForChange(mapChanged <-chan struct{}) {
	var failed <-chan struct{}
	opened := d.getWorkingDrive()
	if opened != nil {
		failed = opened.Failed()
	}
	select {
	case <-mapChanged:
	case <-failed:
	case <-d.node.ctx.Done():
	case <-time.After(driveCheckInterval):
		if opened != nil {
			d.verifyDrive(opened)
		}
	}
}

// verifyDrive fails the drive if it, or its part of catalog-dir, has been swapped, erased or rolled back. It is then
// opened again as after a restart: its replicas recover before they vote, and its set checks its shards and pieces.
func (d *localDrive) verifyDrive(opened *drive.Drive) {
	opened.VerifyIdentity()
	if marker := d.ssdMarker.Load(); marker != nil && !d.isSSDHung() {
		if err := marker.Verify(true); err != nil {
			opened.MarkRolledBack(fmt.Errorf("catalog-dir: %w", err))
		}
	}
}

// openReplacement opens a drive that has appeared at the path. The drive that
// failed stays out of service until it has been unmounted or the process restarts.
func (d *localDrive) openReplacement() {
	if d.isOpenHung.Load() {
		return
	}
	if previous := d.opened.Load(); previous != nil {
		if !previous.WasReplaced() {
			return
		}
		_ = previous.Close() // its filesystem is gone
	}
	wasRefused, err := d.isRefused, d.node.agent.CheckDriveOwner(d.FS)
	d.isRefused = err != nil
	if d.isRefused {
		if !wasRefused {
			d.logger.Error("cannot use the replacement drive", "error", err)
		}
		return
	}
	opened, err := drive.Open(d.FS)
	defer d.recordOpenResult(err)
	if err != nil {
		return
	}
	err = d.checkUniqueUUID(opened)
	if d.isRefused = err != nil; d.isRefused && !wasRefused {
		d.logger.Error("cannot use the replacement drive", "error", err)
	}
	if d.isRefused || opened.UpgradeIdentity() != nil {
		_ = opened.Close() // Nothing has used it.
		return
	}
	d.logger.Info("opened a replacement drive", "uuid", opened.GetUUID())
	d.setOpenedDrive(opened)
}

// GetStagingDirectory returns the directory within Config.CatalogFS that holds the journal of a drive.
func GetStagingDirectory(driveUUID string) string { return "staging-" + driveUUID }

func getSSDMarkerName(driveUUID string) string { return "marker-" + driveUUID }

// getStoreConfig leaves the set to its caller.
func (d *localDrive) getStoreConfig(opened *drive.Drive) drivestore.DriveConfig {
	config := drivestore.DriveConfig{
		UUID: opened.GetUUID(), Path: d.Path, FS: opened, Limit: d.Limit, IsHung: d.isHung, OnFailure: opened.MarkFailed,
	}
	if ssd := d.node.config.CatalogFS; ssd != nil {
		config.Staging = &drivestore.StagingDirectory{FS: ssd, Name: GetStagingDirectory(opened.GetUUID()), Path: "catalog-dir"}
	}
	return config
}

// findDetachedDrive implements drivestore.ServerConfig.FindDetachedDrive.
func (n *Node) findDetachedDrive(uuid string) (drivestore.DriveConfig, bool) {
	for _, local := range n.drives {
		opened := local.getWorkingDrive()
		if opened != nil && opened.GetUUID() == uuid && local.attachment.Load() == nil && !local.isHung() && n.ctx.Err() == nil {
			return local.getStoreConfig(opened), true
		}
	}
	return drivestore.DriveConfig{}, false
}

// serveSet runs the drive's shard server, catalog replica and background tasks
// until the drive loses its assignment.
func (d *localDrive) serveSet(opened *drive.Drive, assigned clustermap.Drive) {
	attached := d.beginAttachment(assigned)
	if attached == nil {
		return
	}
	defer d.endAttachment(attached)

	opened.VerifyIdentity() // writes the first marker; drive.Open must not, because the node may still refuse the drive's format
	if ssd := d.node.config.CatalogFS; ssd != nil {
		marker := drive.NewContinuityMarker(ssd, getSSDMarkerName(opened.GetUUID()))
		defer marker.Close()
		_ = marker.Verify(true) // The next call repeats the comparison.
		d.ssdMarker.Store(marker)
		defer d.ssdMarker.Store(nil)
	}
	config := d.getStoreConfig(opened)
	config.Set = assigned.Set
	detach, err := d.node.services.Load().ExtentServer.AttachUnlessAbandoned(attached.ctx, config)
	if err != nil {
		d.logger.Error("cannot attach the drive", "set", assigned.Set, "error", err)
		return
	}
	defer detach()
	scheduler := d.node.services.Load().ExtentServer.GetScheduler(assigned.Set)
	if scheduler == nil || attached.ctx.Err() != nil { // A spare has replaced the drive.
		return
	}
	defer d.node.services.Load().Archive.AttachDrive(archive.DriveConfig{
		Set: assigned.Set, FS: opened, Scheduler: scheduler, IsHung: d.isHung, Catalog: d.describeCatalogSite(d.node.getCatalogLocation(opened)),
	})()
	d.logger.Info("attached the drive", "set", assigned.Set)

	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(d.node.ctx)
	defer cancel()
	defer context.AfterFunc(attached.ctx, cancel)() // this goroutine may be blocked by the drive
	tasks.Go(func() { d.superviseReplica(ctx, opened, assigned) })
	for ctx.Err() == nil {
		changed := d.node.agent.Changed()
		if current := d.getAssignment(); current == nil || current.ID != assigned.ID {
			break
		}
		d.waitForChange(changed)
	}
	if err := opened.Err(); errors.Is(err, drive.ErrRolledBack) {
		d.logger.Error("the drive was rolled back, and is opened again to catch up", "set", assigned.Set, "error", err)
	} else if err != nil {
		d.logger.Error(
			"taking the drive out of service; replace it, or repair it and restart the node",
			"set",
			assigned.Set,
			"error",
			err,
		)
	}
}

func (d *localDrive) registerMetrics() {
	registerGauge := func(name, help string, getValue func(usage drive.Usage) int64) {
		options := prometheus.GaugeOpts{Name: name, Help: help, ConstLabels: prometheus.Labels{"drive": d.Path}}
		promauto.With(d.node.config.Registry).NewGaugeFunc(options, func() float64 {
			if opened := d.getWorkingDrive(); opened != nil && !d.isHung() {
				if usage, err := opened.GetUsage(); err == nil {
					return float64(getValue(usage))
				}
			}
			return 0
		})
	}
	registerGauge(
		"poolstore_drive_up",
		"1 if the drive works, 0 if it has failed or is hung.",
		func(drive.Usage) int64 { return 1 },
	)
	registerGauge(
		"poolstore_drive_size_bytes",
		"Size of the drive's filesystem.",
		func(usage drive.Usage) int64 { return usage.TotalBytes },
	)
	registerGauge(
		"poolstore_drive_available_bytes",
		"Free space of the drive's filesystem.",
		func(usage drive.Usage) int64 { return usage.AvailableBytes },
	)
}

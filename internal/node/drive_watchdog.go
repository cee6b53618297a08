package node

import (
	"fmt"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/wait"
)

var errOpenTimeout = fmt.Errorf("opening it has not returned in %v", drive.HangTimeout)

type openResult struct {
	opened *drive.Drive
	err    error
}

// startOpening opens the drive in the background, so that a hung one delays the node's start by at most
// drive.HangTimeout. If it opens later, it is closed again, and superviseDrive treats it as a replacement.
func (d *localDrive) startOpening() (awaitResult func() (*drive.Drive, error)) {
	results, abandoned, deadline := make(chan openResult), make(chan struct{}), time.Now().Add(drive.HangTimeout)
	go func() {
		opened, err := drive.Open(d.FS)
		select {
		case results <- openResult{opened, err}:
		case <-abandoned:
			if err == nil {
				_ = opened.Close() // Nothing has used it.
			}
			d.isOpenHung.Store(false)
		}
	}()
	return func() (*drive.Drive, error) {
		select {
		case result := <-results:
			return result.opened, result.err
		case <-time.After(max(time.Until(deadline), time.Millisecond)):
			d.isOpenHung.Store(true)
			close(abandoned)
			return nil, errOpenTimeout
		}
	}
}

// isDriveHung reports whether the drive's operations do not return.
func (d *localDrive) isDriveHung() bool {
	if opened := d.getWorkingDrive(); opened != nil {
		return opened.IsHung()
	}
	return d.isOpenHung.Load()
}

func (d *localDrive) isSSDHung() bool { return d.ssdWatchdog != nil && d.ssdWatchdog.IsHung() }

// isHung reports whether the drive or its SSD is hung. The drive then counts as failed, until they respond.
func (d *localDrive) isHung() bool { return d.isDriveHung() || d.isSSDHung() }

// startSSDWatchdog returns nil if the node has no catalog-dir. It wraps config.CatalogFS, so it must precede any use of that.
func (n *Node) startSSDWatchdog() *drive.Watchdog {
	if n.config.CatalogFS == nil {
		return nil
	}
	watchdog := drive.NewSSDWatchdog(n.config.CatalogFS)
	n.config.CatalogFS = watchdog.WatchReads(n.config.CatalogFS)
	n.workers.Go(func() {
		for wait.Sleep(n.ctx, drive.WatchdogInterval) == nil {
			watchdog.CheckProgress()
		}
	})
	return watchdog
}

// runWatchdog keeps work away from the drive while it is hung. It makes no call that the drive could block.
func (d *localDrive) runWatchdog() {
	for wasHung := false; wait.Sleep(d.node.ctx, drive.WatchdogInterval) == nil; {
		if opened := d.getWorkingDrive(); opened != nil {
			opened.CheckProgress()
		}
		switch isHung := d.isHung(); {
		case isHung && !wasHung:
			d.logger.Error("the drive is hung", "timeout", drive.HangTimeout, "catalog_dir", d.isSSDHung())
			wasHung = true
		case !isHung && wasHung:
			d.logger.Info("the drive responds again")
			d.node.faults.ClearReport(fault.DriveHung, d.Path)
			wasHung = false
		}
		if wasHung {
			d.isolateHungDrive()
		}
	}
}

func (d *localDrive) isolateHungDrive() {
	device, holdsCatalog := "the drive", d.node.config.CatalogFS == nil
	if d.isSSDHung() {
		_, path := d.node.config.CatalogFS.GetPebbleFS(".")
		device, holdsCatalog = "catalog-dir "+path, true
	}
	alternative := "Otherwise move its set to a spare with `poolstore drive replace`, or replace its device and restart the node"
	if d.isSSDHung() {
		alternative = "Otherwise replace its device and restart the node"
	} else if d.node.services.Load() != nil && d.getWorkingDrive() != nil && d.getAssignment() == nil {
		alternative = "No set uses it, so you can also remove it from --drives before the node's next start"
	}
	d.node.faults.SetReport(fault.Report{
		Kind: fault.DriveHung, Subject: d.Path, Set: uint32(d.getAttachedSet()),
		Cause: fmt.Sprintf("an operation on %s has not returned in %v", device, drive.HangTimeout),
		Remedy: "check the kernel log, the cabling and whether the filesystem of " + device + " is frozen; it returns " +
			"to service by itself when it responds. " + alternative,
	})
	// A leader that cannot write its log would keep its set from electing one that can. Close blocks
	// until the device responds, and superviseReplica then opens the replica again.
	if set := d.getReplica(); set != nil && holdsCatalog && set.Group().IsLeader() {
		go func() { _ = set.Close() }() // runReplica reports the error.
	}
}

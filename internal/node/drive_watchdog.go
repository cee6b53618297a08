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

// isHung reports whether the drive's operations do not return. It then counts as failed, until they do.
func (d *localDrive) isHung() bool {
	if opened := d.getWorkingDrive(); opened != nil {
		return opened.IsHung()
	}
	return d.isOpenHung.Load()
}

// runWatchdog keeps work away from the drive while it is hung. It makes no call that the drive could block.
func (d *localDrive) runWatchdog() {
	for wasHung := false; wait.Sleep(d.node.ctx, drive.WatchdogInterval) == nil; {
		if opened := d.getWorkingDrive(); opened != nil {
			opened.CheckProgress()
		}
		switch isHung := d.isHung(); {
		case isHung && !wasHung:
			d.logger.Error("the drive is hung", "timeout", drive.HangTimeout)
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
	d.node.faults.SetReport(fault.Report{
		Kind: fault.DriveHung, Subject: d.Path, Set: d.set.Load(),
		Cause: fmt.Sprintf("an operation has not returned in %v", drive.HangTimeout),
		Remedy: "check the kernel log, the cabling and whether the filesystem is frozen; the drive returns to " +
			"service by itself when it responds. Otherwise replace it and restart its node",
	})
	// A leader that cannot write its log would keep its set from electing one that can. Close blocks
	// until the drive responds, and superviseReplica then opens the replica again.
	if set := d.replica.Load(); set != nil && d.node.config.CatalogFS == nil && set.Group().IsLeader() {
		go func() { _ = set.Close() }() // runReplica reports the error.
	}
}

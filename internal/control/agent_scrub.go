package control

import (
	"context"
	"errors"
	"time"

	"github.com/poolstore/poolstore/internal/drive"
)

// ScrubInterval is the least time between two checks of a node's control files. They hold at
// most a few MiB, and nothing else reads them before the next restart.
const ScrubInterval = 30 * time.Second

// scrubFiles rewrites damaged state files from memory, and restarts a voter whose log is damaged.
func (a *Agent) scrubFiles() error {
	for _, local := range a.listWorkingDrives() {
		_, err := callDrive(&a.driveCalls, "scrub "+local.UUID, func() ([]byte, error) {
			return drive.ReadFile(local.FS, nodeStateFile, fileVersion)
		})
		if errors.Is(err, drive.ErrCorrupt) {
			a.config.Logger.Warn("rewriting a damaged copy of the cluster map", "drive", local.Path)
			a.adoptLock.lock()
			a.store.markDamaged(local.UUID)
			err := a.persistView(a.GetNodeID())
			if a.adoptLock.unlock(); err != nil {
				return err
			}
		}
	}
	current := a.voter.Load()
	if current == nil {
		return nil
	}
	if _, err := drive.ReadFile(current.drive.FS, voterStateFile, fileVersion); errors.Is(err, drive.ErrCorrupt) {
		a.config.Logger.Warn("rewriting the damaged state of the control replica", "drive", current.drive.Path)
		if _, err := current.machine.Flush(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(a.ctx, voterRetryInterval)
	defer cancel()
	err := current.group.ScrubLog(ctx)
	if current.group.Err() != nil {
		a.voterWakeup.notifyAll()
	}
	return err
}

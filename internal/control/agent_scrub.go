package control

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/drive"
)

// scrubFiles rewrites damaged state files from memory, and restarts a voter whose log is damaged.
func (h *voterHost) scrubFiles() error {
	for _, local := range h.agent.listWorkingDrives() {
		_, err := callDrive(&h.agent.driveCalls, "scrub "+local.UUID, func() ([]byte, error) {
			return drive.ReadFile(local.FS, nodeStateFile, fileVersion)
		})
		if errors.Is(err, drive.ErrCorrupt) {
			h.config.Logger.Warn("rewriting a damaged copy of the cluster map", "drive", local.Path)
			h.agent.adoptLock.lock()
			h.agent.store.markDamaged(local.UUID)
			err := h.agent.persistView(h.agent.GetNodeID())
			if h.agent.adoptLock.unlock(); err != nil {
				return err
			}
		}
	}
	current := h.voter.Load()
	if current == nil {
		return nil
	}
	if _, err := callDrive(&h.agent.driveCalls, "scrub voter "+current.drive.UUID, func() ([]byte, error) {
		return drive.ReadFile(current.drive.FS, voterStateFile, fileVersion)
	}); errors.Is(err, drive.ErrCorrupt) {
		h.config.Logger.Warn("rewriting the damaged state of the control replica", "drive", current.drive.Path)
		if _, err := current.machine.Flush(); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(h.ctx, voterRetryInterval)
	defer cancel()
	err := current.group.ScrubLog(ctx)
	if current.group.Err() != nil {
		h.voterWakeup.notifyAll()
	}
	return err
}

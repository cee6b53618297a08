package control

import (
	"context"
	"errors"

	"github.com/poolstore/poolstore/internal/drive"
)

// scrubFiles rewrites damaged state files from memory, and restarts a voter whose log is damaged.
func (h *voterHost) scrubFiles() error {
	for _, local := range h.agent.listWorkingDrives() {
		if h.isFileDamaged(local, nodeDirectory, readNodeReference) {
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
	if h.isFileDamaged(current.drive, voterDirectory, readVoterReference) {
		h.config.Logger.Warn("rewriting the damaged state of the control replica", "drive", current.drive.Path)
		if _, err := current.machine.flushState(true); err != nil {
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

// isFileDamaged scrubs the state file in directory, and the next part of its settings.
func (h *voterHost) isFileDamaged(local LocalDrive, directory string, readReference func(drive.FS) (*settingsFile, error)) bool {
	key := "scrub " + directory + " " + local.UUID
	cursor := h.scrubCursors[key]
	next, err := callDrive(&h.agent.driveCalls, key, func() (scrubCursor, error) {
		return scrubStateFile(local.FS, directory, cursor, readReference)
	})
	if err == nil {
		h.scrubCursors[key] = next
	}
	return errors.Is(err, drive.ErrCorrupt)
}

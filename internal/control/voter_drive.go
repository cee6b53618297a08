package control

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/replica"
)

// voterCopyDirectory holds a copy of the replica until that is complete.
const voterCopyDirectory = voterDirectory + ".copy"

// findNewestVoter returns the drive with the newest replica. The others failed or were replaced, and have returned.
// Of two equal replicas, the one on the assigned drive is the result of a move.
func (h *voterHost) findNewestVoter(stored []LocalDrive) LocalDrive {
	if len(stored) == 1 {
		return stored[0]
	}
	ranks := map[string][]uint64{}
	for _, local := range stored {
		ranks[local.UUID] = replica.ReadLogRank(local.FS, voterLogDirectory)
		if isVoterDrive(h.agent.GetMap(), local) {
			ranks[local.UUID] = append(ranks[local.UUID], 1)
		}
	}
	return slices.MaxFunc(stored, func(a, b LocalDrive) int { return slices.Compare(ranks[a.UUID], ranks[b.UUID]) })
}

// deleteFormerVoters deletes what drives hold of replicas other than current, which runs.
func (h *voterHost) deleteFormerVoters(current *voter, drives, stored []LocalDrive) (err error) {
	for _, local := range stored {
		if local.UUID != current.drive.UUID && isVoting(current.group.GetStatus()) {
			err = errors.Join(err, h.deleteVoter(local, replica.Storage.Delete))
		}
	}
	for _, local := range drives {
		err = errors.Join(err, h.deleteVoter(local, replica.Storage.DeleteRemoved))
	}
	return err
}

func isVoting(status replica.Status) bool {
	return status.Role == replica.RoleFollower || status.Role == replica.RoleLeader
}

// canRestartVoter reports whether the other voters are enough to let a restarted replica vote again.
func (h *voterHost) canRestartVoter() bool {
	m := h.agent.GetMap()
	votingCount := 0
	for _, status := range h.agent.recoverer.pollReplicas(h.ctx, recoveryGroup{members: m.ControlVoters}) {
		if status != nil && isVoting(*status) {
			votingCount++
		}
	}
	return h.settledEpoch.Load() == uint32(m.Epoch) &&
		(votingCount == len(m.ControlVoters) || votingCount-1 > len(m.ControlVoters)/2)
}

// isHungAndReplaced reports whether `drive replace` has given the vote of hung to a working drive of this node.
func isHungAndReplaced(m *clustermap.Map, drives []LocalDrive, hung LocalDrive) bool {
	return m.GetDriveByUUID(hung.UUID) == nil &&
		slices.ContainsFunc(drives, func(local LocalDrive) bool { return local.UUID == hung.UUID && local.MayReturn }) &&
		slices.ContainsFunc(drives, func(local LocalDrive) bool { return !local.Failed && isVoterDrive(m, local) })
}

var errDriveReplaced = errors.New("the drive hangs, and was replaced")

// runUnlessReplaced returns the result of operation, or errDriveReplaced as soon as local is hung and replaced. The voter loop then
// ignores that drive until operation ends. Once commit has returned true, operation is not given up, and must not wait for the drive.
func (h *voterHost) runUnlessReplaced(local LocalDrive, operation func(commit func() bool) error) error {
	var isDecided atomic.Bool
	result, isGivenUp := make(chan error), make(chan struct{})
	h.agent.workers.Go(func() {
		select {
		case result <- operation(func() bool { return !isDecided.Swap(true) }):
		case <-isGivenUp:
			h.abandonedDrives.Delete(local.UUID)
		}
	})
	for {
		select {
		case err := <-result:
			return err
		case <-time.After(voterRetryInterval):
		}
		if isHungAndReplaced(h.agent.GetMap(), h.config.GetDrives(), local) && !isDecided.Swap(true) {
			h.abandonedDrives.Store(local.UUID, true)
			close(isGivenUp)
			return fmt.Errorf("%s: %w", local.Path, errDriveReplaced)
		}
	}
}

// abandonReplacedVoter stops a replica on a hung drive once `drive replace` has given its vote to a working drive of this node.
// It can be neither closed nor copied, so its successor starts empty, as after a failure of the drive.
func (h *voterHost) abandonReplacedVoter(m *clustermap.Map, drives []LocalDrive) {
	current := h.voter.Load()
	if current == nil || !isHungAndReplaced(m, drives, current.drive) {
		return
	}
	h.config.Logger.Warn("abandoning the control replica of a hung drive that was replaced", "drive", current.drive.Path)
	h.voter.Store(nil)
	current.group.Abandon()
	h.abandonedDrives.Store(current.drive.UUID, true)
	h.agent.workers.Go(func() {
		h.closeGroup(current.group)
		h.abandonedDrives.Delete(current.drive.UUID)
	})
}

// moveVoter restarts the running replica from a copy on target. It keeps its vote, so the group is never a voter short.
// deleteFormerVoters deletes the original.
func (h *voterHost) moveVoter(current *voter, target LocalDrive) error {
	if time.Now().Before(h.nextMoveTime) || !h.canRestartVoter() {
		return nil
	}
	ctx, cancel := context.WithTimeout(h.ctx, logTimeout)
	defer cancel()
	h.config.Logger.Info("moving the control replica", "from", current.drive.Path, "to", target.Path,
		"resignation_error", current.group.Resign(ctx))
	h.closeVoter()
	err := copyVoter(current.drive.FS, target.FS)
	if err == nil {
		err = h.startVoter(target)
	}
	if err == nil {
		h.voterWakeup.notifyAll()
		return nil
	}
	h.nextMoveTime = time.Now().Add(voterMoveRetryInterval)
	// The copy has never run, so it holds nothing that the original lacks.
	return errors.Join(fmt.Errorf("move the replica to drive %s: %w", target.Path, err),
		target.FS.RemoveAll(voterCopyDirectory), target.FS.RemoveAll(voterDirectory), h.openVoter(current.drive))
}

// copyVoter copies a stopped replica to a drive that has none. A crash leaves a complete copy or none.
func copyVoter(source, target drive.FS) error {
	logCopy := path.Join(voterCopyDirectory, path.Base(voterLogDirectory))
	names, err := source.List(voterLogDirectory)
	if err := errors.Join(err, target.RemoveAll(voterCopyDirectory), target.MkdirAll(logCopy)); err != nil {
		return err
	}
	for _, name := range names {
		if err := drive.CopyFile(source, path.Join(voterLogDirectory, name), target, path.Join(logCopy, name)); err != nil {
			return err
		}
	}
	if names, err = source.List(voterDirectory); err != nil {
		return err
	}
	for _, name := range names {
		if name != path.Base(voterLogDirectory) {
			if err := drive.CopyFile(source, path.Join(voterDirectory, name), target, path.Join(voterCopyDirectory, name)); err != nil {
				return err
			}
		}
	}
	if err := target.Rename(voterCopyDirectory, voterDirectory); err != nil {
		return err
	}
	return target.SyncDirectory(path.Dir(voterDirectory))
}

// reportMisplacedVoter keeps `status` from calling the cluster healthy while a spare drive holds a vote.
func (h *voterHost) reportMisplacedVoter() {
	current, drives := h.voter.Load(), h.config.GetDrives()
	index := slices.IndexFunc(drives, func(local LocalDrive) bool { return !local.Failed && isVoterDrive(h.agent.GetMap(), local) })
	for _, local := range drives {
		if current == nil || index < 0 || local.UUID != current.drive.UUID || local.UUID == drives[index].UUID {
			h.config.Faults.ClearReport(fault.ControlReplicaMisplaced, local.Path)
			continue
		}
		h.config.Faults.SetReport(fault.Report{Kind: fault.ControlReplicaMisplaced, Subject: local.Path,
			Cause: "the replica of the control group has not moved to " + drives[index].Path + " yet",
			Remedy: "keep both drives; the replica moves once the other control voters are up, " +
				"and the node's log names any error"})
	}
}

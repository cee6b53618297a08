package control

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/clusterhealth"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica"
)

// voterHost runs the node's replica of the control group while the map gives it a vote, and a coordinator
// while that leads.
type voterHost struct {
	agentPart
	voter        atomic.Pointer[voter]
	coordinator  atomic.Pointer[coordinator]
	voterWakeup  broadcaster
	pendingSeed  atomic.Pointer[seedRequest]
	settledEpoch atomic.Uint32 // the last epoch at which the leader reported VotersSettled
	// A replicated state below minTrustedVersion may have lost changes in a forced recovery.
	minTrustedVersion atomic.Uint64
	// missingSkip, unless zero, makes the next coordinator repeat an unconfirmed restoration with that skip.
	missingSkip     atomic.Uint32
	isDriveLost     atomic.Bool            // no drive that works, or may return, holds a replica
	abandonedDrives sync.Map               // the UUIDs of the drives whose replica has not closed yet
	nextMoveTime    time.Time              // after a failed move of the replica; only runVoterLoop uses it
	scrubCursors    map[string]scrubCursor // only the voter loop uses it
}

// voter is the local replica of the control group.
type voter struct {
	drive   LocalDrive
	machine *stateMachine
	group   *replica.Group
}

func isVoterDrive(m *clustermap.Map, local LocalDrive) bool {
	return m != nil && slices.ContainsFunc(m.ControlVoters, func(member clustermap.Member) bool {
		assigned := m.GetDrive(member.Drive)
		return assigned != nil && assigned.UUID == local.UUID
	})
}

// isVoterRecovering reports whether the drive should vote in the control group and does not yet.
func (h *voterHost) isVoterRecovering(local LocalDrive) bool {
	role := replica.RoleStopped
	if current := h.voter.Load(); current != nil {
		role = current.group.GetStatus().Role
	}
	return role != replica.RoleFollower && role != replica.RoleLeader && isVoterDrive(h.agent.GetMap(), local)
}

// IsVoterDriveLost reports whether any replica of the control group that the node had is on a failed or missing drive.
func (a *Agent) IsVoterDriveLost() bool { return a.voterHost.isDriveLost.Load() }

// Resign hands the control leadership to another voter, before a graceful stop. No verdict counts on the node afterwards.
func (a *Agent) Resign(ctx context.Context) error {
	a.isStopping.Store(true)
	if current := a.voterHost.voter.Load(); current != nil {
		return current.group.Resign(ctx)
	}
	return nil
}

func (h *voterHost) runVoterLoop() {
	defer h.closeVoter()
	for scrubTime := time.Now(); ; {
		wakeup := h.voterWakeup.getChannel()
		if request := h.pendingSeed.Swap(nil); request != nil {
			request.result <- h.writeSeed(request)
		}
		if err := h.reconcileVoter(); err != nil {
			h.config.Logger.Error("cannot run the control replica", "error", err)
		}
		h.reportMisplacedVoter()
		h.reportRetainedVoters()
		if time.Since(scrubTime) >= ScrubInterval {
			scrubTime = time.Now()
			if err := h.scrubFiles(); err != nil && h.ctx.Err() == nil {
				h.config.Logger.Warn("the scrub of the control files failed", "error", err)
			}
		}
		if !waitForSignal(h.ctx, wakeup, voterRetryInterval) {
			return
		}
	}
}

// reconcileVoter runs a replica while the map names this node as a voter. A former
// voter keeps running until the leader reports that the membership change is done,
// because the group may need its vote to make that change.
func (h *voterHost) reconcileVoter() error {
	m, allDrives := h.agent.GetMap(), h.config.GetDrives()
	h.abandonReplacedVoter(m, allDrives)
	drives := slices.DeleteFunc(slices.Clone(allDrives), func(local LocalDrive) bool {
		_, isClosing := h.abandonedDrives.Load(local.UUID)
		return local.Failed || isClosing
	})
	if current := h.voter.Load(); current != nil && current.group.Err() != nil {
		h.config.Logger.Error("control replica stopped", "drive", current.drive.Path, "error", current.group.Err())
		if h.closeVoter(); errors.Is(current.group.Err(), replica.ErrSuperseded) {
			if err := h.keepVoter(current.drive); err != nil {
				return fmt.Errorf("keep the superseded replica under another name: %w", err)
			}
		}
	}
	_, errs := mapConcurrently(drives, func(local LocalDrive) ([]string, error) {
		return callDrive(&h.agent.driveCalls, "list "+local.UUID, func() ([]string, error) {
			return local.FS.List(voterDirectory)
		})
	})
	var listed, stored []LocalDrive
	for index, err := range errs {
		if err == nil {
			stored = append(stored, drives[index])
		}
		if err == nil || errors.Is(err, fs.ErrNotExist) {
			listed = append(listed, drives[index])
		}
	}
	isListed := len(listed) == len(drives)
	h.isDriveLost.Store(len(stored) == 0 && isListed &&
		!slices.ContainsFunc(allDrives, func(local LocalDrive) bool { return local.MayReturn }))
	if len(stored) == 0 {
		h.agent.services.Replicas.ClearMark(replica.ControlGroup)
	}
	assignedIndex := slices.IndexFunc(drives, func(local LocalDrive) bool { return isVoterDrive(m, local) })
	isRemoved := !slices.Contains(clusterhealth.ListVoterNodes(m), h.agent.GetNodeID()) && h.settledEpoch.Load() == uint32(m.Epoch)
	switch current := h.voter.Load(); {
	case isRemoved:
		h.closeVoter()
		_, errs = mapConcurrently(stored, func(local LocalDrive) (struct{}, error) {
			return struct{}{}, h.deleteVoter(local, replica.Storage.Delete)
		})
		return errors.Join(errs...)
	case current != nil && assignedIndex >= 0 && drives[assignedIndex].UUID != current.drive.UUID &&
		errors.Is(errs[assignedIndex], fs.ErrNotExist):
		return h.moveVoter(current, drives[assignedIndex])
	case current != nil:
		return h.deleteFormerVoters(current, listed, stored)
	case len(stored) > 0:
		return h.openVoter(h.findNewestVoter(stored))
	case assignedIndex >= 0 && !isListed:
		return fmt.Errorf("a drive that may hold the replica cannot be listed: %w", errors.Join(errs...))
	case assignedIndex >= 0:
		return h.openVoter(drives[assignedIndex])
	}
	return nil
}

// deleteVoter calls a method of replica.Storage, which has the proof that the group no longer needs the files.
func (h *voterHost) deleteVoter(local LocalDrive, deleteFiles func(replica.Storage, context.Context) error) error {
	voters, current := clusterhealth.ListVoterNodes(h.agent.GetMap()), h.voter.Load()
	storage := replica.Storage{
		Host: h.agent.services.Replicas, Group: replica.ControlGroup, Node: h.agent.GetNodeID(),
		FS: local.FS, Directory: voterDirectory, Voters: voters, CopyCount: len(voters)/2 + 1,
		IsOnOtherDrive: current != nil && current.drive.UUID != local.UUID,
	}
	err := h.runUnlessReplaced(local, func(func() bool) error { return deleteFiles(storage, h.ctx) })
	if errors.Is(err, replica.ErrStillNeeded) {
		h.config.Logger.Info("keeping the files of a stopped control replica", "drive", local.Path, "reason", err)
		return nil
	}
	return err
}

// openVoter tells the other voters what has become of a replica that does not open.
func (h *voterHost) openVoter(local LocalDrive) error {
	host := h.agent.services.Replicas
	err := h.startVoter(local)
	if errors.Is(err, drive.ErrCorrupt) {
		host.MarkCorrupt(replica.ControlGroup)
		if deleteErr := h.deleteVoter(local, replica.Storage.Delete); deleteErr != nil {
			return errors.Join(err, deleteErr)
		}
		err = h.startVoter(local)
	}
	if err != nil && !errors.Is(err, drive.ErrCorrupt) && !errors.Is(err, errDriveReplaced) {
		host.MarkStopped(replica.ControlGroup, local.FS, voterLogDirectory)
	}
	return err
}

func (h *voterHost) startVoter(local LocalDrive) error {
	return h.runUnlessReplaced(local, func(commit func() bool) error { return h.startReplica(local, commit) })
}

func (h *voterHost) startReplica(local LocalDrive, mayStart func() bool) error {
	machine, err := openStateMachine(local.FS)
	if err != nil {
		return err
	}
	machine.setRootKeys(h.config.RootKeys)
	opened, started := &voter{drive: local, machine: machine}, make(chan struct{})
	defer close(started)
	opened.group, err = h.agent.services.Replicas.StartGroup(replica.GroupConfig{
		ID: replica.ControlGroup, Node: h.agent.GetNodeID(), FS: local.FS, Directory: voterLogDirectory,
		StateMachine: machine, LogBytes: voterLogBytes, KeepsSuperseded: true, MayStart: mayStart,
		// Only the view that `cluster init` installed has version 0.
		MayBootstrap:    h.agent.view.Load().stateVersion.Version == 0,
		GetVoters:       func() []clustermap.NodeID { return h.listDesiredVoters(machine) },
		GetFormat:       func() clustermap.FormatVersion { return h.agent.GetMap().GetFormatVersion() },
		ListFencedNodes: func() []clustermap.NodeID { return h.listEvictedNodes(machine) },
		Lead: func(ctx context.Context) {
			<-started
			h.leadControlGroup(ctx, opened)
		},
	})
	if err == nil {
		h.voter.Store(opened)
		h.agent.workers.Go(func() {
			select {
			case <-local.Done: // An idle replica would notice that only at its next write, and count as a voter until then.
				opened.group.Fail(fmt.Errorf("drive %s: %w", local.Path, drive.ErrFailed))
			case <-opened.group.Done():
				if errors.Is(opened.group.Err(), replica.ErrSuperseded) {
					h.voterWakeup.notifyAll()
				}
			}
		})
	}
	return err
}

// listDesiredVoters puts the current leader first. Any voter leads equally well,
// and a transfer would interrupt the commands in progress.
func (h *voterHost) listDesiredVoters(machine *stateMachine) []clustermap.NodeID {
	nodes := clusterhealth.ListVoterNodes(h.getNewestMap(machine))
	if index := slices.Index(nodes, h.agent.GetNodeID()); index > 0 && h.coordinator.Load() != nil {
		nodes[0], nodes[index] = nodes[index], nodes[0]
	}
	return nodes
}

func (h *voterHost) listEvictedNodes(machine *stateMachine) (nodes []clustermap.NodeID) {
	for _, node := range h.getNewestMap(machine).Nodes {
		if node.Evicted {
			nodes = append(nodes, node.ID)
		}
	}
	return nodes
}

func (h *voterHost) getNewestMap(machine *stateMachine) *clustermap.Map {
	m := h.agent.GetMap()
	if logged := machine.getState().Map; logged != nil && logged.Epoch > m.Epoch {
		return logged
	}
	return m
}

func (h *voterHost) closeVoter() {
	if current := h.voter.Swap(nil); current != nil {
		h.closeGroup(current.group)
	}
}

func (h *voterHost) closeGroup(group *replica.Group) {
	if err := group.Close(); err != nil {
		h.config.Logger.Warn("cannot close the control replica", "error", err)
	}
}

package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/replica/recovery"
)

// A replica that an override has left behind may hold the only record of acknowledged writes. Unless its log
// provably ends at or before the fork, it stops, and its directory is renamed and kept until an operator releases it.
//
// The replica that starts a generation knows the fork, and every poll spreads it. It is not stored: a node
// that returns after all others have restarted keeps its replica, which costs only space.

// retainedInfix follows the directory name of a kept replica.
const retainedInfix = ".kept-"

// ErrSuperseded stops a replica that may hold entries which its group has given up. Its owner
// must call Storage.Keep, and then start an empty replica.
var ErrSuperseded = errors.New("the replica may hold acknowledged entries that its group has given up")

// getFork returns the fork of the highest generation that this process has heard of.
func (h *Host) getFork(group GroupID) recovery.Fork {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	return h.forks[group]
}

func (h *Host) recordFork(group GroupID, fork recovery.Fork) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if fork.Generation > h.forks[group].Generation {
		h.forks[group] = fork
	}
}

// recordOwnFork must precede the start of generation, which continues this replica's log from last.
func (l *raftLoop) recordOwnFork(generation uint64, last position, hadQuorum bool) {
	l.group.host.recordFork(l.group.config.ID,
		recovery.Fork{Generation: generation, ParentGeneration: l.state.Membership.Generation, Last: last, HadQuorum: hadQuorum})
}

// GetIntactParent returns the generation that generation continues with a quorum, or zero if it does not or that is unknown.
func (g *Group) GetIntactParent(generation uint64) uint64 {
	if fork := g.host.getFork(g.config.ID); fork.Generation == generation && fork.HadQuorum {
		return fork.ParentGeneration
	}
	return 0
}

// fetchFork asks node, which has announced generation, for its fork if the replica is about to need that.
func (g *Group) fetchFork(ctx context.Context, node clustermap.NodeID, generation uint64) {
	if status := g.GetStatus(); generation > status.Generation && status.CommitIndex > bootstrapIndex {
		g.host.pollNodes(ctx, g.config.ID, []clustermap.NodeID{node}, pollRequest{})
	}
}

// mayHoldLostEntries reports whether storage may have entries that the log of generation lacks.
func (h *Host) mayHoldLostEntries(group GroupID, storage *raftlog.Log, generation uint64) bool {
	last, own := storage.GetLast(), storage.State.Membership.Generation
	return own < generation && last.Index > bootstrapIndex && !h.getFork(group).Covers(generation, own, last)
}

// stopAsSuperseded makes the next, empty replica of this process start in generation, so that it cannot rejoin an earlier one.
func (l *raftLoop) stopAsSuperseded(generation uint64, reason string) {
	l.group.host.supersedingGenerations.Store(l.group.config.ID, generation)
	l.group.Fail(fmt.Errorf("%w: %s", ErrSuperseded, reason))
}

// mustKeep decides for a replica that has not run since an override, and so has never met the group's generation.
func (s Storage) mustKeep(generation uint64) (bool, error) {
	if s.HasDiverged || generation <= 1 || s.IsReleased {
		return s.HasDiverged, nil
	}
	switch log, err := raftlog.OpenReadOnly(s.FS, path.Join(s.Directory, LogDirectoryName)); {
	case errors.Is(err, fs.ErrNotExist):
		return false, nil
	case errors.Is(err, drive.ErrCorrupt):
		return true, nil
	case err != nil:
		return false, err
	default:
		return s.Host.mayHoldLostEntries(s.Group, log, generation), nil
	}
}

// Keep vacates Directory, whose replica must not be running. Only DeleteRetainedReplicas deletes its files.
func (s Storage) Keep() error {
	if err := s.FS.Rename(s.Directory, s.Directory+retainedInfix+rand.Text()[:8]); err != nil {
		return err
	}
	s.Host.ClearMark(s.Group)
	return s.FS.SyncDirectory(path.Dir(s.Directory))
}

// ListRetainedReplicas returns the directories that Keep has made of Directory. It uses only FS and Directory.
func (s Storage) ListRetainedReplicas() (directories []string, err error) {
	parent := path.Dir(s.Directory)
	names, err := s.FS.List(parent)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if strings.HasPrefix(name, path.Base(s.Directory)+retainedInfix) {
			directories = append(directories, path.Join(parent, name))
		}
	}
	return directories, err
}

// DeleteRetainedReplicas deletes the directories of ListRetainedReplicas. Only an operator's command may call it.
func (s Storage) DeleteRetainedReplicas() error {
	directories, err := s.ListRetainedReplicas()
	for _, directory := range directories {
		err = errors.Join(err, s.FS.RemoveAll(directory), s.FS.SyncDirectory(path.Dir(directory)))
	}
	return err
}

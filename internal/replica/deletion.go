package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
)

// LogDirectoryName is the name of GroupConfig.Directory within Storage.Directory.
const LogDirectoryName = "log"

// removedInfix follows the directory name of a replica that has lost its vote and awaits deletion.
const removedInfix = ".removed-"

// ErrStillNeeded means that a replica's files were kept, because its group has not shown that it can do without them.
var ErrStillNeeded = errors.New("the replica may still be needed")

// Storage is the directory that holds the log and the state machine of a local replica.
// Its methods are the only code that deletes one.
//
// That a group answers reads shows only who is reachable, not who has stored the log. The proof
// is instead a membership without the replica. That is a log entry, so a voter that has stored it
// has stored every entry that the replica helped to commit, and no later one needs the replica.
type Storage struct {
	Host      *Host
	Group     GroupID
	Node      clustermap.NodeID // the node whose replica wrote Directory
	FS        drive.FS
	Directory string
	// Voters are the nodes that should vote in the group.
	Voters []clustermap.NodeID
	// CopyCount is how many other voters must store the log: one more than the failures to survive.
	CopyCount int
	// IsOnOtherDrive is set if the node's running replica has the same directory name on another filesystem.
	IsOnOtherDrive bool
	// HasDiverged means that the state machine differs from the group's, so Delete keeps it.
	HasDiverged bool
	// IsReleased means that an operator has given up what the group's overrides have lost, so Delete keeps nothing for that.
	IsReleased bool
}

// ReadOwner returns the node whose replica wrote the log in directory, or zero if there is no log.
func ReadOwner(filesystem drive.FS, directory string) (clustermap.NodeID, error) {
	storage, err := raftlog.OpenReadOnly(filesystem, directory)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return getNode(storage.State.ID), nil
}

// Delete vacates Directory, whose replica must not be running, once the group has removed its vote.
// While fewer than CopyCount voters store that removal, as after an override, the files stay under
// another name, so that a new replica can become one of the copies. DeleteRemoved then finishes.
// A replica that may hold entries which an override has lost goes to Keep instead.
func (s Storage) Delete(ctx context.Context) error {
	if _, err := s.FS.List(s.Directory); err != nil {
		return err
	}
	if g := s.Host.getGroup(s.Group); g != nil && !s.IsOnOtherDrive && strings.HasPrefix(g.config.Directory+"/", s.Directory+"/") {
		return fmt.Errorf("%w: it is running", ErrStillNeeded)
	}
	generation, err := s.checkRemovalStored(ctx, 1)
	if err != nil {
		return err
	}
	if mustKeep, err := s.mustKeep(generation); err != nil {
		return err
	} else if mustKeep {
		return s.Keep()
	}
	// The rename also keeps a crash from leaving half a replica.
	if err := s.FS.Rename(s.Directory, s.Directory+removedInfix+rand.Text()); err != nil {
		return err
	}
	s.Host.ClearMark(s.Group)
	if err := s.FS.SyncDirectory(path.Dir(s.Directory)); err != nil {
		return err
	}
	if err := s.DeleteRemoved(ctx); !errors.Is(err, ErrStillNeeded) {
		return err
	}
	return nil
}

// DeleteRemoved deletes the files that Delete has kept. It returns nil once none are left.
func (s Storage) DeleteRemoved(ctx context.Context) error {
	parent := path.Dir(s.Directory)
	names, err := s.FS.List(parent)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, path.Base(s.Directory)+removedInfix) {
			if _, err = s.checkRemovalStored(ctx, s.CopyCount); err == nil {
				err = s.FS.RemoveAll(path.Join(parent, name))
			}
		}
	}
	return err
}

// checkRemovalStored returns the generation of the current membership if that has no replica of s.Node
// except one that runs, and copyCount of its voters have durably stored it.
func (s Storage) checkRemovalStored(ctx context.Context, copyCount int) (generation uint64, err error) {
	p := s.Host.pollNodes(ctx, s.Group, append(slices.Clone(s.Voters), s.Node), pollRequest{})
	members := p.GetMembership()
	if _, hasLeader := p.FindConfirmedLeader(); !hasLeader {
		return 0, fmt.Errorf("%w: the other voters have no quorum", ErrStillNeeded)
	}
	if slices.ContainsFunc(slices.Concat(members.Voters, members.Learners), func(id uint64) bool {
		return getNode(id) == s.Node && id != p.Reports[s.Node].ID
	}) {
		return 0, fmt.Errorf("%w: the group has not removed its vote", ErrStillNeeded)
	}
	// A poll with a term is answered after the log writes before it. Every voter is past term 1 already.
	synced := s.Host.pollNodes(ctx, s.Group, getNodes(members.Voters), pollRequest{MinimumTerm: 1})
	storedCount := 0
	for _, r := range p.GetRecoveredVoters() {
		later := synced.Reports[getNode(r.ID)]
		if !members.IsNewerThan(r.Membership) && !r.IsRestoring && later.ID == r.ID && !later.Last.IsBehind(r.Last) {
			storedCount++
		}
	}
	if storedCount < copyCount {
		return 0, fmt.Errorf("%w: %d voters have stored its removal, and %d must", ErrStillNeeded, storedCount, copyCount)
	}
	return members.Generation, nil
}

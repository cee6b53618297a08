package replica

import (
	"encoding/json"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/rpc"
)

// The replies to a poll for a replica that does not run. package recovery says how each one counts.
var (
	errNotRunning = rpc.NewError("replica.not_running", "the node's replica of the group is not running")
	errCorrupt    = rpc.NewError("replica.corrupt", "the node's replica of the group is corrupt")
	errDriveLost  = rpc.NewError("replica.no_replica", "the drive of the node's replica has failed or is missing")
)

// stoppedReply is what polls get until the replica runs again: err or, if that is nil, report.
type stoppedReply struct {
	report report
	err    error
	log    *stoppedLog // set with report
}

// MarkStopped records that the group's replica cannot run, although its files may be intact. Until
// it starts again, polls are answered from the log in directory, which is not written.
func (h *Host) MarkStopped(group GroupID, filesystem drive.FS, directory string) {
	reply := stoppedReply{err: errNotRunning}
	if storage, err := raftlog.OpenReadOnly(filesystem, directory); err == nil && storage.GetLast().Index > 0 {
		state := storage.State
		loggedVersion, loggedPromotion := storage.FindLoggedChange()
		reply = stoppedReply{log: &stoppedLog{storage: storage}, report: report{
			ID: state.ID, Term: state.Term, Last: storage.GetLast(), Commit: state.Commit,
			Membership: state.Membership, LoggedVersion: loggedVersion, LoggedPromotion: loggedPromotion, IsStopped: true,
		}}
	}
	h.stoppedReplies.Store(group, reply)
}

// MarkCorrupt records that the group's replica has stopped because its files are damaged.
// The leader then removes its vote, after which Storage.Delete succeeds.
func (h *Host) MarkCorrupt(group GroupID) {
	h.stoppedReplies.Store(group, stoppedReply{err: errCorrupt})
}

// ClearMark undoes MarkStopped and MarkCorrupt, for a replica whose files or drive are gone.
func (h *Host) ClearMark(group GroupID) { h.stoppedReplies.Delete(group) }

func (h *Host) servePollWithoutReplica(group GroupID) ([]byte, error) {
	reply := stoppedReply{err: errNotRunning}
	if stored, exists := h.stoppedReplies.Load(group); exists {
		reply = stored.(stoppedReply)
	} else if h.isDriveLost != nil && h.isDriveLost(group) {
		reply.err = errDriveLost
	}
	if reply.err != nil {
		return nil, fmt.Errorf("group %d: %w", group, reply.err)
	}
	return json.Marshal(reply.report)
}

// ReadLogRank returns a value by which slices.Compare orders the stopped replicas of one group, the newest last.
// A log that cannot be read has the rank of an empty one.
func ReadLogRank(filesystem drive.FS, directory string) []uint64 {
	storage, err := raftlog.OpenReadOnly(filesystem, directory)
	if err != nil {
		return make([]uint64, 4)
	}
	last := storage.GetLast()
	return []uint64{storage.State.Membership.Generation, last.Term, last.Index, storage.State.Term}
}

// ReplayStoppedLog passes the entries that follow appliedIndex in the log in directory to apply. It writes nothing.
// The stored commit index lags, so the last entries are included although they may never have been committed.
func ReplayStoppedLog(filesystem drive.FS, directory string, appliedIndex uint64, apply func(commands []Command, index uint64) error) error {
	storage, err := raftlog.OpenReadOnly(filesystem, directory)
	if err != nil {
		return err
	}
	for next, last := max(appliedIndex, bootstrapIndex)+1, storage.GetLast().Index; next <= last; storage.DropReadWindows() {
		entries, err := storage.Entries(next, last+1, maxTailBytes)
		var commands []Command
		for _, entry := range entries {
			if err == nil && entry.GetType() == raftpb.EntryNormal {
				commands, err = Entry{Position{Index: entry.GetIndex()}, entry.Data}.AppendCommands(commands)
			}
		}
		if next += uint64(len(entries)); err == nil {
			err = apply(commands, next-1)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

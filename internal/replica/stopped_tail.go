package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/replica/raftlog"
	"github.com/poolstore/poolstore/internal/rpc"
)

// If a stopped voter has the best log of a cold start, a voter whose log is a prefix of it copies the rest.
// That replaces, acknowledges and commits no entry. models/recovery includes the step.

const (
	// maxTailBytes and one entry of MaxProposalBytes fit into a reply. Each poll is followed by one such copy.
	maxTailBytes = 8 << 20
	// tailTimeout covers the read of maxTailBytes from a busy hard disk.
	tailTimeout = 5 * time.Second
)

// stoppedLog is the index of a stopped replica's log. An attempt to reopen the replica
// may change the files, and an entry that it has overwritten then fails its checksum.
type stoppedLog struct {
	mutex   sync.Mutex
	storage *raftlog.Log
}

// tailRequest asks for the entries that follow Last in a log of Generation.
type tailRequest struct {
	Generation uint64   `json:"Generation"`
	Last       position `json:"Last"`
}

func (h *Host) handleReadTail(_ context.Context, _ clustermap.NodeID, data []byte) ([]byte, error) {
	group, request, err := decodeRequest[tailRequest](data)
	if err != nil {
		return nil, err
	}
	stored, _ := h.stoppedReplies.Load(group)
	reply, _ := stored.(stoppedReply)
	if reply.log == nil || !reply.log.mutex.TryLock() { // No request queues behind a hung read.
		return nil, fmt.Errorf("group %d has no stopped log that can be read now", group)
	}
	defer reply.log.mutex.Unlock()
	entries, err := readTail(reply.log.storage, request)
	if err != nil {
		return nil, fmt.Errorf("group %d: %w", group, err)
	}
	tail := &raftpb.Message{Type: new(raftpb.MsgApp), Index: &request.Last.Index, Entries: entries}
	return slices.Concat(encodeMessage(group, tail)...), nil
}

func readTail(storage *raftlog.Log, request tailRequest) ([]*raftpb.Entry, error) {
	// During a restore, the membership may be from a later generation than the entries.
	if storage.State.Membership.Generation != request.Generation || storage.State.Restoring.Index != 0 ||
		!storage.Contains(request.Last) || request.Last == storage.GetLast() {
		return nil, fmt.Errorf("the log does not continue index %d of term %d in generation %d",
			request.Last.Index, request.Last.Term, request.Generation)
	}
	// Raft is safe only if a log with a membership entry knows that the previous one is committed.
	for index := request.Last.Index + 1; index <= storage.GetLast().Index; index++ {
		if storage.GetEntryType(index) != raftpb.EntryNormal {
			return nil, fmt.Errorf("entry %d changes the membership", index)
		}
	}
	defer storage.DropReadWindows()
	return storage.Entries(request.Last.Index+1, storage.GetLast().Index+1, maxTailBytes)
}

// copyStoppedTail brings a voter's log closer to that of the stopped voter on node. The next poll shows the result.
func (s *supervisor) copyStoppedTail(p poll, node clustermap.NodeID) {
	g := s.group
	if !p.GetMembership().IsVoter(p.Self.ID) {
		return
	}
	ctx, cancel := context.WithTimeout(g.ctx, tailTimeout)
	defer cancel()
	request := tailRequest{p.Self.Membership.Generation, p.Self.Last}
	var tail *raftpb.Message
	data, err := peer{g.host.transport, g.config.ID, node}.call(ctx, rpc.ClassBulk, methodReadTail, request)
	if err == nil {
		_, tail, err = decodeMessage(data)
	}
	if err != nil || len(tail.Entries) == 0 {
		g.logger.Debug("cannot copy the log of a stopped voter", "from", node, "error", err)
		return
	}
	s.update(p.Self, func(l *raftLoop) { l.appendTail(request, tail.Entries) })
}

// appendTail does nothing if the log has changed since request, or if Raft may change it.
func (l *raftLoop) appendTail(request tailRequest, entries []*raftpb.Entry) {
	if l.isRecovered() || l.leaderID != 0 || l.restoring || l.state.Restoring.Index != 0 ||
		request != (tailRequest{l.state.Membership.Generation, l.storage.GetLast()}) {
		return
	}
	l.raiseTerm(entries[len(entries)-1].GetTerm()) // A replica's term is never below its log's.
	l.restartRaft(func() { l.appendToLog(request.Last, entries) })
	l.group.logger.Info("copied entries from the log of a stopped voter", "after", request.Last.Index, "count", len(entries))
}

package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"
)

// These assert the invariants that pipeline.go states. Each takes a few comparisons, so every build has them.
// A violation is a bug, and stops only this replica, before it acknowledges or applies anything more.

// ViolationMessage starts the error of each. The node reopens a stopped replica, so the simulation searches its log for this.
const ViolationMessage = "replica violates an invariant"

func newViolation(format string, arguments ...any) error {
	return fmt.Errorf(ViolationMessage+": "+format, arguments...)
}

// assertConsistent holds between two iterations of the Raft loop.
func (l *raftLoop) assertConsistent() {
	base, applied, last := l.storage.GetBase().Index, l.storage.AppliedIndex, l.storage.GetLast().Index
	if base > applied || applied > l.dispatchedIndex || l.dispatchedIndex > l.state.Commit || l.state.Commit > last {
		panic(newViolation("expected base %d <= applied %d <= dispatched %d <= commit %d <= last %d",
			base, applied, l.dispatchedIndex, l.state.Commit, last))
	}
	if s := l.leadership; s != nil && len(s.proposed) == 0 && s.proposedBytes != 0 {
		panic(newViolation("proposedBytes is %d without a proposed batch", s.proposedBytes))
	}
}

// assertDurable requires that what response promises has been written. It skips an acknowledgement
// of an earlier term, because a later leader may have replaced its entry since.
func (l *raftLoop) assertDurable(response *raftpb.Message) {
	switch kind, term, durable := response.GetType(), response.GetTerm(), &l.appender.durableState; {
	case response.GetReject():
	case kind == raftpb.MsgAppResp && term == l.state.Term && l.storage.IsWritePending(response.GetIndex()):
		panic(newViolation("acknowledgement of index %d in term %d precedes the entry's write", response.GetIndex(), term))
	case kind == raftpb.MsgVoteResp && (durable.Term < term || durable.Term == term && durable.Vote != response.GetTo()):
		panic(newViolation("vote for %x in term %d precedes its write; the log has term %d and vote %x",
			response.GetTo(), term, durable.Term, durable.Vote))
	}
}

// assertDispatchable requires that entries continue those that the applier has, and that they are committed and written.
func (l *raftLoop) assertDispatchable(entries []*raftpb.Entry) {
	first, last := entries[0].GetIndex(), entries[len(entries)-1].GetIndex()
	if isPending := l.storage.IsWritePending(last); first != l.dispatchedIndex+1 || last > l.state.Commit || isPending {
		panic(newViolation("cannot apply indexes %d to %d: dispatched %d, commit %d, write pending %t",
			first, last, l.dispatchedIndex, l.state.Commit, isPending))
	}
}

// checkBatches requires that each batch has its entry in the task, in order. Otherwise a callback
// would never run, or would get the result of another command.
func (t *applyTask) checkBatches() error {
	entries := t.entries
	for _, batch := range t.batches {
		for len(entries) > 0 && entries[0].GetIndex() < batch.index {
			entries = entries[1:]
		}
		if len(entries) == 0 || entries[0].GetIndex() != batch.index || len(entries[0].Data) != batch.size {
			return newViolation("the entries to apply lack the proposal of %d bytes at index %d", batch.size, batch.index)
		}
		entries = entries[1:]
	}
	return nil
}

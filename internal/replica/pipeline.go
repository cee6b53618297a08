package replica

import (
	"context"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// This file is the path of a write, in order. Each stage has one batch in progress while the next one
// collects, so a batch grows with the load, and a lone write waits for nothing but the work itself.
//
//	   stage    goroutine  function          hands over through
//	1  queue    proposer   ProposeAsync      proposalQueue
//	2  propose  Raft loop  advanceProposals  Raft, which emits 3a and 3b at once
//	3a persist  appender   queueAppend       logWrite: one write and one fsync for all pending entries
//	3b send     Raft loop  sendMessage       appendHolder and the transport; each follower runs 3a
//	4  commit   Raft loop  dispatchEntries   the applier's tasks, once a quorum has finished 3a
//	5  apply    applier    runTask           StateMachine.Apply, then the proposers' callbacks
//
// Stage 2 turns all queued commands into one entry. It waits for the last entry to commit and,
// under load, for pacing. Those are the only deliberate delays on the leader's path.
//
// Invariants:
//
//   - Commands are applied in the order of stage 1, and each callback runs exactly once.
//   - An acknowledgement, the leader's own too, reaches Raft only after the fsync of its entry.
//     The leader need not be in the quorum, so stage 5 can precede its own 3a.
//   - A command that fails before stage 2 is certainly not applied. A later failure is ErrOutcomeUnknown.
//   - The Raft loop waits for neither the disk nor the state machine in these stages. So each queue has a
//     bound instead: maxQueuedBytes at 1, maxProposedBytes from 2 to 4, and on a follower
//     maxQueuedResponses at 3a and maxApplyLag at 5.
//   - The state machine has no log of its own. The Raft log is truncated only below its last flush.

// Propose replicates data and returns the Result that Apply set for it. If ctx
// ends first, the error matches both ErrOutcomeUnknown and the context's error.
func (g *Group) Propose(ctx context.Context, data []byte) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type outcome struct {
		result any
		err    error
	}
	done := make(chan outcome, 1)
	g.ProposeAsync(data, func(result any, err error) { done <- outcome{result, err} })
	select {
	case outcome := <-done:
		return outcome.result, outcome.err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrOutcomeUnknown, ctx.Err())
	}
}

// ProposeAsync is Propose with a callback. It copies data and does not block.
// done is called exactly once, possibly before ProposeAsync returns, and must not block.
func (g *Group) ProposeAsync(data []byte, done func(result any, err error)) {
	if isFirst, err := g.proposals.push(data, done); err != nil {
		done(nil, err)
	} else if isFirst {
		g.events.wakeConsumer()
	}
}

// EndBurst reports that the caller has proposed a batch of its own. Paced entries then
// follow the caller's batches, so that a command does not wait for two pacing intervals.
func (g *Group) EndBurst() {
	g.proposals.hasBurstEnded.Store(true)
	g.events.wakeConsumer()
}

// advanceProposals moves queued batches into the log.
func (l *raftLoop) advanceProposals() time.Time {
	leadership := l.leadership
	for leadership != nil && leadership.transferTarget == 0 && leadership.proposedBytes < maxProposedBytes {
		dueTime := l.getProposalDueTime()
		batch, hasMore := l.group.proposals.pop(!l.now.Before(dueTime))
		if batch == nil {
			if hasMore {
				return dueTime
			}
			break
		}
		followsBurst := l.group.proposals.hasBurstEnded.Swap(false)
		readers := l.takeReadersForEntry()
		if err := l.raft.Propose(batch.data); err != nil {
			l.notifyReaders(readers, ErrNotLeader)
			failBatches([]*proposalBatch{batch}, ErrNotLeader)
			continue
		}
		l.pacing.recordEntry(l.now, len(batch.callbacks), followsBurst)
		leadership.appends.chooseEagerVoters(l.pacing.entries.IsLoaded(), l.state.membership, l.state.id,
			leadership.getMatchIndex)
		l.processReady()
		l.group.proposals.recycleBuffer(batch.data) // Raft has copied it
		batch.data, batch.index, batch.proposeTime = nil, l.storage.getLast().Index, l.now
		proposalWaits.ObserveSince(batch.queueTime)
		leadership.proposed = append(leadership.proposed, batch)
		leadership.proposedBytes += batch.size
		if len(readers) > 0 {
			l.reads.batches = append(l.reads.batches, readBatch{readers, batch.index, l.now.Add(readTimeout)})
		}
		l.group.host.metrics.proposals.Add(float64(len(batch.callbacks)))
	}
	return time.Time{}
}

func (l *raftLoop) getProposalDueTime() time.Time {
	return l.pacing.getEntryDueTime(l.now, l.group.proposals.hasBurstEnded.Load(),
		l.state.commit < l.storage.getLast().Index)
}

// queueAppend handles MsgStorageAppend. A new commit index alone is not worth a write.
func (l *raftLoop) queueAppend(m *raftpb.Message, mustSync bool) {
	if len(m.Entries) > 0 {
		l.appendToLog(l.storage.getPosition(m.Entries[0].GetIndex()-1), m.Entries)
	} else if mustSync {
		l.saveState()
	}
	if a := l.appender; a.busy || a.pending.hasFrame || len(a.pending.responses) > 0 {
		a.pending.responses = append(a.pending.responses, m.Responses...)
	} else {
		l.deliverResponses(m.Responses)
	}
}

func (l *raftLoop) startWrite() {
	a := l.appender
	if write := a.pending; !a.busy && (write.hasFrame || len(write.released) > 0) {
		write.frame.state = *l.state
		a.pending, a.busy, l.stalls.writeStartTime = &logWrite{}, true, l.now
		a.requests <- write
	}
}

func (l *raftLoop) finishWrite(write *logWrite) {
	a := l.appender
	l.detectStall()
	a.busy = false
	if write.hasFrame {
		l.storage.setLocations(write.frame.entries, write.locations)
		l.recordSegmentWrite(write.segment)
	}
	if next := a.pending; !next.hasFrame { // its responses waited only for this write
		write.responses, next.responses = append(write.responses, next.responses...), nil
		write.callbacks, next.callbacks = append(write.callbacks, next.callbacks...), nil
	}
	l.startWrite()
	l.deliverResponses(write.responses)
	l.processReady()
	for _, callback := range write.callbacks {
		callback()
	}
}

func (l *raftLoop) deliverResponses(responses []*raftpb.Message) {
	for _, response := range responses {
		if response.GetTo() == l.state.id {
			l.step(response)
		} else {
			l.sendMessage(response)
		}
	}
}

// dispatchEntries handles MsgStorageApply.
func (l *raftLoop) dispatchEntries(m *raftpb.Message) {
	for _, entry := range m.Entries {
		if entry.GetType() != raftpb.EntryNormal {
			l.applyMembershipEntry(entry)
		}
	}
	if l.dispatchedIndex == l.storage.appliedIndex {
		l.stalls.applyStartTime = l.now
	}
	node, lastIndex := l.raft, m.Entries[len(m.Entries)-1].GetIndex()
	l.dispatchedIndex = lastIndex
	task := applyTask{
		entries:    m.Entries,
		batches:    l.popProposedBatches(lastIndex),
		membership: l.state.membership,
		onApplied: func() {
			l.storage.appliedIndex, l.stalls.applyStartTime = min(lastIndex, l.dispatchedIndex), l.now
			if node == l.raft {
				l.deliverResponses(m.Responses)
			}
		},
	}
	if l.leadership == nil && len(l.reads.batches) == 0 && l.now.Sub(l.dispatchTime) < followerApplyDelay {
		l.group.applier.tasks.pushDelayed(task, followerApplyDelay)
	} else {
		l.group.applier.tasks.push(task)
	}
	l.dispatchTime = l.now
	l.group.host.starvation.requestSample()
}

// popProposedBatches returns this leader's batches up to index.
func (l *raftLoop) popProposedBatches(index uint64) []*proposalBatch {
	leadership := l.leadership
	if leadership == nil {
		return nil
	}
	count := 0
	for ; count < len(leadership.proposed) && leadership.proposed[count].index <= index; count++ {
		leadership.proposedBytes -= leadership.proposed[count].size
		l.pacing.entries.RecordRound(l.now.Sub(leadership.proposed[count].proposeTime))
		commitWaits.Observe(l.now.Sub(leadership.proposed[count].proposeTime))
		leadership.proposed[count].commitTime = l.now
	}
	batches := leadership.proposed[:count:count]
	leadership.proposed = leadership.proposed[count:]
	return batches
}

package replica

import (
	"context"
	"fmt"
	"slices"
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
//	3b send     Raft loop  sendMessage       appendDelayQueue and the transport; each follower runs 3a
//	4  commit   Raft loop  dispatchEntries   the applier's tasks, once a quorum and this replica have finished 3a
//	5  apply    applier    runTask           StateMachine.Apply, then the proposers' callbacks
//
// Stage 2 turns all queued commands into one entry. It waits for the last entry to commit and,
// under load, for pacing. Those are the only deliberate delays on the leader's path. background.go adds the
// commands that no client waits for.
//
// Invariants, which invariants.go asserts as far as one replica can observe them:
//
//   - Commands are applied in the order of stage 1, and each callback runs exactly once.
//   - An acknowledgement, the leader's own too, reaches Raft only after the fsync of its entry.
//     The leader need not be in the quorum, so an entry can commit before the leader's own 3a.
//   - A command that fails before stage 2 is certainly not applied. A later failure is ErrOutcomeUnknown.
//   - The Raft loop waits for neither the disk nor the state machine in these stages. So each queue has a
//     bound instead: maxQueuedBytes at 1, maxProposedBytes from 2 to 4, and on a follower
//     maxQueuedResponses at 3a and maxApplyLag at 5.
//   - The state machine has no log of its own. The Raft log is truncated only below its last flush.

// Propose replicates data and returns the Result that Apply set for it. If ctx
// ends first, the error matches both ErrOutcomeUnknown and the context's error.
func (g *Group) Propose(ctx context.Context, data []byte) (any, error) {
	return awaitOutcome(ctx, func(done func(any, error)) { g.ProposeAsync(data, done) })
}

func awaitOutcome(ctx context.Context, propose func(done func(any, error))) (any, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	type outcome struct {
		result any
		err    error
	}
	done := make(chan outcome, 1)
	propose(func(result any, err error) { done <- outcome{result, err} })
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
	if err := g.ProposeInTerm(0, data, done); err != nil {
		done(nil, err)
	}
}

// ProposeInTerm is ProposeAsync that fails with ErrNotLeader unless the replica leads in term. A term of zero accepts any.
// The caller may hold a lock that done takes: done runs on another goroutine, and only if the result is nil.
func (g *Group) ProposeInTerm(term uint64, data []byte, done func(result any, err error)) error {
	isFirst, err := g.proposals.push(term, data, done)
	if isFirst {
		g.events.wakeConsumer()
	}
	return err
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
	for l.mayPropose() {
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
		l.pacing.recordEntry(l.now, len(batch.callbacks), followsBurst)
		leadership.appends.chooseEagerVoters(l.pacing.entries.IsLoaded(), l.state.Membership, l.state.ID,
			l.followers.getMatchIndex)
		if !l.appendBatches(append([]*proposalBatch{batch}, l.popBackgroundBatches()...)) {
			l.group.notifyReaders(readers, ErrNotLeader)
			continue
		}
		leadership.clientIndex = batch.index
		proposalWaits.ObserveSince(batch.queueTime)
		if len(readers) > 0 {
			l.reads.batches = append(l.reads.batches, readBatch{callbacks: readers, index: batch.index, deadline: l.now.Add(readTimeout)})
		}
	}
	return time.Time{}
}

func (l *raftLoop) mayPropose() bool {
	return l.leadership != nil && l.leadership.transferTarget == 0 && l.leadership.proposedBytes < maxProposedBytes &&
		!l.isGenerationDue()
}

// appendBatches makes one entry of each batch, and sends them in one append. If Raft refuses, it fails the batches.
func (l *raftLoop) appendBatches(batches []*proposalBatch) (isAppended bool) {
	leadership, entries := l.leadership, make([]*raftpb.Entry, len(batches))
	for i, batch := range batches {
		entries[i] = &raftpb.Entry{Data: batch.data}
	}
	if l.raft.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(l.state.ID), Entries: entries}) != nil {
		failBatches(batches, ErrNotLeader)
		return false
	}
	// Every change of Raft is followed by processReady, so the entries come directly after those in storage.
	for i, batch := range batches {
		batch.index, batch.proposeTime = l.storage.GetLast().Index+1+uint64(i), l.now
		if batch.reference != nil {
			leadership.references[batch.index], batch.reference.proposeTime = batch.reference, l.now
		}
		leadership.proposedBytes += batch.size
		l.group.host.metrics.proposals.Add(float64(len(batch.callbacks)))
	}
	leadership.proposed = append(leadership.proposed, batches...)
	l.processReady()
	last := batches[len(batches)-1]
	if last.index != l.storage.GetLast().Index {
		panic(newViolation("proposal has index %d, expected %d", l.storage.GetLast().Index, last.index))
	}
	if last.isBackground() {
		leadership.backgroundIndexes = [2]uint64{leadership.backgroundIndexes[1], last.index}
	}
	for _, batch := range batches {
		l.group.proposals.recycleBuffer(batch.data) // Raft has copied it
		batch.data = nil
	}
	return true
}

func (l *raftLoop) getProposalDueTime() time.Time {
	return l.pacing.getEntryDueTime(l.now, l.group.proposals.hasBurstEnded.Load(),
		l.leadership != nil && l.state.Commit < l.leadership.clientIndex)
}

// queueAppend handles MsgStorageAppend. A new commit index alone is not worth a write.
func (l *raftLoop) queueAppend(m *raftpb.Message, mustSync bool) {
	if len(m.Entries) > 0 {
		l.appendToLog(l.storage.GetPosition(m.Entries[0].GetIndex()-1), m.Entries)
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
		write.frame.State = *l.state
		a.pending, a.busy, l.stalls.writeStartTime = &logWrite{}, true, l.now
		if l.leadership != nil && len(write.frame.Entries) > 0 {
			l.slowLog.startWrite(l.storage.GetLast().Index)
			l.slowLog.observeCommit(l.state.Commit, l.now)
		}
		a.requests <- write
	}
}

func (l *raftLoop) finishWrite(write *logWrite) {
	a := l.appender
	l.detectStall()
	a.busy = false
	if write.hasFrame {
		l.slowLog.finishWrite(l.stalls.writeStartTime, l.now)
		a.durableState = write.frame.State
		l.recordLogWrite(l.storage.RecordWrite(&write.frame, write.receipt))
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
		l.assertDurable(response)
		if response.GetTo() == l.state.ID {
			l.step(response)
		} else {
			l.sendMessage(response)
		}
	}
}

// dispatchEntries handles MsgStorageApply.
func (l *raftLoop) dispatchEntries(m *raftpb.Message) {
	l.assertDispatchable(m.Entries)
	if l.dispatchedIndex == l.storage.AppliedIndex {
		l.stalls.applyStartTime = l.now
	}
	l.dispatchedIndex, l.hasDispatched = m.Entries[len(m.Entries)-1].GetIndex(), true
	for entries := m.Entries; len(entries) > 0; {
		count := l.countEntriesOfTask(entries)
		var responses []*raftpb.Message
		if count == len(entries) {
			responses = m.Responses
		}
		l.dispatchTask(entries[:count], responses)
		entries = entries[count:]
	}
	l.dispatchTime = l.now
	l.group.host.starvation.requestSample()
}

// countEntriesOfTask ends a task before a background entry, so that the replies to earlier ones do not wait for it.
func (l *raftLoop) countEntriesOfTask(entries []*raftpb.Entry) int {
	if l.leadership == nil {
		return len(entries)
	}
	firstIndex, proposed := entries[0].GetIndex(), l.leadership.proposed
	next := slices.IndexFunc(proposed, func(b *proposalBatch) bool { return b.index > firstIndex && b.isBackground() })
	if next < 0 {
		return len(entries)
	}
	return min(len(entries), int(proposed[next].index-firstIndex))
}

// dispatchTask gives entries to the applier, and delivers responses when they are applied.
func (l *raftLoop) dispatchTask(entries []*raftpb.Entry, responses []*raftpb.Message) {
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			l.applyMembershipEntry(entry)
		}
	}
	node, lastIndex := l.raft, entries[len(entries)-1].GetIndex()
	task := applyTask{
		entries:    entries,
		batches:    l.popProposedBatches(lastIndex),
		membership: l.state.Membership,
		onApplied: func() {
			l.storage.AppliedIndex, l.stalls.applyStartTime = max(l.storage.AppliedIndex, min(lastIndex, l.dispatchedIndex)), l.now
			if node == l.raft {
				l.deliverResponses(responses)
			}
			l.compareAppliedMarks()
		},
	}
	if l.leadership == nil && len(l.reads.batches) == 0 && l.now.Sub(l.dispatchTime) < followerApplyDelay {
		l.group.applier.tasks.pushDelayed(task, followerApplyDelay)
	} else {
		l.group.applier.tasks.push(task)
	}
}

// popProposedBatches returns this leader's batches up to index.
func (l *raftLoop) popProposedBatches(index uint64) []*proposalBatch {
	leadership := l.leadership
	if leadership == nil {
		return nil
	}
	count := 0
	for ; count < len(leadership.proposed) && leadership.proposed[count].index <= index; count++ {
		batch := leadership.proposed[count]
		leadership.proposedBytes -= batch.size
		if round := l.now.Sub(batch.proposeTime); !batch.isBackground() {
			l.pacing.entries.RecordRound(round)
			commitWaits.Observe(round)
			batch.commitTime, batch.commitDelay = l.now, round-l.pacing.entries.GetBaseRound()
		}
	}
	batches := leadership.proposed[:count:count]
	leadership.proposed = leadership.proposed[count:]
	return batches
}

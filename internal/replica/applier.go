package replica

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/poolstore/poolstore/internal/codec"
)

// Nothing waits for a follower's state machine. Under load, it applies the entries of
// followerApplyDelay together, which saves wake-ups and finds the CPU's caches warm.
const (
	followerApplyDelay = 30 * time.Millisecond
	// maxMergedBytes keeps one Apply to a few milliseconds.
	maxMergedBytes = 1 << 20
)

// applyTask is either committed entries or, if exclusive is set, a snapshot operation.
type applyTask struct {
	entries    []*raftpb.Entry
	batches    []*proposalBatch // the entries that were proposed here, in order
	membership membership       // after the entries
	onApplied  func()           // runs on the Raft loop
	exclusive  func() error
}

// applier makes all calls to the state machine except Flush.
type applier struct {
	group      *Group
	tasks      *queue[applyTask]
	applied    position
	membership membership
	commands   []Command
	callbacks  []func(any, error) // one for each local command
}

func (a *applier) run() {
	g := a.group
	for stopped := false; !stopped; {
		select {
		case <-a.tasks.ready:
		case <-g.loopDone:
			stopped = true
		}
		for _, task := range mergeTasks(a.tasks.popAll()) {
			err := g.ctx.Err()
			if err == nil {
				err = a.runTask(task)
			}
			if err != nil {
				g.Fail(err)
				failBatches(task.batches, ErrOutcomeUnknown)
			}
		}
	}
}

// mergeTasks combines adjacent tasks of entries, in place. A background entry of this leader starts a new task.
func mergeTasks(tasks []applyTask) []applyTask {
	merged, mergedBytes := tasks[:0], 0
	for _, task := range tasks {
		taskBytes := 0
		for _, entry := range task.entries {
			taskBytes += len(entry.Data)
		}
		last := len(merged) - 1
		mergedBytes += taskBytes
		if last < 0 || mergedBytes > maxMergedBytes || task.exclusive != nil || merged[last].exclusive != nil ||
			slices.ContainsFunc(task.batches, (*proposalBatch).isBackground) {
			merged, mergedBytes = append(merged, task), taskBytes
			continue
		}
		onEarlierApplied := merged[last].onApplied
		merged[last] = applyTask{
			entries:    slices.Concat(merged[last].entries, task.entries),
			batches:    slices.Concat(merged[last].batches, task.batches),
			membership: task.membership,
			onApplied:  func() { onEarlierApplied(); task.onApplied() },
		}
	}
	return merged
}

func (a *applier) runTask(task applyTask) error {
	if task.exclusive != nil {
		return task.exclusive()
	}
	// Raft goes on dispatching entries while a snapshot is fetched, and after it starts again from the snapshot's index.
	for len(task.entries) > 0 && task.entries[0].GetIndex() <= a.applied.Index {
		task.entries = task.entries[1:]
	}
	if len(task.entries) == 0 && len(task.batches) == 0 {
		a.group.events.push(task.onApplied)
		return nil
	}
	if err := task.checkBatches(); err != nil {
		return err
	}
	if first := task.entries[0].GetIndex(); first > max(a.applied.Index, bootstrapIndex)+1 {
		return fmt.Errorf("entry %d does not continue the state machine at index %d", first, a.applied.Index)
	}
	if err := a.decodeCommands(task); err != nil {
		return err
	}
	a.recordClientDelay(task.batches)
	last := task.entries[len(task.entries)-1]
	startTime := time.Now()
	defer a.group.logIfSlow("apply", startTime)
	if err := a.group.config.StateMachine.Apply(a.commands, last.GetIndex()); err != nil {
		return fmt.Errorf("apply entries up to index %d: %w", last.GetIndex(), err)
	}
	a.group.costs.recordTask(&task, time.Since(startTime))
	a.applied, a.membership = position{Term: last.GetTerm(), Index: last.GetIndex()}, task.membership
	a.group.appliedIndex.Store(a.applied.Index)
	a.group.events.push(task.onApplied)
	callbacks := a.callbacks
	for i := range a.commands {
		if command := &a.commands[i]; command.Local {
			callbacks[0](command.Result, nil)
			callbacks = callbacks[1:]
		}
	}
	for _, batch := range task.batches {
		if !batch.isBackground() {
			applyWaits.ObserveSince(batch.commitTime)
		}
	}
	clear(a.commands)
	clear(a.callbacks)
	return nil
}

func (a *applier) decodeCommands(task applyTask) error {
	a.commands, a.callbacks = a.commands[:0], a.callbacks[:0]
	batches := task.batches
	for _, entry := range task.entries {
		if entry.GetType() != raftpb.EntryNormal {
			continue
		}
		isLocal := len(batches) > 0 && batches[0].index == entry.GetIndex()
		if isLocal {
			a.callbacks, batches = append(a.callbacks, batches[0].callbacks...), batches[1:]
		}
		for reader := codec.NewReader(entry.Data); reader.Len() > 0; {
			a.commands = append(a.commands, Command{Index: entry.GetIndex(), Data: reader.Bytes(), Local: isLocal})
			if err := reader.Err(); err != nil {
				return fmt.Errorf("decode the entry at index %d: %w", entry.GetIndex(), err)
			}
		}
	}
	return nil
}

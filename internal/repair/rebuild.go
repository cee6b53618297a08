package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// A batch has one commit. It ends at maxBatchShardBytes, of which that commit takes 5% on a hard disk.
	maxBatchShardBytes = 64 << 20
	maxBatchExtents    = 256
	// postponementDelay is also how often an empty queue is polled.
	postponementDelay = 500 * time.Millisecond
	// forcedCloseDelay is how long a writer has to close an extent on request. A Packer needs up to 2 s.
	forcedCloseDelay = 4 * time.Second
	// maxFailedBatchDelay keeps a drive that refuses every shard from costing the others all their time.
	maxFailedBatchDelay = 5 * time.Second
)

var errPostponed = errors.New("extent is open, unreferenced or being repaired")

// repairBatch holds extents that one node repairs together.
type repairBatch struct {
	attempts   []repairAttempt
	tasks      []extent.RepairTask
	shardBytes int64
}

// runQueuedRepairs spreads rebuilds over the set's nodes, because each byte written takes k bytes of network input.
func (w *setWorker) runQueuedRepairs(ctx context.Context) {
	// One goroutine at a time takes a batch, so that its extents are neighbours.
	batchLock := make(chan struct{}, 1)
	var repairs sync.WaitGroup
	defer repairs.Wait()
	for nodeIndex := range extent.MaxConcurrentRepairs {
		repairs.Go(func() {
			for backoff := (wait.Backoff{Min: postponementDelay, Max: maxFailedBatchDelay}); ctx.Err() == nil; {
				batchLock <- struct{}{}
				batch := w.takeBatch(ctx)
				for len(batch.tasks) == 0 && wait.Sleep(ctx, postponementDelay) == nil {
					batch = w.takeBatch(ctx)
				}
				<-batchLock
				if errs := w.runBatch(
					ctx,
					batch,
					nodeIndex,
				); slices.ContainsFunc(errs, isDriveOffline) ||
					slices.Contains(errs, nil) {
					backoff.Reset()
				} else {
					_ = backoff.Sleep(ctx)
				}
			}
		})
	}
}

func isDriveOffline(err error) bool { return errors.Is(err, extent.ErrUnavailable) }

// takeBatch takes the most endangered extents. It leaves some to the other nodes.
func (w *setWorker) takeBatch(ctx context.Context) (batch repairBatch) {
	offline, maxSpareShards := w.getOfflineMembers(), math.MaxInt
	limit := min(w.queue.countWaiting()/extent.MaxConcurrentRepairs+1, maxBatchExtents)
	for len(batch.tasks) < limit && batch.shardBytes < maxBatchShardBytes && ctx.Err() == nil {
		attempt, isFound := w.queue.startNext(offline, maxSpareShards)
		if !isFound {
			break
		}
		if err := w.addToBatch(ctx, &batch, attempt); err != nil && !errors.Is(err, errPostponed) {
			w.logFailure(ctx, "close an extent for its repair", err)
		} else if len(batch.tasks) == 1 {
			maxSpareShards = batch.attempts[0].countSpareShards(offline)
		}
	}
	return batch
}

// addToBatch finishes an attempt at once if its extent is dropped or cannot be repaired yet.
func (w *setWorker) addToBatch(ctx context.Context, batch *repairBatch, attempt repairAttempt) error {
	descriptor, exists, err := findExtent(w.set, attempt.id)
	attempt.isUnreferenced = exists && descriptor.LiveBytes == 0
	switch {
	case !exists:
	case isUncommittedUpload(descriptor):
		w.drives.RequestClose(attempt.id, attempt.id) // Only a Packer obeys.
		err = errPostponed
	case !descriptor.Closed:
		descriptor, err = w.closeExtent(ctx, &attempt)
	case attempt.isUnreferenced && !w.hasWaitedForClose(&attempt):
		err = errPostponed // It is dropped meanwhile, unless it gets a record or is still being read.
	}
	if err != nil || !exists {
		w.queue.finishRepair(attempt, err)
		return err
	}
	task := extent.RepairTask{Extent: descriptor, Scope: attempt.scope}
	kept := w.set.GetRetainedExtents()
	task.KeepsExcess = kept.IsUnfinished(descriptor.ID) || kept.Deferred.Contains(descriptor.ID)
	task.KeepsTail = kept.IsUnfinished(descriptor.ID) && kept.KeepsAllBodies
	batch.attempts, batch.tasks = append(batch.attempts, attempt), append(batch.tasks, task)
	batch.shardBytes += descriptor.Layout.GetShardBytes(0, descriptor.Length)
	return nil
}

// closeExtent asks an extent's writer to close it, and does so itself after forcedCloseDelay.
func (w *setWorker) closeExtent(ctx context.Context, attempt *repairAttempt) (extent.Descriptor, error) {
	w.drives.RequestClose(attempt.id, attempt.id)
	if !w.hasWaitedForClose(attempt) {
		return extent.Descriptor{}, errPostponed
	}
	return w.service.config.Catalog.CloseExtent(ctx, w.set.ID(), attempt.id, extent.CloseAtReferencedLength)
}

// hasWaitedForClose reports whether forcedCloseDelay has passed since its first call for attempt.
func (w *setWorker) hasWaitedForClose(attempt *repairAttempt) bool {
	if attempt.forcedCloseTime == 0 {
		attempt.forcedCloseTime = w.queue.getTimeAfter(forcedCloseDelay)
	}
	return w.queue.getNow() >= attempt.forcedCloseTime
}

// runBatch repairs a batch on one of the online members' nodes, and returns each extent's error.
func (w *setWorker) runBatch(ctx context.Context, batch repairBatch, nodeIndex int) []error {
	if len(batch.tasks) == 0 {
		return nil
	}
	config, offline := w.service.config, w.getOfflineMembers()
	request := repairRequest{w.set.ID(), batch.tasks, batch.attempts[0].getClass(offline), config.View.GetMap().Epoch}
	node := w.getRepairNode(nodeIndex)
	replies, callErr := rpc.CallJSON[[]repairReply](ctx, config.Transport, node, rpc.ClassInteractive, methodRepairExtents, request)
	if callErr == nil && len(replies) != len(batch.tasks) {
		callErr = fmt.Errorf("%d replies to the repair of %d extents", len(replies), len(batch.tasks))
	}
	errs := make([]error, len(batch.tasks))
	var dropped []record.ExtentID
	for index, attempt := range batch.attempts {
		errs[index] = callErr
		if callErr == nil {
			errs[index] = w.classifyRestoredExtent(ctx, &attempt, w.applyReply(&attempt, replies[index]))
		}
		if _, exists, err := findExtent(w.set, attempt.id); err == nil && !exists {
			dropped, errs[index] = append(dropped, attempt.id), nil
		} else if errors.Is(errs[index], extent.ErrUnrecoverable) && !attempt.isUnreferenced {
			w.logger.Error("extent has lost more shards than parity can restore", "extent", attempt.id, "error", errs[index])
		}
		if errs[index] == nil && attempt.hasTail && batch.tasks[index].KeepsExcess {
			w.repairedRetainedIDs.Store(attempt.id, true)
		}
		w.queue.finishRepair(attempt, errs[index])
	}
	_, err := dropExtents(ctx, w.set, w.drives, dropped, false) // The repair may have created their files again.
	w.logFailure(ctx, "delete the files of dropped extents", err)
	if err := cmp.Or(errs...); !isDriveOffline(err) || offline == 0 {
		w.logFailure(ctx, "repair an extent", err)
	}
	return errs
}

func (w *setWorker) applyReply(attempt *repairAttempt, reply repairReply) error {
	w.addRepairedBytes(reply.WrittenBytes)
	if reply.Failure == nil {
		return nil
	}
	attempt.members, attempt.isRestagingRefused = reply.Incomplete, reply.IsRestagingRefused
	return reply.Failure
}

// repairNow repairs an extent, whatever its retry delay.
func (w *setWorker) repairNow(ctx context.Context, descriptor extent.Descriptor, found damage) error {
	w.queue.addDamage(descriptor, found)
	for {
		var batch repairBatch
		attempt, isQueued, err := w.queue.startExtent(descriptor.ID)
		if isQueued && err == nil {
			err = w.addToBatch(ctx, &batch, attempt)
		}
		if !errors.Is(err, errPostponed) {
			return cmp.Or(err, cmp.Or(w.runBatch(ctx, batch, rand.IntN(extent.MaxConcurrentRepairs))...))
		}
		if err := wait.Sleep(ctx, postponementDelay); err != nil {
			return err
		}
	}
}

// getRepairNode returns the node of an online member, if possible of one that leads no set and is not slow.
func (w *setWorker) getRepairNode(index int) clustermap.NodeID {
	candidates := w.listWorkerMembers()
	return candidates[index%len(candidates)].Node
}

// listWorkerMembers returns the members among which getRepairNode chooses, or this node if none is online.
func (w *setWorker) listWorkerMembers() (candidates []clustermap.Member) {
	members := w.getMembers(func(state memberState) bool { return state.isOnline })
	set := w.service.config.View.GetMap().GetSet(w.set.ID())
	if members == 0 || set == nil {
		return []clustermap.Member{{Node: w.service.config.Transport.GetNodeID()}}
	}
	for _, member := range cmp.Or(members&^w.drives.GetAvoidedMembers(), members).ListMembers() {
		candidates = append(candidates, set.Members[member])
	}
	return candidates
}

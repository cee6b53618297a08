package repair

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// repairBatchSize bounds how many repairs precede a more urgent one that is queued meanwhile.
	repairBatchSize   = 1024
	postponementDelay = 500 * time.Millisecond
	// forcedCloseDelay is how long a writer has to close a referenced extent on request. A Packer needs up to 2 s.
	forcedCloseDelay = 4 * time.Second
)

var errPostponed = errors.New("extent is open, unreferenced or being repaired")

type repairRequest struct {
	Set    clustermap.SetID
	Extent extent.Descriptor
	Scope  extent.RepairScope
	// MapEpoch keeps a node with an older map from repairing a drive that has been replaced.
	MapEpoch clustermap.Epoch
}

// repairReply carries a result together with the error, which a failed call would not.
type repairReply struct {
	extent.RepairResult
	Failure *repairFailure
}

type repairFailure struct {
	Message                        string
	IsUnavailable, IsUnrecoverable bool
}

func (f *repairFailure) Error() string { return f.Message }

func (f *repairFailure) Is(target error) bool {
	return f.IsUnavailable && target == extent.ErrUnavailable || f.IsUnrecoverable && target == extent.ErrUnrecoverable
}

func (s *Service) handleRepairExtent(ctx context.Context, leader clustermap.NodeID, request repairRequest) (reply repairReply, err error) {
	drives, err := s.config.Extents.NewMaintainer(ctx, request.Set)
	if err != nil {
		return reply, err
	}
	if epoch := s.config.View.GetMap().Epoch; epoch < request.MapEpoch {
		s.config.View.RequestRefresh()
		return reply, fmt.Errorf("%w: this node has map epoch %d, and the set's leader has %d", extent.ErrUnavailable, epoch, request.MapEpoch)
	}
	pace := func(ctx context.Context, shardBytes int64) error {
		_, err := rpc.CallJSON[struct{}](ctx, s.config.Transport, leader, rpc.ClassInteractive, methodAwaitCredit, creditRequest{request.Set, shardBytes})
		return err
	}
	if reply.RepairResult, err = drives.RepairExtent(ctx, request.Extent, request.Scope, pace); err != nil {
		reply.Failure = &repairFailure{err.Error(), errors.Is(err, extent.ErrUnavailable), errors.Is(err, extent.ErrUnrecoverable)}
	}
	return reply, nil
}

type creditRequest struct {
	Set        clustermap.SetID
	ShardBytes int64
}

// handleAwaitCredit paces a member's repair by the leader's limiter.
func (s *Service) handleAwaitCredit(ctx context.Context, _ clustermap.NodeID, request creditRequest) (struct{}, error) {
	found, isLeader := s.workers.Load(request.Set)
	if !isLeader {
		return struct{}{}, errNotLeader
	}
	return struct{}{}, found.(*setWorker).limiter.Wait(ctx, request.ShardBytes)
}

func (w *setWorker) runQueuedRepairs(ctx context.Context) {
	for isRunning := true; isRunning; {
		due := w.queue.listDue()
		w.repairExtents(ctx, due[:min(len(due), repairBatchSize)])
		isRunning = len(due) > repairBatchSize && ctx.Err() == nil || wait.Sleep(ctx, postponementDelay) == nil
	}
}

// repairExtents repairs those of ids that are queued and due.
func (w *setWorker) repairExtents(ctx context.Context, ids []record.ExtentID) {
	var group errgroup.Group
	group.SetLimit(extent.MaxConcurrentRepairs)
	for _, id := range ids {
		if ctx.Err() != nil {
			break
		}
		group.Go(func() error {
			if err := w.repairExtent(ctx, id); !errors.Is(err, errPostponed) {
				return err
			}
			return nil
		})
	}
	if err := group.Wait(); !errors.Is(err, extent.ErrUnavailable) || len(w.listOnlineMembers()) == w.drives.CountMembers() {
		w.logFailure(ctx, "repair an extent", err)
	}
}

// repairExtent repairs a queued extent, and schedules a retry if that fails.
func (w *setWorker) repairExtent(ctx context.Context, id record.ExtentID) (err error) {
	attempt, isDue := w.queue.startRepair(id)
	if !isDue {
		return errPostponed
	}
	defer func() { w.queue.finishRepair(id, attempt, err) }()
	descriptor, exists, err := findExtent(w.set, id)
	if err != nil || !exists {
		return err
	}
	if attempt.isUnreferenced = descriptor.LiveBytes == 0; attempt.isUnreferenced {
		return errPostponed
	}
	if !descriptor.Closed {
		if attempt.closeRequestTime.IsZero() {
			attempt.closeRequestTime = time.Now()
		}
		if w.drives.RequestClose(id, id); time.Since(attempt.closeRequestTime) < forcedCloseDelay {
			return errPostponed
		}
		if descriptor, err = w.service.config.Catalog.CloseExtent(ctx, w.set.ID(), id, extent.CloseAtReferencedLength); err != nil {
			return err
		}
	}
	request := repairRequest{w.set.ID(), descriptor, attempt.scope, w.service.config.View.GetMap().Epoch}
	reply, repairErr := rpc.CallJSON[repairReply](ctx, w.service.config.Transport, w.chooseRepairNode(), rpc.ClassInteractive, methodRepairExtent, request)
	w.repairedBytes.Add(reply.WrittenBytes)
	if _, exists, err := findExtent(w.set, id); err == nil && !exists {
		// The extent was dropped meanwhile, and the repair may have created its files again.
		w.drives.DeleteShards(ctx, []record.ExtentID{id}, false)
		return nil
	}
	if repairErr != nil || reply.Failure == nil {
		return repairErr
	}
	if attempt.members = reply.Incomplete; reply.Failure.IsUnrecoverable {
		w.logger.Error("extent has lost more shards than parity can restore", "extent", id, "error", reply.Failure)
	}
	return reply.Failure
}

// repairNow repairs every stripe of an extent, whatever its retry delay.
func (w *setWorker) repairNow(ctx context.Context, descriptor extent.Descriptor, corrupt extent.MemberSet) error {
	w.queue.add(descriptor, damage{extent.RepairAll, corrupt}, true)
	for w.queue.retryNow(descriptor.ID) {
		if err := w.repairExtent(ctx, descriptor.ID); !errors.Is(err, errPostponed) {
			return err
		}
		if err := wait.Sleep(ctx, postponementDelay); err != nil {
			return err
		}
	}
	return nil
}

// chooseRepairNode spreads rebuilds over the set, because each byte written takes k bytes of network input.
func (w *setWorker) chooseRepairNode() clustermap.NodeID {
	online, set := w.listOnlineMembers(), w.service.config.View.GetMap().GetSet(w.set.ID())
	if len(online) == 0 || set == nil {
		return w.service.config.Transport.GetNodeID()
	}
	return set.Members[online[rand.IntN(len(online))]].Node
}

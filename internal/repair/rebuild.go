package repair

import (
	"context"
	"errors"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const maxConcurrentRepairs = 8

type repairRequest struct {
	Set         clustermap.SetID
	Extent      extent.Descriptor
	Scope       extent.RepairScope
	PauseFactor int
}

func (s *Service) handleRepairExtent(ctx context.Context, _ clustermap.NodeID, request repairRequest) (writtenBytes int64, err error) {
	drives, err := s.config.Extents.NewMaintainer(ctx, request.Set)
	if err != nil {
		return 0, err
	}
	return drives.RepairExtent(ctx, request.Extent, request.Scope, newPace(func() int { return request.PauseFactor }))
}

func (w *setWorker) runQueuedRepairs(ctx context.Context) {
	for wait.Sleep(ctx, pollInterval/2) == nil {
		w.repairExtents(ctx, w.queue.listDue())
	}
}

func (w *setWorker) repairExtents(ctx context.Context, scopes map[record.ExtentID]extent.RepairScope) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRepairs)
	for id, scope := range scopes {
		if ctx.Err() == nil {
			group.Go(func() error { return w.repairExtent(ctx, id, scope) })
		}
	}
	if err := group.Wait(); !errors.Is(err, extent.ErrUnavailable) || len(w.listOnlineMembers()) == w.drives.CountMembers() {
		w.logFailure(ctx, "repair an extent", err)
	}
}

// repairExtent repairs a closed extent, and queues it for a retry if that fails.
func (w *setWorker) repairExtent(ctx context.Context, id record.ExtentID, scope extent.RepairScope) (err error) {
	descriptor, exists, err := findExtent(w.set, id)
	if exists && !descriptor.Closed {
		w.drives.RequestClose(id, id)
		return nil // It stays in the queue.
	}
	defer func() { w.queue.recordResult(id, scope, err) }()
	if err != nil || !exists || descriptor.LiveBytes == 0 {
		return err
	}
	request := repairRequest{w.set.ID(), descriptor, scope, w.getPauseFactor(repairPauseFactor)}
	writtenBytes, repairErr := rpc.CallJSON[int64](ctx, w.service.config.Transport, w.chooseRepairNode(), rpc.ClassInteractive, methodRepairExtent, request)
	w.repairedBytes.Add(writtenBytes)
	if _, exists, err := findExtent(w.set, id); err == nil && !exists {
		// The extent was dropped meanwhile, and the repair may have created its files again.
		w.drives.DeleteShards(ctx, []record.ExtentID{id})
		return nil
	}
	if errors.Is(repairErr, extent.ErrUnrecoverable) {
		w.logger.Error("extent has lost more shards than parity can restore", "extent", id, "error", repairErr)
	}
	return repairErr
}

// chooseRepairNode spreads rebuilds over the set, because each byte written takes k bytes of network input.
func (w *setWorker) chooseRepairNode() clustermap.NodeID {
	online, set := w.listOnlineMembers(), w.service.config.View.GetMap().GetSet(w.set.ID())
	if len(online) == 0 || set == nil {
		return w.service.config.Transport.GetNodeID()
	}
	return set.Members[online[rand.IntN(len(online))]].Node
}

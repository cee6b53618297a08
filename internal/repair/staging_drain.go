package repair

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// closeRequestInterval spaces the repetitions of a request that goes to every node, and may be lost.
	closeRequestInterval = 5 * time.Second
	// drainArchiveTimeout is how long one poll waits for the archive.
	drainArchiveTimeout = time.Second
)

// DrainProgress is the state of a drain of one set's staged bodies.
type DrainProgress struct {
	Set clustermap.SetID `json:"set"`
	// EndExtent is above the ID of every extent that existed at the first poll. It is zero before that.
	EndExtent record.ExtentID `json:"end_extent,omitempty"`
	// StagedExtentCount counts those of them that have a referenced body which may be only in the journals.
	StagedExtentCount int `json:"staged_extent_count"`
	// IsComplete means that there is none, and that the set's archive, if it has one, has the records.
	IsComplete bool `json:"complete"`
}

// PollDrain returns the successor of previous, and asks the writers again to close the extents that it counts.
func (s *Service) PollDrain(ctx context.Context, previous DrainProgress) (DrainProgress, error) {
	return sendToLeader[DrainProgress](ctx, s, previous.Set, methodPollDrain, previous)
}

func (s *Service) handlePollDrain(ctx context.Context, _ clustermap.NodeID, previous DrainProgress) (DrainProgress, error) {
	found, isLeader := s.workers.Load(previous.Set)
	if !isLeader {
		return previous, errNotLeader
	}
	progress, err := found.(*setWorker).pollDrain(ctx, previous.EndExtent)
	if err != nil {
		return previous, fmt.Errorf("%w: %w", errNotLeader, err)
	}
	return progress, nil
}

func (w *setWorker) pollDrain(ctx context.Context, end record.ExtentID) (progress DrainProgress, err error) {
	if err := w.set.Group().ReadBarrier(ctx); err != nil {
		return progress, err
	}
	if progress.Set, progress.EndExtent = w.set.ID(), end; end == 0 {
		totals, err := w.set.GetExtentTotals()
		if err != nil {
			return progress, err
		}
		progress.EndExtent = totals.NextID
	}
	// The table is read before the journals, because the tail of an extent that its writer closes may stay for repair.
	ids, err := w.set.ListOpenExtents()
	if err != nil {
		return progress, err
	}
	reportCount := 0
	for _, status := range w.pollDrives(ctx, pollInterval) {
		if status.Incarnation != 0 {
			reportCount++
		}
		ids = append(ids, slices.DeleteFunc(status.Unfinished, w.isTailRetained)...)
	}
	if progress.StagedExtentCount, err = w.countStagedExtents(ids, progress.EndExtent); err != nil {
		return progress, err
	}
	if progress.StagedExtentCount > 0 {
		w.repeatCloseRequest(progress.EndExtent)
		w.queue.expediteTails(progress.EndExtent)
		return progress, nil
	}
	// Each staged byte is on m+1 members, so the others have reported its extent.
	pool := w.service.config.View.GetMap().GetSetPool(w.set.ID())
	hasEnoughReports := pool != nil && reportCount >= pool.DataShards
	archiveContext, cancel := context.WithTimeout(ctx, drainArchiveTimeout)
	defer cancel()
	progress.IsComplete = hasEnoughReports && w.set.WaitUntilArchived(archiveContext) == nil && !w.set.IsArchiveSuspended()
	return progress, ctx.Err()
}

// countStagedExtents leaves out the extents without a record, such as those of uploads in progress, and those with nothing readable.
// Repair writes no stripe that has lost a piece, so its other pieces are only in the journals until a rewrite copies them.
func (w *setWorker) countStagedExtents(ids []record.ExtentID, end record.ExtentID) (count int, err error) {
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		descriptor, exists, err := findExtent(w.set, id)
		if err != nil {
			return 0, err
		}
		if exists && id < end && descriptor.LiveBytes > 0 && !w.queue.hasOnlyLostRanges(id) {
			count++
		}
	}
	return count, nil
}

func (w *setWorker) repeatCloseRequest(end record.ExtentID) {
	w.mutex.Lock()
	isDue := time.Since(w.closeRequestTime) >= closeRequestInterval
	if isDue {
		w.closeRequestTime = time.Now()
	}
	w.mutex.Unlock()
	if isDue {
		w.drives.RequestCloseAtAllNodes(0, end-1)
	}
}

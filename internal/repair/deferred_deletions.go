package repair

import (
	"context"
	"math"
	"time"

	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// maxBlockedStaging exceeds the time for which a power loss with full journals blocks uploads.
	maxBlockedStaging = time.Minute
	// maxDegradedBlockedStaging applies while a member is offline, which is then the likelier cause.
	maxDegradedBlockedStaging = 10 * time.Minute
)

// runDeferredDeletions ends the deferrals that are due. They are a precaution, so all end once the set needs their space.
func (w *setWorker) runDeferredDeletions(ctx context.Context) {
	for stagingTime := time.Now(); wait.Sleep(ctx, pollInterval) == nil; {
		if len(w.set.GetRetainedExtents().Deferred) == 0 {
			stagingTime = time.Now()
			continue
		}
		summary, dueTime := w.set.GetSummary(), w.service.config.Now().UnixMilli()
		if !summary.IsStagingBlocked {
			stagingTime = time.Now()
		}
		stagingTimeout := maxBlockedStaging
		if w.getOfflineMembers() != 0 {
			stagingTimeout = maxDegradedBlockedStaging
		}
		if w.hasFullDrive.Load() || summary.CatalogFull || time.Since(stagingTime) >= stagingTimeout {
			w.logger.Warn("ending the quarantine of extents early, because the set needs the space")
			dueTime = math.MaxInt64
		}
		w.logFailure(ctx, "end deferred deletions", w.endDeferrals(ctx, dueTime))
	}
}

// endDeferrals lets the inventory delete the files of dropped extents, and repair truncate those of the others.
func (w *setWorker) endDeferrals(ctx context.Context, dueTime int64) error {
	due, _ := w.set.GetRetainedExtents().Deferred.SplitAt(dueTime)
	if len(due) == 0 {
		return nil
	}
	defer w.needsFullListing.Store(true)
	if err := w.set.EndDeferrals(ctx, due[len(due)-1].NotBefore); err != nil {
		return err
	}
	for _, deletion := range due {
		for _, id := range deletion.Extents {
			descriptor, exists, err := findExtent(w.set, id)
			if err != nil {
				return err
			}
			if w.repairedRetainedIDs.Delete(id); exists && descriptor.Closed && descriptor.LiveBytes > 0 {
				w.queue.addDamage(descriptor, damage{hasTail: true})
			}
		}
	}
	return nil
}

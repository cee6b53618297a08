package outbox

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// sortedRecords divides records by what the set has to do with them.
type sortedRecords struct {
	pending   []catalog.OutboxRecord // deliver
	dropped   []catalog.OutboxRecord // finish
	elsewhere []catalog.OutboxRecord // nothing: their slot's new owner has imported or finished them
	unknown   []catalog.OutboxRecord // ask that owner again
}

// sortRecords asks the owners about the records of sealed slots, which stay stored here after they are finished.
func (r *runner) sortRecords(records []catalog.OutboxRecord) (sorted sortedRecords) {
	var sealed []catalog.OutboxRecord
	owned := make([]catalog.OutboxRecord, 0, len(records))
	for _, stored := range records {
		if r.set.IsSlotOwned(stored.Slot) {
			owned = append(owned, stored)
		} else {
			sealed = append(sealed, stored)
		}
	}
	for _, group := range r.groupByOwner(sealed) {
		arePending := r.checkAtOwner(group)
		for index, stored := range group.records {
			switch {
			case arePending == nil:
				sorted.unknown = append(sorted.unknown, stored)
			case arePending[index]:
				owned = append(owned, stored)
			default:
				sorted.elsewhere = append(sorted.elsewhere, stored)
			}
		}
	}
	sorted.pending = owned[:0]
	for index := range owned {
		if r.sender.IsDropped(&owned[index]) {
			sorted.dropped = append(sorted.dropped, owned[index])
		} else {
			sorted.pending = append(sorted.pending, owned[index])
		}
	}
	return sorted
}

// ownerGroup holds the records of one call to a set.
type ownerGroup struct {
	owner   clustermap.SetID
	records []catalog.OutboxRecord
}

func (r *runner) groupByOwner(records []catalog.OutboxRecord) (groups []ownerGroup) {
	if len(records) == 0 {
		return nil
	}
	clusterMap, byOwner := r.config.View.GetMap(), map[clustermap.SetID][]catalog.OutboxRecord{}
	for _, stored := range records {
		owner := r.set.ID()
		if !r.set.IsSlotOwned(stored.Slot) {
			owner = clusterMap.GetAssignment(stored.Slot).Owner
		}
		byOwner[owner] = append(byOwner[owner], stored)
	}
	for _, owner := range slices.Sorted(maps.Keys(byOwner)) {
		for chunk := range slices.Chunk(byOwner[owner], catalog.MaxOutboxReferences) {
			groups = append(groups, ownerGroup{owner, chunk})
		}
	}
	return groups
}

// checkAtOwner returns nil if the owner does not answer, or has recently not.
func (r *runner) checkAtOwner(group ownerGroup) (arePending []bool) {
	if r.ownerFailures.GetRemainingPenalty(group.owner, time.Now()) > 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(r.ctx, checkTimeout)
	defer cancel()
	arePending, err := r.config.Catalog.CheckRecords(ctx, group.owner, group.records)
	if err != nil {
		r.config.Logger.Debug("cannot check outbox records at their owner", "set", r.set.ID(), "owner", group.owner, "error", err)
		r.ownerFailures.RecordFailure(group.owner, ownerRetryDelay)
	}
	return arePending
}

// queueFinish takes claimed records that are acknowledged or dropped.
func (r *runner) queueFinish(records []catalog.OutboxRecord) {
	if len(records) > 0 {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.delivered, r.unfinishedCount = append(r.delivered, records...), r.unfinishedCount+len(records)
		sendSignal(r.finishSignal)
	}
}

func (r *runner) finishDelivered() {
	for {
		select {
		case <-r.finishSignal:
		case <-r.ctx.Done():
		}
		if wait.Sleep(r.ctx, finishDelay) != nil {
			return
		}
		r.mutex.Lock()
		records := r.delivered
		r.delivered = nil
		r.mutex.Unlock()
		for _, group := range r.groupByOwner(records) {
			r.workers.Go(func() { r.finishClaimed(group) })
		}
	}
}

func (r *runner) finishClaimed(group ownerGroup) {
	if r.finishGroup(group) == nil {
		r.endClaims(group.records)
	} else {
		r.releaseClaims(group.records)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unfinishedCount -= len(group.records)
	sendSignal(r.dispatchSignal)
}

// finishGroup follows the records' slots through handoffs.
func (r *runner) finishGroup(group ownerGroup) error {
	ctx, cancel := context.WithTimeout(r.ctx, finishTimeout)
	defer cancel()
	backoff := wait.Backoff{Min: finishDelay, Max: time.Second}
	for remaining := []ownerGroup{group}; len(remaining) > 0; {
		next := remaining[0]
		remaining = remaining[1:]
		err := r.config.Catalog.FinishRecords(ctx, next.owner, next.records)
		if errors.Is(err, catalog.ErrNotOwner) {
			r.config.View.RequestRefresh()
			err = backoff.Sleep(ctx)
			remaining = append(remaining, r.groupByOwner(next.records)...)
		}
		if err != nil {
			r.config.Logger.Debug("cannot finish outbox records", "set", r.set.ID(), "owner", next.owner, "error", err)
			return err
		}
	}
	return nil
}

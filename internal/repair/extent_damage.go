package repair

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// maxDamagedExtents keeps a catalog.ExtentDamage below 100 KB.
const maxDamagedExtents = 8192

func (w *setWorker) getExtentDamage() catalog.ExtentDamage {
	// An inventory queues a member's damage before it marks the member as checked, so the members are read first.
	offline, isChecking := w.getOfflineMembers(), w.getMembers(memberState.needsInventory) != 0
	ids := w.queue.listDamaged(offline)
	damage := catalog.ExtentDamage{
		IsTruncated: ids.GetCardinality() > maxDamagedExtents, IsChecking: isChecking || offline.CountMembers() == len(w.members),
	}
	for iterator := ids.Iterator(); iterator.HasNext() && len(damage.Extents) < maxDamagedExtents; {
		damage.Extents = append(damage.Extents, record.ExtentID(iterator.Next()))
	}
	return damage
}

// listDamaged returns the extents that may have an unreadable stripe.
func (q *repairQueue) listDamaged(offline extent.MemberSet) *roaring64.Bitmap {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	damaged := roaring64.New()
	for state, ids := range q.waiting {
		if state.isUnrecoverable || state.countSpareShards(offline) < 0 {
			damaged.Or(ids)
		}
	}
	for id, running := range q.running {
		if running.isUnrecoverable || running.countSpareShards(offline) < 0 {
			damaged.Add(uint64(id))
		}
	}
	return damaged
}

// classifyRestoredExtent returns ErrUnrecoverable in place of an ErrUnavailable that waits for the journals which a restore has
// given up. Otherwise the members that answer would count as incomplete for good, and the absent ones could not be replaced.
func (w *setWorker) classifyRestoredExtent(ctx context.Context, attempt *repairAttempt, repairErr error) error {
	if !errors.Is(repairErr, extent.ErrUnavailable) || attempt.countSpareShards(0) >= 0 ||
		!w.isShortAfterRestore(attempt.id) || !w.isEndUnwritten(ctx, attempt.id) {
		return repairErr
	}
	return fmt.Errorf("%w: extent %d was staged when its set lost its SSDs: %v", extent.ErrUnrecoverable, attempt.id, repairErr)
}

// isEndUnwritten reports whether as many members answer as the extent has data shards, and none has its end.
// An extent that only an emptied drive lacks is not lost, whatever members are absent.
func (w *setWorker) isEndUnwritten(ctx context.Context, id record.ExtentID) bool {
	descriptor, exists, err := findExtent(w.set, id)
	if !exists || err != nil {
		return false
	}
	answerCount, offline := 0, w.getOfflineMembers()
	layout := &descriptor.Layout
	lastStripe := layout.GetStripeStart(max(descriptor.Length-1, 0))
	for shard, member := range layout.Members {
		if offline.Contains(int(member)) {
			continue
		}
		lengths, err := w.drives.ListShards(ctx, int(member), id, id)
		// A member without a cell in a short last stripe is complete without it.
		if err != nil || lengths[id] >= descriptor.Length && layout.GetShardBytes(shard, descriptor.Length) > layout.GetShardBytes(shard, lastStripe) {
			return false
		}
		answerCount++
	}
	return answerCount >= layout.DataShards
}

// isShortAfterRestore is true of every older extent until the restore's check has ended, which needs a write quorum.
func (w *setWorker) isShortAfterRestore(id record.ExtentID) bool {
	if unchecked, _ := w.set.ListProperties(catalog.UncheckedExtentsProperty); len(unchecked) > 0 {
		firstNew, err := strconv.ParseUint(string(unchecked[0].Value), 10, 64)
		return err == nil && uint64(id) < firstNew
	}
	var ids []record.ExtentID
	short, _ := w.set.ListProperties(catalog.ShortExtentsProperty) // A catalog that cannot be read ends its leadership.
	return len(short) > 0 && json.Unmarshal(short[0].Value, &ids) == nil && slices.Contains(ids, id)
}

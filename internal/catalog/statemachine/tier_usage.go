package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// serveCountTierRecords counts the records that need a tier. The expiry of a restored copy names one without
// needing it, and stays queued although its version is deleted, has moved to another tier or has got another expiry.
func serveCountTierRecords(s *Store, tier string) (int64, error) {
	return countTierRecordsExcept(s, tier, record.KindRestore, (*catalog.Task).IsRestoreExpiry)
}

func serveCountTierVersions(s *Store, tier string) (int64, error) {
	return countTierRecordsExcept(s, tier, record.KindIntent, func(*catalog.Task) bool { return true })
}

// countTierRecordsExcept omits the tasks, of the kinds from firstKind on, that isOmitted accepts.
func countTierRecordsExcept(s *Store, tier string, firstKind record.Kind, isOmitted func(*catalog.Task) bool) (recordCount int64, err error) {
	err = s.readView(func(view *reader) error {
		recordCount = view.getTierCount(tier)
		for partition := byte(0); partition < record.PartitionCount && recordCount > 0; partition++ {
			view.scanStored([]byte{partition, byte(firstKind)}, []byte{partition, byte(record.KindRestore) + 1}, func(key record.Key, value record.Value) bool {
				if task := decodeStoredTask(key, value); task != nil && isOmitted(task) && task.Remote.Tier == tier {
					recordCount--
				}
				return true
			})
		}
		return nil
	})
	return recordCount, err
}

// tierChange is a batch's change of the number of records, of any kind, that name a tier.
type tierChange struct {
	tier  string
	delta int64
}

func (a *applyContext) countTierRecord(tier []byte, sign int64) {
	a.tierChanges = addTierChange(a.tierChanges, tier, sign)
}

func addTierChange(changes []tierChange, tier []byte, delta int64) []tierChange {
	for index := range changes {
		if changes[index].tier == string(tier) {
			changes[index].delta += delta
			return changes
		}
	}
	return append(changes, tierChange{string(tier), delta})
}

func (a *applyContext) writeTierCounts() {
	for _, change := range a.tierChanges {
		if recordCount := a.getTierCount(change.tier) + change.delta; recordCount == 0 {
			a.delete(encodeTierCountKey(change.tier))
		} else {
			a.setJSON(encodeTierCountKey(change.tier), recordCount)
		}
	}
	a.tierChanges = a.tierChanges[:0]
}

func (r *reader) getTierCount(tier string) (recordCount int64) {
	r.getJSON(encodeTierCountKey(tier), &recordCount)
	return recordCount
}

func encodeTierCountKey(tier string) []byte { return append([]byte{prefixTierCount}, tier...) }

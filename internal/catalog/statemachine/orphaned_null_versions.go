package statemachine

import "github.com/poolstore/poolstore/internal/record"

// These bound the source records that a log entry carries for listOrphanedNullVersions.
// An orphan behind more versions is found once those are deleted.
const (
	maxOrphanSearchVersions = 100
	maxOrphanSearchBytes    = maxSourcePageBytes / 2
)

// listOrphanedNullVersions returns the live null versions that the null index may lack, newest first.
//
// A null version deletes its predecessor, so the index has one entry for a key. If the set with the predecessor's
// tombstone loses it, the predecessor is live again. It is from an earlier ownership epoch, or it had needed no tombstone.
//
// known is a live null version of the key, or nil. If it is from an epoch after the last loss, its write has deleted the orphans
// within the search's bounds, unless it was mirrored or imported. Any others are found once known is deleted.
func (k *keyContext) listOrphanedNullVersions(known *mergedRecord) (versions []*mergedRecord, err error) {
	lossEpoch := k.reader.state.settings.GetTombstoneLossEpoch()
	if k.reader.state.UnheldLoss.HasLostEntries {
		lossEpoch = k.slotState.Epoch
	}
	if lossEpoch == 0 || known != nil && known.key.Sequence().Epoch > lossEpoch {
		return nil, nil
	}
	lower, visitedCount, visitedBytes := k.encodeKey(record.KindVersion, record.Sequence{Epoch: k.slotState.Epoch}), 0, 0
	err = k.scanRecords(lower, record.GetPrefixEnd(k.getVersionPrefix()), maxOrphanSearchVersions, func(version *mergedRecord) bool {
		if version.value.IsNull() {
			versions = append(versions, version)
		}
		visitedCount, visitedBytes = visitedCount+1, visitedBytes+len(version.value.Bytes())
		return visitedCount < maxOrphanSearchVersions && visitedBytes < maxOrphanSearchBytes
	})
	return versions, err
}

// deleteOrphanedNullVersions deletes the null versions that are older than newest, so that none takes its role.
func (k *keyContext) deleteOrphanedNullVersions(newest *mergedRecord, bypassGovernance bool) error {
	orphans, err := k.listOrphanedNullVersions(newest)
	if err != nil {
		return err
	}
	for _, orphan := range orphans {
		if orphan.key.Sequence().Compare(newest.key.Sequence()) >= 0 {
			continue
		}
		if _, err := k.deleteRecord(orphan, bypassGovernance); err != nil {
			return err
		}
	}
	return nil
}

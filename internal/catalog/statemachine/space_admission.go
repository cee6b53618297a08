package statemachine

import (
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/reserve"
)

// A leader refuses each entry from a level of its voters' space, so that none takes a replica's last bytes:
//
//	LevelFull       new data
//	LevelCritical   a step towards freeing space that adds a record: a marker, a revision, the tombstone of a source's record
//	LevelDepleted   anything else that adds bytes
//	LevelExhausted  what adds no byte once it is compacted
//
// The opcode of a key write gives the highest of these that it can have. Its dry run lowers that by what it writes.

// storedRetryBytes is the size of a stored retry with its key.
const storedRetryBytes = 48

// growth is what some writes add to the database, before compression. The counts are negative if they remove more.
type growth struct {
	byteCount   int
	recordCount int // with the tombstones
	liveCount   int
	// hasUnmeasuredRecords means that they also add events, changes or pending deletes, which background work removes.
	hasUnmeasuredRecords bool
	removesLiveRecord    bool
}

// addWrite adds the replacement of previous by value. Either may be the zero Value.
func (g *growth) addWrite(key record.Key, previous, value record.Value, format clustermap.FormatVersion) {
	g.addValue(key, previous, format, -1)
	g.addValue(key, value, format, 1)
	g.removesLiveRecord = g.removesLiveRecord || previous.IsLive() && !value.IsLive()
}

func (g *growth) addValue(key record.Key, value record.Value, format clustermap.FormatVersion, sign int) {
	if !value.Exists() {
		return
	}
	g.byteCount, g.recordCount = g.byteCount+sign*(len(key)+len(value.Bytes())), g.recordCount+sign
	if value.IsLive() {
		g.liveCount += sign
	} else if isTombstoneIndexed(key, format) {
		g.byteCount += sign * len(key)
	}
}

func (g *growth) addsBytes() bool { return g.byteCount > 0 || g.hasUnmeasuredRecords }

// measureGrowth follows a dry run. A retry is stored even if its operation fails.
func (k *keyContext) measureGrowth(isRetry, hasSucceeded bool) (g growth) {
	if isRetry {
		g.byteCount = storedRetryBytes
	}
	if !hasSucceeded {
		return g
	}
	for _, write := range k.writes {
		g.addWrite(write.key, write.previous, write.value, k.formatVersion)
	}
	// A dry run does not stage the records of emitEvent.
	g.hasUnmeasuredRecords = len(k.writes) > 0 && (k.bucket.Events != nil || k.bucket.Replication != nil)
	return g
}

// GetRefusalLevel returns the level of its voters' space from which a set refuses a key write.
func (s *Store) GetRefusalLevel(q *KeyOperation) reserve.Level {
	level := s.getOpcodeRefusalLevel(q.removeGuard())
	switch {
	case q.growth.recordCount > 0 && !q.growth.removesLiveRecord:
		return min(level, reserve.LevelCritical)
	case q.growth.addsBytes():
		return min(level, reserve.LevelDepleted)
	}
	return level
}

func (s *Store) getOpcodeRefusalLevel(q *KeyOperation) reserve.Level {
	switch q.Op {
	case catalog.OpDeleteVersion:
		isVersioned := s.state.Load().settings.GetBucketSummary(q.Header.Bucket).Versioning != clustermap.VersioningOff
		if isVersioned && catalog.ReadSelector(codec.NewReader(q.Header.Payload)).IsLatest() {
			return reserve.LevelCritical // a marker is a new record, but clients and lifecycle rules delete with it
		}
		return reserve.LevelExhausted
	case catalog.OpAbortUpload, catalog.OpCompleteUpload, catalog.OpCommitTransition, catalog.OpAbandonTransition,
		catalog.OpFinishTask, catalog.OpMirrorDeletes, catalog.OpDropLostPart, catalog.OpPurgeUnreachable:
		return reserve.LevelExhausted // each removes records
	case catalog.OpUpdateVersion, catalog.OpBeginTransition, catalog.OpMarkBodyLost:
		return reserve.LevelCritical // a step towards freeing space, such as the release of a legal hold
	}
	return reserve.LevelFull
}

// GetImportRefusalLevel is GetRefusalLevel for request, a result of catalog.EncodeWalkRequest.
//
// Tombstones are purged only when their slot has no source, so a set that they have filled must still finish its ranges.
// A run may therefore take the space that they will free: it may bring the live records up to fullRecordCount, the number
// of records and tombstones with which the set became full.
func (s *Store) GetImportRefusalLevel(request []byte, fullRecordCount int64) (reserve.Level, error) {
	fence, entries, err := catalog.DecodeWalkRequest(request)
	if err != nil {
		return reserve.LevelFull, err
	}
	var g growth
	_, err = s.VisitImported(fence, entries, func(entry *catalog.WalkEntry, stored record.Value) {
		if merged, err := record.Merge(entry.Value, stored); err == nil {
			g.addWrite(entry.Key, stored, merged, s.GetFormatVersion())
			isTiered := catalog.IsTieredVersion(entry.Key, entry.Value) || catalog.IsTieredVersion(entry.Key, stored)
			g.hasUnmeasuredRecords = g.hasUnmeasuredRecords || isTiered && merged.IsTombstone()
		}
	})
	counters := s.counters.sumSlots(catalog.GetAllSlots())
	fitsAfterPurge := g.liveCount <= 0 || counters.Records-counters.Tombstones+int64(g.liveCount) <= fullRecordCount
	switch {
	case !g.addsBytes():
		return reserve.LevelExhausted, err
	case g.recordCount <= 0 || fence.Run != 0 && fitsAfterPurge:
		return reserve.LevelDepleted, err
	}
	return reserve.LevelFull, err
}

// SpaceUse says how the entries of a command change the space that a replica needs.
type SpaceUse uint8

// The uses of space.
const (
	// SpaceUseBounded is that of the set's own state, such as its slots, settings and extents, which a full set must keep current.
	SpaceUseBounded SpaceUse = iota
	// SpaceUseTransient is that of deletions, which take space until they are compacted, and of imports, which have their own check.
	SpaceUseTransient
	// SpaceUseGrows is that of rows whose number follows the number of records or requests.
	SpaceUseGrows
)

// GetSpaceUse describes a command.
func GetSpaceUse(op catalog.Opcode) SpaceUse {
	switch op {
	case catalog.OpSaveSegment, catalog.OpSaveCopy, catalog.OpMergeRetries, catalog.OpRecordFailures, catalog.OpRestoreAliases:
		return SpaceUseGrows
	case catalog.OpImportRecords, catalog.OpImportCompressedRecords, catalog.OpRemove, catalog.OpRemoveWithSequence,
		catalog.OpRemoveUnread, catalog.OpRelocate, catalog.OpPurgeTombstones, catalog.OpPurgeListedTombstones,
		catalog.OpPurgeAbsent, catalog.OpPurgeRetries:
		return SpaceUseTransient
	}
	return SpaceUseBounded
}

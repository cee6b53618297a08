package catalogserver

import (
	"bytes"
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// deletedBytesTimeout is when the count begins no further step. A write at a quota waits for it.
	deletedBytesTimeout = 300 * time.Millisecond
	// A step of the count ends after maxMeasuredRecords, or with tombstones whose keys have maxMeasuredKeyBytes.
	maxMeasuredRecords  = 32 << 10
	maxMeasuredKeyBytes = 256 << 10
)

func serveCountDeletedBytes(ctx context.Context, s *Set, bucket clustermap.BucketID) (byteCount int64, err error) {
	deadline, states := time.Now().Add(deletedBytesTimeout), catalog.SlotTable(s.GetSlotStates())
	for partition := range record.Partition(record.PartitionCount) {
		if s.CountTombstones(partition.Slots()) <= 0 {
			continue
		}
		for _, kind := range []record.Kind{record.KindVersion, record.KindPart} {
			prefix := record.AppendBucketPrefix(nil, partition, kind, bucket)
			for after, isFirst := record.Key(nil), true; (isFirst || after != nil) && time.Now().Before(deadline); isFirst = false {
				var keysBySource map[clustermap.SetID][]byte
				if keysBySource, after, err = s.listTombstonesBySource(states, prefix, after); err != nil {
					return 0, err
				}
				for source, keys := range keysBySource {
					measured, err := s.server.config.Client.MeasureRecords(ctx, source, keys)
					if err != nil {
						return 0, err
					}
					byteCount += measured
				}
			}
		}
	}
	return byteCount, nil
}

// listTombstonesBySource returns payloads of catalog.OpMeasureRecords, and the after of the next step or nil.
func (s *Set) listTombstonesBySource(
	states catalog.SlotTable, prefix []byte, after record.Key,
) (keysBySource map[clustermap.SetID][]byte, next record.Key, err error) {
	keysBySource = map[clustermap.SetID][]byte{}
	recordCount, keyBytes := 0, 0
	err = s.ScanPrefix(prefix, after, func(key record.Key, value record.Value, _ bool) bool {
		if value.IsTombstone() {
			if state := states.GetState(value.Slot()); state.Status == catalog.SlotOwned {
				for _, source := range state.Sources {
					keysBySource[source.Set] = codec.AppendBytes(keysBySource[source.Set], key)
				}
				keyBytes += len(key)
			}
		}
		if recordCount++; recordCount == maxMeasuredRecords || keyBytes >= maxMeasuredKeyBytes {
			next = bytes.Clone(key)
		}
		return next == nil
	})
	return keysBySource, next, err
}

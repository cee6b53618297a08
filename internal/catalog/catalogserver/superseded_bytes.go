package catalogserver

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// supersededBytesTimeout is when the count begins no further step. A write at a quota waits for it.
	supersededBytesTimeout = 300 * time.Millisecond
	// A step of the count ends after maxMeasuredRecords, or once the unmeasured keys have maxMeasuredKeyBytes.
	maxMeasuredRecords  = 32 << 10
	maxMeasuredKeyBytes = 256 << 10
)

// supersededCount is one execution of catalog.OpCountSupersededBytes.
type supersededCount struct {
	set    *Set
	states catalog.SlotTable
	result catalog.SupersededBytes
	// unmeasured has unmeasuredBytes of keys.
	unmeasured      map[measuredGroup]measuredKeys
	unmeasuredBytes int
}

type measuredKeys struct {
	payload []byte // of catalog.OpMeasureRecords
	// ownBytes has what the set counts for each key. It is negative with several sources, which may each have its tombstone.
	ownBytes []int64
}

type measuredGroup struct {
	source    clustermap.SetID
	isDeleted bool
}

// serveCountSupersededBytes scans each partition from the first key that a source still has. A move
// removes records in key order, so that skips the finished part of it, and the copies in flight come first.
func serveCountSupersededBytes(ctx context.Context, s *Set, bucket clustermap.BucketID) (catalog.SupersededBytes, error) {
	deadline := time.Now().Add(supersededBytesTimeout)
	c := &supersededCount{set: s, states: s.GetSlotStates(), unmeasured: map[measuredGroup]measuredKeys{}}
	c.result.IsSource = slices.ContainsFunc(c.states, func(state catalog.SlotState) bool { return state.Status == catalog.SlotSealed })
	firstKeys, err := c.findFirstKeys(ctx, bucket)
	if err != nil {
		return c.result, err
	}
	for _, prefix := range slices.Sorted(maps.Keys(firstKeys)) {
		for next := firstKeys[prefix]; next != nil; {
			if time.Now().After(deadline) {
				c.result.IsPartial = true
				break
			}
			if next, err = c.collectKeys([]byte(prefix), next); err == nil && c.unmeasuredBytes >= maxMeasuredKeyBytes {
				err = c.measureKeys(ctx)
			}
			if err != nil {
				return c.result, err
			}
		}
	}
	err = c.measureKeys(ctx)
	return c.result, err
}

// findFirstKeys returns the lowest key that a source has under each prefix of record.AppendBucketPrefix.
func (c *supersededCount) findFirstKeys(ctx context.Context, bucket clustermap.BucketID) (map[string]record.Key, error) {
	var sources []clustermap.SetID
	for _, state := range c.states {
		for _, source := range state.Sources {
			if state.Status == catalog.SlotOwned && !slices.Contains(sources, source.Set) {
				sources = append(sources, source.Set)
			}
		}
	}
	var calls errgroup.Group
	replies := make([][]record.Key, len(sources))
	for index, source := range sources {
		calls.Go(func() (err error) {
			replies[index], err = c.set.server.config.Client.FindFirstKeys(ctx, source, bucket)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	firstKeys, holders := map[string]record.Key{}, map[record.Partition][]clustermap.SetID{}
	for index, keys := range replies {
		for _, key := range keys {
			partition := record.Partition(key[0])
			if !slices.ContainsFunc(c.states.GetStates(partition.Slots()), func(state catalog.SlotState) bool {
				return countSourcesAmong(state, sources[index:index+1]) > 0
			}) {
				continue
			}
			holders[partition] = append(holders[partition], sources[index])
			prefix := string(record.AppendBucketPrefix(nil, partition, key.Kind(), bucket))
			if lowest := firstKeys[prefix]; lowest == nil || bytes.Compare(key, lowest) < 0 {
				firstKeys[prefix] = key
			}
		}
	}
	for partition, sets := range holders { // One source of a slot can supersede the records of another, which this set does not see.
		c.result.IsPartial = c.result.IsPartial || slices.ContainsFunc(c.states.GetStates(partition.Slots()), func(state catalog.SlotState) bool {
			return countSourcesAmong(state, sets) > 1
		})
	}
	return firstKeys, nil
}

// countSourcesAmong returns zero unless state is owned.
func countSourcesAmong(state catalog.SlotState, sets []clustermap.SetID) (count int) {
	for _, source := range state.Sources {
		if state.Status == catalog.SlotOwned && slices.Contains(sets, source.Set) {
			count++
		}
	}
	return count
}

// collectKeys scans one step under prefix, and returns the first key of the next step, or nil.
func (c *supersededCount) collectKeys(prefix []byte, first record.Key) (next record.Key, err error) {
	recordCount := 0
	err = c.set.ScanCountedRecords(first, record.GetPrefixEnd(prefix), func(key record.Key, value record.Value, isCounted bool) bool {
		state := c.states.GetState(value.Slot())
		isNew := key.Kind() == record.KindVersion && key.Sequence().Epoch >= state.Epoch // No source has it.
		if state.Status == catalog.SlotOwned && !isNew && (isCounted || value.IsTombstone()) {
			for _, source := range state.Sources {
				group := measuredGroup{source.Set, value.IsTombstone()}
				keys, ownBytes := c.unmeasured[group], int64(0)
				if isCounted && len(state.Sources) == 1 {
					ownBytes = value.PlainSize()
				} else if isCounted {
					ownBytes = -1
				}
				c.unmeasured[group] = measuredKeys{codec.AppendBytes(keys.payload, key), append(keys.ownBytes, ownBytes)}
				c.unmeasuredBytes += len(key)
			}
		}
		if recordCount++; recordCount == maxMeasuredRecords || c.unmeasuredBytes >= maxMeasuredKeyBytes {
			next = record.GetSuccessor(key)
		}
		return next == nil
	})
	return next, err
}

func (c *supersededCount) measureKeys(ctx context.Context) error {
	for group, keys := range c.unmeasured {
		byteCount, deletedIndexes, err := c.set.server.config.Client.MeasureRecords(ctx, group.source, keys.payload)
		if err != nil {
			return err
		}
		for _, index := range deletedIndexes {
			c.result.CopiedBytes += max(keys.ownBytes[index], 0)
			c.result.IsPartial = c.result.IsPartial || keys.ownBytes[index] < 0
		}
		if group.isDeleted {
			c.result.DeletedBytes += byteCount
		} else {
			c.result.CopiedBytes += byteCount
		}
	}
	clear(c.unmeasured)
	c.unmeasuredBytes = 0
	return nil
}

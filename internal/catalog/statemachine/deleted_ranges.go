package statemachine

import (
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// minDeletedRangeRecords is the number of deleted records that a search for the latest
	// version must step over before it remembers them.
	minDeletedRangeRecords = 32
	// maxDeletedRangesPerKey bounds the cached deleted ranges that a log entry carries, and with maxDeletedRangeKeys the cache's size, at about 3 MiB.
	maxDeletedRangesPerKey = 16
	maxDeletedRangeKeys    = 4096
)

// A deletedRange states that a key has no live version with a sequence in (floor, top], in
// any set. Sequences only increase and deletes are permanent, so a deleted range stays true
// until a set is abandoned with its tombstones. Skipping deleted ranges makes the search for the latest
// version take amortized constant time, however many newer versions are deleted.
type deletedRange struct{ top, floor record.Sequence }

// deletedRangeList holds disjoint deleted ranges, the newest first. It is never modified in place.
type deletedRangeList []deletedRange

func (l deletedRangeList) contains(sequence record.Sequence) bool {
	return slices.ContainsFunc(l, func(g deletedRange) bool {
		return sequence.Compare(g.floor) > 0 && sequence.Compare(g.top) <= 0
	})
}

// addNewest returns the list with a deleted range that replaces all those above its floor.
func (l deletedRangeList) addNewest(newest deletedRange) deletedRangeList {
	newest, l = l.absorbInto(newest)
	// The oldest deleted ranges are kept, because they have absorbed the most deletes.
	return append(deletedRangeList{newest}, l[max(0, len(l)+1-maxDeletedRangesPerKey):]...)
}

// absorbInto extends newest over the deleted ranges that it touches, none of which may have a higher top, and returns the others.
func (l deletedRangeList) absorbInto(newest deletedRange) (extended deletedRange, older deletedRangeList) {
	for len(l) > 0 && l[0].top.Compare(newest.floor) >= 0 {
		if l[0].floor.Compare(newest.floor) < 0 {
			newest.floor = l[0].floor
		}
		l = l[1:]
	}
	return newest, l
}

// mergeDeletedRanges returns the union of deletedRanges, which it sorts. The result may exceed maxDeletedRangesPerKey.
func mergeDeletedRanges(deletedRanges []deletedRange) (merged deletedRangeList) {
	slices.SortFunc(deletedRanges, func(a, b deletedRange) int { return a.top.Compare(b.top) })
	for _, g := range deletedRanges {
		extended, older := merged.absorbInto(g)
		merged = append(deletedRangeList{extended}, older...)
	}
	return merged
}

// findSourceDeletedRanges returns a deleted range for each run of at least minDeletedRangeRecords entries of page without a live version among
// them, in any set. k.reader must hold every record that the sources had removed when page was read.
func (k *keyContext) findSourceDeletedRanges(page *sourcePage) (deletedRanges []deletedRange, err error) {
	if len(page.entries) == 0 || page.entries[0].key.Kind() != record.KindVersion {
		return nil, nil
	}
	start := 0
	addDeletedRange := func(end int) {
		if end-start >= minDeletedRangeRecords {
			deletedRanges = append(deletedRanges, deletedRange{top: page.entries[start].key.Sequence(), floor: page.entries[end-1].key.Sequence()})
		}
	}
	_, err = k.mergeRange(page.lower, page.upper, page.entries, func(live *mergedRecord) bool {
		addDeletedRange(page.findEntry(live.key))
		start = page.findEntry(record.GetSuccessor(live.key))
		return true
	})
	if err != nil {
		return nil, err
	}
	addDeletedRange(len(page.entries))
	return deletedRanges, nil
}

// deletedRangeCache holds the deleted ranges of a bounded number of keys, by version prefix.
type deletedRangeCache struct {
	mu    sync.RWMutex
	lists map[string]deletedRangeList
	epoch clustermap.Epoch // the setState.AbandonmentEpoch under which lists were found
}

func (c *deletedRangeCache) get(prefix []byte, epoch clustermap.Epoch) deletedRangeList {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if epoch != c.epoch {
		return nil
	}
	return c.lists[string(prefix)]
}

func (c *deletedRangeCache) put(prefix []byte, epoch clustermap.Epoch, list deletedRangeList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lists == nil || epoch != c.epoch {
		c.lists, c.epoch = map[string]deletedRangeList{}, epoch
	}
	if _, found := c.lists[string(prefix)]; !found && len(c.lists) >= maxDeletedRangeKeys {
		for evicted := range c.lists {
			delete(c.lists, evicted)
			break
		}
	}
	c.lists[string(prefix)] = list
}

func (c *deletedRangeCache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lists = nil
}

package statemachine

import (
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// minGapRecords is the number of deleted records that a search for the latest
	// version must step over before it remembers them.
	minGapRecords = 32
	// maxGapsPerKey bounds the cached gaps that a log entry carries, and with maxGapKeys the cache's size, at about 3 MiB.
	maxGapsPerKey = 16
	maxGapKeys    = 4096
)

// A gap states that a key has no live version with a sequence in (floor, top], in
// any set. Sequences only increase and deletes are permanent, so a gap stays true
// until a set is abandoned with its tombstones. Skipping gaps makes the search for the latest
// version take amortized constant time, however many newer versions are deleted.
type gap struct{ top, floor record.Sequence }

// gapList holds disjoint gaps, the newest first. It is never modified in place.
type gapList []gap

func (l gapList) contains(sequence record.Sequence) bool {
	return slices.ContainsFunc(l, func(g gap) bool {
		return sequence.Compare(g.floor) > 0 && sequence.Compare(g.top) <= 0
	})
}

// addNewest returns the list with a gap that replaces all those above its floor.
func (l gapList) addNewest(newest gap) gapList {
	newest, l = l.absorbInto(newest)
	// The oldest gaps are kept, because they have absorbed the most deletes.
	return append(gapList{newest}, l[max(0, len(l)+1-maxGapsPerKey):]...)
}

// absorbInto extends newest over the gaps that it touches, none of which may have a higher top, and returns the others.
func (l gapList) absorbInto(newest gap) (extended gap, older gapList) {
	for len(l) > 0 && l[0].top.Compare(newest.floor) >= 0 {
		if l[0].floor.Compare(newest.floor) < 0 {
			newest.floor = l[0].floor
		}
		l = l[1:]
	}
	return newest, l
}

// mergeGaps returns the union of gaps, which it sorts. The result may exceed maxGapsPerKey.
func mergeGaps(gaps []gap) (merged gapList) {
	slices.SortFunc(gaps, func(a, b gap) int { return a.top.Compare(b.top) })
	for _, g := range gaps {
		extended, older := merged.absorbInto(g)
		merged = append(gapList{extended}, older...)
	}
	return merged
}

// findSourceGaps returns a gap for each run of at least minGapRecords entries of page without a live version among
// them, in any set. k.reader must hold every record that the sources had removed when page was read.
func (k *keyContext) findSourceGaps(page *sourcePage) (gaps []gap, err error) {
	if len(page.entries) == 0 || page.entries[0].key.Kind() != record.KindVersion {
		return nil, nil
	}
	start := 0
	addGap := func(end int) {
		if end-start >= minGapRecords {
			gaps = append(gaps, gap{top: page.entries[start].key.Sequence(), floor: page.entries[end-1].key.Sequence()})
		}
	}
	_, err = k.mergeRange(page.lower, page.upper, page.entries, func(live *mergedRecord) bool {
		addGap(page.findEntry(live.key))
		start = page.findEntry(record.GetSuccessor(live.key))
		return true
	})
	if err != nil {
		return nil, err
	}
	addGap(len(page.entries))
	return gaps, nil
}

// gapCache holds the gaps of a bounded number of keys, by version prefix.
type gapCache struct {
	mu    sync.RWMutex
	lists map[string]gapList
	epoch clustermap.Epoch // the setState.AbandonmentEpoch under which lists were found
}

func (c *gapCache) get(prefix []byte, epoch clustermap.Epoch) gapList {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if epoch != c.epoch {
		return nil
	}
	return c.lists[string(prefix)]
}

func (c *gapCache) put(prefix []byte, epoch clustermap.Epoch, list gapList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lists == nil || epoch != c.epoch {
		c.lists, c.epoch = map[string]gapList{}, epoch
	}
	if _, found := c.lists[string(prefix)]; !found && len(c.lists) >= maxGapKeys {
		for evicted := range c.lists {
			delete(c.lists, evicted)
			break
		}
	}
	c.lists[string(prefix)] = list
}

func (c *gapCache) clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lists = nil
}

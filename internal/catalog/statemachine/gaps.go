package statemachine

import (
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/record"
)

const (
	// minGapRecords is the number of deleted records that a search for the latest
	// version must step over before it remembers them.
	minGapRecords = 32
	// maxGapsPerKey bounds what a log entry carries, and with maxGapKeys the cache's size, at about 3 MiB.
	maxGapsPerKey = 16
	maxGapKeys    = 4096
)

// A gap states that a key has no live version with a sequence in (floor, top], in
// any set. Sequences only increase and deletes are permanent, so a gap stays true
// for ever and needs no invalidation. Skipping gaps makes the search for the latest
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
	for len(l) > 0 && l[0].top.Compare(newest.floor) >= 0 {
		if l[0].floor.Compare(newest.floor) < 0 {
			newest.floor = l[0].floor
		}
		l = l[1:]
	}
	// The oldest gaps are kept, because they have absorbed the most deletes.
	return append(gapList{newest}, l[max(0, len(l)+1-maxGapsPerKey):]...)
}

// gapCache holds the gaps of a bounded number of keys, by version prefix.
type gapCache struct {
	mu    sync.RWMutex
	lists map[string]gapList
}

func (c *gapCache) get(prefix []byte) gapList {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.lists[string(prefix)]
}

func (c *gapCache) put(prefix []byte, list gapList) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lists == nil {
		c.lists = map[string]gapList{}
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

package packer

import (
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/poolstore/poolstore/internal/bufferpool"
	"github.com/poolstore/poolstore/internal/extent/staging"
	"github.com/poolstore/poolstore/internal/rpc"
)

const (
	// maxCachedBodyBytes holds one write of 12+4 that is due, and half of the next.
	maxCachedBodyBytes = 144 << 20
	// maxCacheAge spares the memory of extents that grow by less than 3 MB/s, where reading back costs little.
	maxCacheAge = 30 * time.Second
	// maxCacheIdleTime is after how long without a body an extent yields its cache to others.
	maxCacheIdleTime = time.Second
)

// bodyCache keeps copies of an extent's staged bytes until its next write of stripes, which would otherwise read them
// back over the network. It may have gaps. It has one owner at a time, and no reader uses it.
type bodyCache struct {
	memory    *semaphore.Weighted
	fragments []cachedFragment // in offset order
}

type cachedFragment struct {
	staging.Fragment // in a pooled buffer
	addTime          time.Time
}

// addFragments copies fragments, and reports whether memory sufficed for all of them.
func (c *bodyCache) addFragments(fragments staging.Fragments) bool {
	for _, fragment := range fragments {
		if bufferpool.IsMemoryShort() || !c.memory.TryAcquire(int64(len(fragment.Data))) {
			return false
		}
		fragment.Data = append(rpc.GetBuffer(len(fragment.Data))[:0], fragment.Data...)
		c.fragments = append(c.fragments, cachedFragment{fragment, time.Now()})
	}
	return true
}

// takeBelow moves the fragments that start below end to a cache of their own.
func (c *bodyCache) takeBelow(end int64) *bodyCache {
	count := 0
	for count < len(c.fragments) && c.fragments[count].Offset < end {
		count++
	}
	taken := &bodyCache{c.memory, slices.Clone(c.fragments[:count])}
	c.fragments = slices.Delete(c.fragments, 0, count)
	return taken
}

func (c *bodyCache) releaseFirst() {
	c.memory.Release(int64(len(c.fragments[0].Data)))
	rpc.ReleaseBuffer(c.fragments[0].Data)
	c.fragments[0], c.fragments = cachedFragment{}, c.fragments[1:]
}

func (c *bodyCache) releaseExpired() {
	for len(c.fragments) > 0 && time.Since(c.fragments[0].addTime) > maxCacheAge {
		c.releaseFirst()
	}
}

func (c *bodyCache) releaseAll() {
	for len(c.fragments) > 0 {
		c.releaseFirst()
	}
}

// cacheFragments takes durable ones. If memory is short, it frees that of idle extents for the next one.
func (e *sharedExtent) cacheFragments(fragments staging.Fragments) {
	if e.cache.addFragments(fragments) {
		return
	}
	for _, other := range e.packer.open {
		if other != e && time.Since(other.activeTime) > maxCacheIdleTime {
			other.cache.releaseAll()
		}
	}
}

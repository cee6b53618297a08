package extent

import (
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/extent/staging"
)

// memoryTail holds contiguous bytes at the end of a shared extent that are not in stripes yet.
type memoryTail struct {
	mutex     sync.RWMutex
	fragments staging.Fragments
}

// appendData keeps data, which must never change, after the earlier fragments.
func (t *memoryTail) appendData(offset int64, data []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fragments = append(t.fragments, staging.Fragment{Offset: offset, Data: data})
}

// discardBelow forgets the fragments that end at or below end.
func (t *memoryTail) discardBelow(end int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fragments = append(staging.Fragments(nil), t.fragments.SkipBelow(end)...)
}

// listFragments returns the fragments that end above offset.
func (t *memoryTail) listFragments(offset int64) staging.Fragments {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(t.fragments.SkipBelow(offset))
}

// readSuffix fills the end of dst, as far as the tail has it, and returns the part of dst that is left.
func (t *memoryTail) readSuffix(dst []byte, offset int64) []byte {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.fragments.ReadSuffix(dst, offset)
}

package tail

import (
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/extent/staging"
)

// Memory holds contiguous bytes at the end of a shared extent that are not in stripes yet.
type Memory struct {
	mutex     sync.RWMutex
	fragments staging.Fragments
}

// AppendData keeps data, which must never change, after the earlier fragments.
func (t *Memory) AppendData(offset int64, data []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fragments = append(t.fragments, staging.Fragment{Offset: offset, Data: data})
}

// DiscardBelow forgets the fragments that end at or below end.
func (t *Memory) DiscardBelow(end int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fragments = append(staging.Fragments(nil), t.fragments.SkipBelow(end)...)
}

// ListFragments returns the fragments that end above offset.
func (t *Memory) ListFragments(offset int64) staging.Fragments {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return slices.Clone(t.fragments.SkipBelow(offset))
}

// ReadSuffix fills the end of dst, as far as the tail has it, and returns the part of dst that is left.
func (t *Memory) ReadSuffix(dst []byte, offset int64) []byte {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.fragments.ReadSuffix(dst, offset)
}

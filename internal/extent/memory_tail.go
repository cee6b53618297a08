package extent

import (
	"slices"
	"sort"
	"sync"
)

// memoryTail holds the contiguous bytes at the end of a shared extent that are not in stripes yet.
type memoryTail struct {
	mutex     sync.RWMutex
	fragments []fragment
}

func (t *memoryTail) appendData(offset int64, data []byte) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fragments = append(t.fragments, fragment{offset: offset, data: data})
}

// discardBelow forgets the fragments that end at or below end.
func (t *memoryTail) discardBelow(end int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.fragments = append([]fragment(nil), t.fragments[findFragment(t.fragments, end):]...)
}

// copyToChunk appends the bytes from the start of dst up to end.
func (t *memoryTail) copyToChunk(dst *chunk, end int64) {
	t.mutex.RLock()
	fragments := slices.Clone(t.fragments[findFragment(t.fragments, dst.start):])
	t.mutex.RUnlock()
	for _, source := range fragments {
		if source.offset < end {
			dst.appendData(source.data[max(dst.start-source.offset, 0) : min(source.getEnd(), end)-source.offset])
		}
	}
}

// readSuffix fills the end of dst, as far as the tail has it, and returns the part of dst that is left.
func (t *memoryTail) readSuffix(dst []byte, offset int64) []byte {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if len(t.fragments) == 0 {
		return dst
	}
	skipped := min(max(t.fragments[0].offset-offset, 0), int64(len(dst)))
	if !readFromFragments(t.fragments, dst[skipped:], offset+skipped) {
		return dst
	}
	return dst[:skipped]
}

// findFragment returns the index of the first of the sorted fragments that ends above offset.
func findFragment(fragments []fragment, offset int64) int {
	return sort.Search(len(fragments), func(index int) bool { return fragments[index].getEnd() > offset })
}

// readFromFragments fills dst from sorted fragments and reports whether they cover it.
func readFromFragments(fragments []fragment, dst []byte, offset int64) bool {
	for index := findFragment(fragments, offset); len(dst) > 0; index++ {
		if index == len(fragments) || fragments[index].offset > offset {
			return false
		}
		source := fragments[index]
		copied := copy(dst, source.data[min(offset, source.getEnd())-source.offset:])
		dst, offset = dst[copied:], offset+int64(copied)
	}
	return true
}

package bench

import (
	"sync"

	"github.com/poolstore/poolstore/internal/bench/history"
)

// scatterKey maps consecutive indexes to keys that are scattered over the shard. It is a bijection.
func scatterKey(index uint32) history.Key { return history.Key((index + 1) * 2654435761) }

// filteredKeys is the scattered keys whose names a filter accepts, in their order.
type filteredKeys struct {
	accepts func(name string) bool

	mutex     sync.Mutex
	keys      []history.Key
	nextIndex uint32
}

// SetKeyFilter makes loads and traffic use only keys whose names accepts returns true for. It must
// precede them, and accept at least one name in a hundred. The record does not keep the filter.
func (s *Session) SetKeyFilter(accepts func(name string) bool) {
	s.filteredKeys = &filteredKeys{accepts: accepts}
}

// getKey returns the session's key with the given index.
func (s *Session) getKey(index uint32) history.Key {
	f := s.filteredKeys
	if f == nil {
		return scatterKey(index)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for ; uint32(len(f.keys)) <= index; f.nextIndex++ {
		if key := scatterKey(f.nextIndex); f.accepts(s.formatKey(key)) {
			f.keys = append(f.keys, key)
		}
	}
	return f.keys[index]
}

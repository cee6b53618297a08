package statemachine

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
)

// minRetainedPositions covers about a second of a busy set's log entries. A follower lags by some tens of milliseconds.
const minRetainedPositions = 4096

// entryPosition is the position after the log entry at index.
type entryPosition struct{ index, position uint64 }

// positionHistory has the position of the loaded state, and that after each recent entry with commands.
type positionHistory struct {
	mutex     sync.Mutex
	entries   []entryPosition
	loadCount atomic.Uint64
}

func (h *positionHistory) resetEntries(loaded progress) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.entries = append(h.entries[:0], entryPosition{loaded.appliedIndex, loaded.position})
	h.loadCount.Add(1)
}

func (h *positionHistory) addEntry(index, position uint64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.entries) == 2*minRetainedPositions {
		h.entries = slices.Delete(h.entries, 0, minRetainedPositions)
	}
	h.entries = append(h.entries, entryPosition{index, position})
}

// GetLoadCount returns a number that changes whenever a snapshot replaces the state.
func (s *Store) GetLoadCount() uint64 { return s.positions.loadCount.Load() }

// NewProgressQuery returns the query for a replica's applied index and position.
func NewProgressQuery() catalog.CopyQuery { return catalog.CopyQuery{Key: []byte{prefixProgress}} }

// ComputePositionOffset returns the position in another replica's answer to NewProgressQuery, minus the local one at the same log index.
func (s *Store) ComputePositionOffset(answer []byte) (int64, error) {
	other, err := decodeProgress(answer)
	if err != nil {
		return 0, err
	}
	s.positions.mutex.Lock()
	defer s.positions.mutex.Unlock()
	if other.appliedIndex > 0 && other.appliedIndex <= s.GetAppliedIndex() {
		for _, local := range slices.Backward(s.positions.entries) {
			if local.index <= other.appliedIndex {
				return int64(other.position - local.position), nil
			}
		}
	}
	return 0, fmt.Errorf("the local position at log index %d is unknown", other.appliedIndex)
}

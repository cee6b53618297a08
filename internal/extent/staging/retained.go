package staging

import (
	"maps"
	"time"

	"github.com/poolstore/poolstore/internal/record"
)

// retentionWithoutPieces outlasts one extent's repair, which sends its pieces after it has called Retain.
const retentionWithoutPieces = 10 * time.Minute

// Retain marks an extent that repair has taken over from its writer. Its pieces stay for as long as one of
// its drives is away, and no writer can drain them, so they are counted and admitted apart from the others.
// The mark is not durable: repair repeats it after a restart.
func (j *Journal) Retain(id record.ExtentID) {
	x := &j.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if _, isRetained := x.retainTimes[id]; !isRetained {
		for _, counted := range x.tails[id] {
			x.retainedBytes.Add(counted.getEntryBytes())
		}
	}
	x.retainTimes[id] = time.Now()
}

// GetRetainedBytes returns the part of GetLiveBytes that belongs to retained extents.
func (j *Journal) GetRetainedBytes() int64 { return j.index.retainedBytes.Load() }

// splitRetained separates the appends of repair, each of which has one extent, from the others.
func (x *index) splitRetained(queue []queuedAppend) (others, retained []queuedAppend) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	others = queue[:0]
	for _, queued := range queue {
		if x.areAllRetained(queued.pieces) {
			retained = append(retained, queued)
		} else {
			others = append(others, queued)
		}
	}
	return others, retained
}

func (x *index) areAllRetained(pieces []Piece) bool {
	for _, piece := range pieces {
		if _, isRetained := x.retainTimes[piece.Extent]; !isRetained {
			return false
		}
	}
	return len(pieces) > 0
}

// forgetUnusedRetentions bounds the marks that the rebuild of a whole drive leaves.
func (x *index) forgetUnusedRetentions() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	maps.DeleteFunc(x.retainTimes, func(id record.ExtentID, retainTime time.Time) bool {
		return len(x.tails[id]) == 0 && time.Since(retainTime) > retentionWithoutPieces
	})
}

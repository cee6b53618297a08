package migration

import (
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// runsPerCheckpoint makes the checkpoints of a copy a third of the size of its runs.
const runsPerCheckpoint = 32

// copyIndex translates the ranges of a source into those of their saved copies. The runs stay encoded: 33 million
// bodies with 15% of garbage between them take 23 MB. The zero value is empty.
type copyIndex struct {
	mutex    sync.RWMutex
	byExtent map[record.ExtentID][]*indexedCopy
}

type indexedCopy struct {
	catalog.SavedCopy
	// failure is set if the target has read other bytes back. The copy is then not saved, and its versions fail.
	failure     moveFailure
	checkpoints []runCheckpoint
	lastRun     record.Range
}

// runCheckpoint is the state of a decoder after it has read run.
type runCheckpoint struct {
	run        record.Range
	copyOffset int64 // of run in the copy's location
	nextByte   int   // in the copy's runs
}

// addCopy takes a copy that catalog.ReadSavedCopy accepts.
func (x *copyIndex) addCopy(saved catalog.SavedCopy, failure moveFailure) {
	indexed, r := &indexedCopy{SavedCopy: saved, failure: failure}, codec.NewReader(saved.Runs)
	var extents []record.ExtentID
	for count, copyOffset := 0, int64(0); r.Len() > 0; count++ {
		run := catalog.ReadRun(r, indexed.lastRun)
		if run.Extent != indexed.lastRun.Extent {
			extents = append(extents, run.Extent)
		}
		if count%runsPerCheckpoint == 0 {
			indexed.checkpoints = append(indexed.checkpoints, runCheckpoint{run, copyOffset, len(saved.Runs) - r.Len()})
		}
		indexed.lastRun, copyOffset = run, copyOffset+run.Length
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.byExtent == nil {
		x.byExtent = map[record.ExtentID][]*indexedCopy{}
	}
	for _, id := range extents {
		x.byExtent[id] = append(x.byExtent[id], indexed)
	}
}

// findCopy returns a copy that has all of span, and the offset of span in its location. The copy is nil if there is none.
func (x *copyIndex) findCopy(span record.Range) (*indexedCopy, int64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, indexed := range x.byExtent[span.Extent] {
		if offset, isFound := indexed.findOffset(span); isFound {
			return indexed, offset
		}
	}
	return nil, 0
}

func (c *indexedCopy) findOffset(span record.Range) (copyOffset int64, isFound bool) {
	if span.Compare(c.checkpoints[0].run) < 0 || span.Extent == c.lastRun.Extent && span.End() > c.lastRun.End() {
		return 0, false
	}
	index, isExact := slices.BinarySearchFunc(c.checkpoints, span, func(checkpoint runCheckpoint, span record.Range) int {
		return checkpoint.run.Compare(span)
	})
	if !isExact {
		index--
	}
	run, copyOffset := c.checkpoints[index].run, c.checkpoints[index].copyOffset
	for r := codec.NewReader(c.Runs[c.checkpoints[index].nextByte:]); run.Compare(span) <= 0; {
		if run.Extent == span.Extent && span.End() <= run.End() {
			return copyOffset + span.Offset - run.Offset, true
		} else if r.Len() == 0 {
			break
		}
		run, copyOffset = catalog.ReadRun(r, run), copyOffset+run.Length
	}
	return 0, false
}

package migration

import (
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// bodiesPerCheckpoint makes the checkpoints of a copy a fifth of the size of its list of bodies.
const bodiesPerCheckpoint = 64

// copyIndex translates the bodies of a source into their saved copies. The lists stay encoded, so each body takes
// five bytes. The zero value is empty.
type copyIndex struct {
	mutex    sync.RWMutex
	byExtent map[record.ExtentID][]*indexedCopy
}

type indexedCopy struct {
	catalog.SavedCopy
	// failure is set if the target has read other bytes back. The copy is then not saved, and its versions fail.
	failure     moveFailure
	checkpoints []bodyCheckpoint
	lastBody    record.Range
}

// bodyCheckpoint is the state of a decoder after it has read body.
type bodyCheckpoint struct {
	body       catalog.CopiedBody
	copyOffset int64 // of body in the copy's location
	nextByte   int   // in the copy's list
}

// addCopy takes a copy that catalog.ReadSavedCopy accepts.
func (x *copyIndex) addCopy(saved catalog.SavedCopy, failure moveFailure) {
	indexed := &indexedCopy{SavedCopy: saved, failure: failure}
	var extents []record.ExtentID
	for count, copyOffset, nextByte := 0, int64(0), 0; nextByte < len(saved.Bodies); count++ {
		body, size := catalog.DecodeCopiedBody(saved.Bodies[nextByte:], indexed.lastBody)
		nextByte += size
		if body.Extent != indexed.lastBody.Extent {
			extents = append(extents, body.Extent)
		}
		if count%bodiesPerCheckpoint == 0 {
			indexed.checkpoints = append(indexed.checkpoints, bodyCheckpoint{body, copyOffset, nextByte})
		}
		indexed.lastBody, copyOffset = body.Range, copyOffset+body.Length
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

// findCopy returns a copy of the body with bodyCRC at span, and the body's offset in its location. The copy is nil if there is none.
func (x *copyIndex) findCopy(span record.Range, bodyCRC uint64) (*indexedCopy, int64) {
	x.mutex.RLock()
	defer x.mutex.RUnlock()
	for _, indexed := range x.byExtent[span.Extent] {
		if offset, isFound := indexed.findOffset(catalog.NewCopiedBody(span, bodyCRC)); isFound {
			return indexed, offset
		}
	}
	return nil, 0
}

func (c *indexedCopy) findOffset(expected catalog.CopiedBody) (copyOffset int64, isFound bool) {
	if expected.Compare(c.checkpoints[0].body.Range) < 0 || expected.Compare(c.lastBody) > 0 {
		return 0, false
	}
	index, isExact := slices.BinarySearchFunc(c.checkpoints, expected.Range, func(checkpoint bodyCheckpoint, span record.Range) int {
		return checkpoint.body.Compare(span)
	})
	if !isExact {
		index--
	}
	body, copyOffset := c.checkpoints[index].body, c.checkpoints[index].copyOffset
	for data := c.Bodies[c.checkpoints[index].nextByte:]; body.Compare(expected.Range) < 0; {
		next, size := catalog.DecodeCopiedBody(data, body.Range)
		data, body, copyOffset = data[size:], next, copyOffset+body.Length
	}
	return copyOffset, body == expected
}

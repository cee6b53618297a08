package statemachine

import (
	"bytes"
	"slices"
	"sync"

	"github.com/poolstore/poolstore/internal/record"
)

// removalLogLength covers about a second of the fastest walk. An owner's safe position is usually one barrier old.
const removalLogLength = 256

// removalLog remembers which ranges of records the latest commands have removed, so that a source can
// tell an owner that a key has not moved lately (see catalogserver's source_reads.go), and so that
// a removal invalidates only the prefetched reads in its range.
//
// A removal is entered before its batch is committed. Whoever opens a view and then asks therefore
// hears of every removal that the view shows. The log may name more than was removed, never less.
type removalLog struct {
	mutex sync.RWMutex
	// forgottenPosition is the last position whose removals may be missing.
	forgottenPosition uint64
	spans             []removedSpan // by ascending position
}

// removedSpan bounds the keys that one command removed. Both bounds are inclusive.
type removedSpan struct {
	position    uint64
	first, last []byte
}

func (l *removalLog) reset(position uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.forgottenPosition, l.spans = position, nil
}

func (l *removalLog) addRemoval(position uint64, first, last []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.spans) == 0 || l.spans[len(l.spans)-1].position != position {
		if len(l.spans) == removalLogLength {
			l.forgottenPosition, l.spans = l.spans[0].position, l.spans[1:]
		}
		l.spans = append(l.spans, removedSpan{position, bytes.Clone(first), bytes.Clone(last)})
	}
	span := &l.spans[len(l.spans)-1]
	if bytes.Compare(first, span.first) < 0 {
		span.first = append(span.first[:0], first...)
	}
	if bytes.Compare(last, span.last) > 0 {
		span.last = append(span.last[:0], last...)
	}
}

// mayHaveRemoved reports whether a command after position may have removed a key in [lower, upper).
func (l *removalLog) mayHaveRemoved(position uint64, lower, upper []byte) bool {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	for _, span := range slices.Backward(l.spans) {
		if span.position <= position {
			break
		}
		if bytes.Compare(span.first, upper) < 0 && bytes.Compare(lower, span.last) <= 0 {
			return true
		}
	}
	return position < l.forgottenPosition
}

// logRemoval must be called for each delete of database keys. A key write needs no entry: it
// deletes single keys of owned slots, and owners ask only about sealed ones.
func (a *applyContext) logRemoval(first, last []byte) {
	if isKeyWrite := a.prefetch != nil; !isKeyWrite && first[0] < record.PartitionCount {
		a.store.removals.addRemoval(a.position, first, last)
	}
}

package statemachine

import (
	"bytes"
	"slices"

	"github.com/poolstore/poolstore/internal/record"
)

// removalLogLength covers about a second of the fastest walk. A prefetch is usually one commit old.
const removalLogLength = 256

// removalLog remembers which ranges of records the latest commands have removed, so that
// a removal invalidates only the prefetched reads in its range. It belongs to the applying goroutine.
type removalLog struct {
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
	l.forgottenPosition, l.spans = position, nil
}

func (l *removalLog) addRemoval(position uint64, first, last []byte) {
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

// logRemoval must be called for each range delete.
func (a *applyContext) logRemoval(first, last []byte) {
	if first[0] < record.PartitionCount {
		a.store.removals.addRemoval(a.position, first, last)
	}
}

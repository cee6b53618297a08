package statemachine

import (
	"bytes"
	"slices"
)

// spanLogLength covers about half a second of the fastest walk. A prefetch is usually one commit old.
const spanLogLength = 256

// spanLog remembers which spans of records the latest range deletes and bulk writes have changed, so that
// each invalidates only the prefetched reads in its span. It belongs to the applying goroutine.
type spanLog struct {
	// forgottenPosition is the last position whose span may be missing.
	forgottenPosition uint64
	spans             []writtenSpan // by ascending position
}

// writtenSpan bounds the keys that one command has written. Both bounds are inclusive.
type writtenSpan struct {
	position    uint64
	first, last []byte
}

func (l *spanLog) addSpan(position uint64, first, last []byte) {
	if len(l.spans) == 0 || l.spans[len(l.spans)-1].position != position {
		if len(l.spans) == spanLogLength {
			l.forgottenPosition, l.spans = l.spans[0].position, l.spans[1:]
		}
		l.spans = append(l.spans, writtenSpan{position, bytes.Clone(first), bytes.Clone(last)})
	}
	span := &l.spans[len(l.spans)-1]
	if bytes.Compare(first, span.first) < 0 {
		span.first = append(span.first[:0], first...)
	}
	if bytes.Compare(last, span.last) > 0 {
		span.last = append(span.last[:0], last...)
	}
}

// mayHaveWritten reports whether a command after position may have written a key from first to last. A nil last is no bound.
func (l *spanLog) mayHaveWritten(position uint64, first, last []byte) bool {
	for _, span := range slices.Backward(l.spans) {
		if span.position <= position {
			break
		}
		if bytes.Compare(first, span.last) <= 0 && (last == nil || bytes.Compare(span.first, last) <= 0) {
			return true
		}
	}
	return position < l.forgottenPosition
}

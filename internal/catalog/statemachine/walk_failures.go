package statemachine

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func encodeFailureKey(first record.Key) []byte {
	return append([]byte{prefixWalk, walkKeyFailure}, first...)
}

// encodeWaitingKey orders the waiting spans, which are not stored, after every failure key.
func encodeWaitingKey(span *catalog.FailedSpan) []byte {
	return append(codec.AppendUint16([]byte{prefixWalk + 1}, uint16(span.Slots.First)), span.First...)
}

func applyRecordFailures(a *applyContext, command catalog.RecordFailuresCommand) (struct{}, error) {
	if err := a.state.checkRun(command.Run); err != nil {
		return struct{}{}, err
	}
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		for _, span := range command.Spans {
			a.setJSON(encodeFailureKey(span.First), span)
			report.FailedVersions += int64(span.RecordCount)
			if span.Kind == clustermap.FailureUnreadable {
				report.UnreadableVersions += int64(span.RecordCount)
			}
		}
	})
	return struct{}{}, nil
}

// failureLister fills one page. A cursor is the key of a span and the key of a record in it.
type failureLister struct {
	view                  *reader
	limit                 int
	cursorSpan, cursorKey []byte
	page                  catalog.FailurePage
}

// ListWalkFailures returns a page of the stored failure list, followed by the other records of waiting.
func (s *Store) ListWalkFailures(
	query catalog.ListFailuresQuery, waiting []catalog.FailedSpan,
) (catalog.FailurePage, error) {
	cursor, err := hex.DecodeString(query.Cursor)
	if err != nil {
		return catalog.FailurePage{}, fmt.Errorf("%w: cursor: %w", catalog.ErrInvalidRequest, err)
	}
	fields := codec.NewReader(cursor)
	l := &failureLister{limit: max(1, query.Limit), cursorSpan: fields.Bytes(), cursorKey: fields.Rest()}
	slices.SortFunc(waiting, func(a, b catalog.FailedSpan) int {
		return bytes.Compare(encodeWaitingKey(&a), encodeWaitingKey(&b))
	})
	err = s.readView(func(view *reader) error {
		l.view = view
		lower, upper := encodeFailureKey(nil), []byte{prefixWalk, walkKeyFailure + 1}
		if bytes.Compare(l.cursorSpan, upper) < 0 {
			view.scan(slices.MaxFunc([][]byte{lower, l.cursorSpan}, bytes.Compare), upper, func(key, _ []byte) bool {
				var span catalog.FailedSpan
				view.getJSON(key, &span)
				return l.addSpan(key, &span)
			})
		}
		for i := range waiting {
			if key := encodeWaitingKey(&waiting[i]); bytes.Compare(key, l.cursorSpan) >= 0 &&
				!l.addSpan(key, &waiting[i]) {
				break
			}
		}
		return nil
	})
	return l.page, err
}

// addSpan returns false if the page is full.
func (l *failureLister) addSpan(spanKey []byte, span *catalog.FailedSpan) bool {
	if l.page.NextCursor != "" || l.view.err != nil {
		return false
	}
	lower := []byte(span.First)
	if bytes.Equal(spanKey, l.cursorSpan) {
		lower = l.cursorKey
	}
	l.view.scanStored(lower, record.GetSuccessor(span.Last), func(key record.Key, value record.Value) bool {
		switch {
		case !span.Slots.Contains(value.Slot()) || l.isInOtherSpan(span, key):
		case len(l.page.Failures) < l.limit:
			l.addFailure(span, key, value)
		default:
			l.page.NextCursor = hex.EncodeToString(append(codec.AppendBytes(nil, spanKey), key...))
		}
		return l.page.NextCursor == ""
	})
	return l.page.NextCursor == ""
}

func (l *failureLister) addFailure(span *catalog.FailedSpan, key record.Key, value record.Value) {
	failure := clustermap.WalkFailure{
		Source: l.view.store.set, Target: span.Target, Bucket: key.Bucket(), Key: key.ObjectKey(), Kind: span.Kind, Cause: span.Cause,
	}
	switch key.Kind() {
	case record.KindUpload:
		failure.UploadID = key.Sequence().FormatID()
	case record.KindPart:
		failure.UploadID = key.DecodeIdentity(value.Slot()).Upload.FormatID()
	default:
		failure.VersionID = value.FormatVersionID(key.Sequence())
	}
	l.page.Failures = append(l.page.Failures, failure)
}

// isInOtherSpan reports whether a stored span, with a more exact cause than a waiting span, covers key.
func (l *failureLister) isInOtherSpan(span *catalog.FailedSpan, key record.Key) bool {
	if span.Kind != clustermap.FailureWaiting {
		return false
	}
	iterator := l.view.openIterator(encodeFailureKey(key[:1]), record.GetSuccessor(encodeFailureKey(key)))
	defer l.view.closeIterator(iterator)
	for valid := iterator.Last(); valid; valid = iterator.Prev() {
		var stored catalog.FailedSpan
		l.view.getJSON(iterator.Key(), &stored)
		if stored.Slots == span.Slots {
			return bytes.Compare(key, stored.Last) <= 0
		}
	}
	return false
}

package statemachine

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

func encodeFailureKey(first record.Key) []byte {
	return append([]byte{prefixWalk, walkKeyFailure}, first...)
}

func applyRecordFailures(a *applyContext, command catalog.RecordFailuresCommand) (struct{}, error) {
	if err := a.state.checkRun(command.Run); err != nil {
		return struct{}{}, err
	}
	a.updateWalkReport(func(report *clustermap.WalkReport) {
		for _, span := range command.Spans {
			a.setJSON(encodeFailureKey(span.First), span)
			report.FailedVersions += int64(span.RecordCount)
		}
	})
	return struct{}{}, nil
}

func serveListWalkFailures(s *Store, query catalog.ListFailuresQuery) (page catalog.FailurePage, err error) {
	cursor, err := hex.DecodeString(query.Cursor)
	if err != nil {
		return page, fmt.Errorf("%w: cursor: %w", catalog.ErrInvalidRequest, err)
	}
	fields := codec.NewReader(cursor)
	cursorSpan, cursorKey := fields.Bytes(), fields.Rest()
	err = s.readView(func(view *reader) error {
		view.scan(encodeFailureKey(cursorSpan), []byte{prefixWalk, walkKeyFailure + 1}, func(_, data []byte) bool {
			var span catalog.FailedSpan
			view.check(json.Unmarshal(data, &span))
			lower := []byte(span.First)
			if bytes.Equal(lower, cursorSpan) {
				lower = cursorKey
			}
			view.scanStored(lower, record.GetSuccessor(span.Last), func(key record.Key, value record.Value) bool {
				switch {
				case !span.Slots.Contains(value.Slot()):
				case !bytes.Equal(key, span.First) && view.get(encodeFailureKey(key)) != nil: // It has a span of its own.
				case len(page.Failures) < max(1, query.Limit):
					page.Failures = append(page.Failures, describeFailure(s.set, &span, key, value))
				default:
					page.NextCursor = hex.EncodeToString(append(codec.AppendBytes(nil, span.First), key...))
				}
				return page.NextCursor == ""
			})
			return page.NextCursor == ""
		})
		return nil
	})
	return page, err
}

func describeFailure(source clustermap.SetID, span *catalog.FailedSpan, key record.Key, value record.Value) clustermap.WalkFailure {
	return clustermap.WalkFailure{
		Source:    source,
		Target:    span.Target,
		Bucket:    key.Bucket(),
		Key:       key.ObjectKey(),
		VersionID: record.FormatVersionID(key.Sequence(), value.IsNull()),
		Cause:     span.Cause,
	}
}

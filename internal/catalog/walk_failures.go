package catalog

import (
	"bytes"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
)

// FailedSpan says why the records of Slots from First to Last, inclusive, stayed on
// their source. The failure list stores spans, so an unreachable target costs one
// row per batch; the versions are named from the records themselves.
type FailedSpan struct {
	Slots       clustermap.SlotRange
	Target      clustermap.SetID
	First, Last record.Key
	RecordCount int
	Cause       string
}

type recordFailuresCommand struct {
	Run   clustermap.RunID
	Spans []FailedSpan
}

// RecordFailures adds spans to the failure list. The replica must be the leader.
func (s *Set) RecordFailures(ctx context.Context, run clustermap.RunID, spans []FailedSpan) error {
	_, err := proposeJSON[struct{}](ctx, s, opRecordFailures, recordFailuresCommand{run, spans})
	return err
}

func encodeFailureKey(first record.Key) []byte {
	return append([]byte{prefixWalk, walkKeyFailure}, first...)
}

func applyRecordFailures(a *applyContext, command recordFailuresCommand) (struct{}, error) {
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

type listFailuresQuery struct {
	Cursor string
	Limit  int
}

type failurePage struct {
	Failures   []clustermap.WalkFailure
	NextCursor string
}

// ListWalkFailures returns up to limit records that stayed on a set in its current or
// last run. The cursor is empty for the first page, and nextCursor after the last.
func (c *Client) ListWalkFailures(ctx context.Context, set clustermap.SetID, cursor string, limit int) (failures []clustermap.WalkFailure, nextCursor string, err error) {
	page, err := callSetJSON[failurePage](ctx, c, set, opListWalkFailures, listFailuresQuery{cursor, limit})
	return page.Failures, page.NextCursor, err
}

func serveListWalkFailures(_ context.Context, s *Set, query listFailuresQuery) (page failurePage, err error) {
	cursor, err := hex.DecodeString(query.Cursor)
	if err != nil {
		return page, fmt.Errorf("%w: cursor: %w", ErrInvalidRequest, err)
	}
	fields := codec.NewReader(cursor)
	cursorSpan, cursorKey := fields.Bytes(), fields.Rest()
	err = s.store.readView(func(view *reader) error {
		view.scan(encodeFailureKey(cursorSpan), []byte{prefixWalk, walkKeyFailure + 1}, func(_, data []byte) bool {
			var span FailedSpan
			view.check(json.Unmarshal(data, &span))
			lower := []byte(span.First)
			if bytes.Equal(lower, cursorSpan) {
				lower = cursorKey
			}
			view.scanStored(lower, getSuccessor(span.Last), func(key record.Key, value record.Value) bool {
				switch {
				case !span.Slots.Contains(value.Slot()):
				case !bytes.Equal(key, span.First) && view.get(encodeFailureKey(key)) != nil: // It has a span of its own.
				case len(page.Failures) < max(1, query.Limit):
					page.Failures = append(page.Failures, describeFailure(s.ID(), &span, key, value))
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

func describeFailure(source clustermap.SetID, span *FailedSpan, key record.Key, value record.Value) clustermap.WalkFailure {
	return clustermap.WalkFailure{
		Source:    source,
		Target:    span.Target,
		Bucket:    key.Bucket(),
		Key:       key.ObjectKey(),
		VersionID: record.FormatVersionID(key.Sequence(), value.IsNull()),
		Cause:     span.Cause,
	}
}

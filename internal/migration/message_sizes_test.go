package migration

import (
	"bytes"
	"encoding/json"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/codec"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
)

func TestLargeRecordsWithoutBodiesAreCutIntoBatches(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const recordBytes = 500 << 10 // as in a tiered version of 10,000 parts
		const recordCount = rpc.MaxPayloadBytes/recordBytes + 2
		versions := []storedVersion{f.putLargeVersion("master", 2*recordCount*largeBodyBytes, 0)} // so the range moves by position
		for range recordCount {
			result, err := f.client.PutVersion(t.Context(), &catalog.PutRequest{Target: versions[0].target,
				Immutable: record.Immutable{Headers: []clustermap.Pair{{Name: "name", Value: strings.Repeat("v", recordBytes)}}}})
			require.NoError(t, err)
			versions = append(versions, storedVersion{versions[0].target, catalog.Selector{Sequence: result.Sequence}, ""})
		}
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		require.EqualValues(t, len(versions), f.finishWalk(1).Moved.Versions)
		f.requireStoredIn(2, versions...)
	})
}

func TestSegmentsOfAReadRangeAreCutIntoRequests(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.reduceLimits()
		for _, service := range f.services {
			service.limits.SegmentListBytes = 1
		}
		versions := f.putInterleavedVersions(4, 20, 40_001)
		f.HandOff(catalogtest.GetAllSlots(), 2)
		f.startRun()
		var segmentCount atomic.Int64
		f.Network.SetRequestObserver(func(_ string, method rpc.Method, payload []byte) {
			if method == methodMoveBatch {
				extension, _ := readBatchPrefix(codec.NewReader(payload))
				if segmentCount.Add(int64(len(extension.segments))); len(extension.segments) > 1 {
					t.Errorf("a request has %d segments", len(extension.segments))
				}
			}
		})
		require.Zero(t, f.finishWalk(1).FailedVersions)
		require.Positive(t, segmentCount.Load())
		f.requireStoredIn(2, versions...)
		require.EqualValues(t, 80*40_001, f.sumCopiedBytes())
	})
}

// Each cut is made at the first record that reaches a limit, so a message has that limit and the largest record.
func TestLargestMessagesOfTheWalkFit(t *testing.T) {
	version := catalogtest.NewLargestVersion(catalogtest.MaxPartCount)
	largest := catalog.WalkEntry{Key: version.AppendKey(nil), Value: version.Encode()}
	entryBytes := len(catalog.AppendWalkEntry(nil, largest.Key, largest.Value))
	const lengthBytes = 6 // of each record's key and value
	countJSONBytes := func(value any) int {
		encoded, err := json.Marshal(value)
		require.NoError(t, err)
		return len(encoded)
	}
	failure := moveFailure{clustermap.FailureUnverified, strings.Repeat("c", maxCauseBytes)}
	whole := newSegmentSource(largest, version.Location, byteSpan{0, version.Size})
	segments := slices.Repeat([]segmentSource{newSegmentSource(largest, version.Location, byteSpan{0, 1})}, maxBatchRecords)
	copies := copiedBodies{1, bytes.Repeat(record.AppendLocation(nil, version.Location[:2]), maxBatchRecords), map[int]moveFailure{}}
	for index := range maxBatchRecords {
		copies.failures[index] = failure
	}
	batchBytes := maxBatchEncodedBytes + entryBytes + maxBatchRecords*lengthBytes
	span := failure.newSpan(catalog.Fence{}, largest.Key, largest.Key, maxBatchRecords)
	for name, size := range map[string]struct{ byteCount, limitBytes int }{
		"batch with segments": {batchBytes + len((&batchExtension{segments: segments[:countFittingSegments(segments, maxSegmentListBytes)]}).appendPrefix(nil, 1)) +
			countJSONBytes(whole), rpc.MaxPayloadBytes},
		"batch with copies": {batchBytes + len((&batchExtension{copies: copies}).appendPrefix(nil, 1)), rpc.MaxPayloadBytes},
		"segment":           {countJSONBytes(segmentRequest{Body: whole.Body, Ranges: whole.Ranges, Remote: whole.Remote}), rpc.MaxPayloadBytes},
		"saved segment":     {countJSONBytes(catalog.SegmentRequest{Body: whole.Body, Segment: catalog.Segment{Location: whole.Ranges}}), replica.MaxProposalBytes},
		"copy ahead":        {maxBatchEncodedBytes + maxCopiedAheadBodies*(3*10+8+lengthBytes), rpc.MaxPayloadBytes},
		"saved copy":        {maxCopiedAheadBodies*(3*10+2) + len(record.AppendLocation(nil, version.Location[:catalog.MaxCopyRanges])), replica.MaxProposalBytes},
		"import or receipts": {maxEntryBytes + entryBytes + maxEntryRecords*(lengthBytes+len(record.AppendLocation(nil, version.Location[:catalog.MaxCopyRanges]))),
			replica.MaxProposalBytes},
		"removal":  {importsPerRemoval * (2*maxEntryBytes + maxEntryRecords*(3*lengthBytes+1)), replica.MaxProposalBytes},
		"failures": {countJSONBytes(catalog.RecordFailuresCommand{Spans: slices.Repeat([]catalog.FailedSpan{span}, maxEntrySpans)}), replica.MaxProposalBytes},
	} {
		require.Less(t, size.byteCount, size.limitBytes, name)
	}
}

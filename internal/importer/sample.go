package importer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
	"github.com/poolstore/poolstore/internal/record"
)

// estimateDeletions adds to sample up to sampledPages pages of the bucket, from the largest branches of keys. It asks the
// source for single versions, because a source that is split by pages cannot cheaply be listed at those branches.
func (r *keyReader) estimateDeletions(ctx context.Context, keys clustermap.KeyRange, sample *Comparison) error {
	ranges := []clustermap.KeyRange{keys}
	for index := 0; index < min(len(ranges), sampledPages); index++ {
		rest := ranges[index]
		lastKey, err := r.sampleStoredPage(ctx, rest, sample)
		if err != nil {
			return err
		}
		if lastKey == "" {
			continue
		}
		rest.After = clustermap.KeyBound(lastKey)
		findNextKey := func(marker string) string {
			page, err := r.objects.List(ctx, r.newListRequest(marker, 1))
			if err != nil || len(page.Entries) == 0 || rest.Through != "" && page.Entries[0].Key >= string(rest.Through) {
				return ""
			}
			return page.Entries[0].Key
		}
		for _, boundary := range findBranches(lastKey, maxSplitRanges-1, findNextKey) {
			bound := clustermap.KeyBound(boundary)
			ranges, rest.After = append(ranges, clustermap.KeyRange{After: rest.After, Through: bound}), bound
		}
		ranges = append(ranges, rest)
	}
	return nil
}

// sampleStoredPage adds the first page of keys to sample. lastKey is empty if the range has no further page.
func (r *keyReader) sampleStoredPage(ctx context.Context, keys clustermap.KeyRange, sample *Comparison) (lastKey string, err error) {
	page, err := r.objects.List(ctx, r.newListRequest(string(keys.After), catalogPageVersions))
	if err != nil {
		return "", err
	}
	count := 0
	for count < len(page.Entries) && keys.Contains(page.Entries[count].Key) {
		count++
	}
	chunks := slices.Collect(slices.Chunk(page.Entries[:count], samplingStride))
	var absentCount atomic.Int64
	errs := r.requestConcurrently(len(chunks), func(index int) error {
		entry := &chunks[index][0]
		found, err := r.source.FindVersion(ctx, entry.Key, record.FormatVersionID(entry.Sequence, entry.Null, entry.External.ID))
		if errors.Is(err, source.ErrDeletePending) {
			err = nil
		} else if isSourceError(err) { // a pass keeps such a version
			return nil
		}
		if found == nil && err == nil {
			absentCount.Add(int64(len(chunks[index])))
		}
		return err
	})
	sample.ImportedVersions += int64(count)
	sample.ExtraVersions += absentCount.Load()
	if page.IsTruncated && count > 0 && count == len(page.Entries) {
		lastKey = page.Entries[count-1].Key
	}
	return lastKey, cmp.Or(errs...)
}

func (r *keyReader) newListRequest(afterKey string, maxEntries int) *catalog.ListRequest {
	return &catalog.ListRequest{Mode: catalog.ListVersions, Bucket: r.bucketID, AfterKey: afterKey, MaxEntries: maxEntries}
}

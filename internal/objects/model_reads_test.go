package objects_test

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

func computeETag(body []byte) string { return fmt.Sprintf("%x", md5.Sum(body)) }

func (m *model) checkVersion() {
	expected := m.selectVersion()
	if expected == nil {
		return
	}
	require.Equal(m.t, m.histories[expected.key][0].sequence, m.getVersion(expected.key, catalog.Selector{}).Sequence)
	version := m.getVersion(expected.key, expected.getSelector())
	require.Equal(m.t, expected.describe(false), listItem{
		version.Key, version.Sequence, version.Size, version.Null, version.Marker, version.IsTiered(), version.IsRestored(), false,
	})
	require.Equal(m.t, expected.tags, version.Tags)
	offset := m.random.Int64N(version.Size+1) * m.random.Int64N(2)
	require.True(m.t, bytes.Equal(expected.body[offset:], m.readBody(version, offset, version.Size-offset)), "body of %q", expected.key)
}

func (m *model) checkParts() {
	upload := selectItem(m.random, m.uploads)
	if upload == nil {
		return
	}
	var numbers []uint16
	request := catalog.ListPartsRequest{Target: newTarget(upload.key), Upload: upload.sequence, MaxParts: 2}
	for isTruncated := true; isTruncated; {
		page, err := m.ListParts(m.t.Context(), &request)
		require.NoError(m.t, err)
		for _, part := range page.Parts {
			require.Equal(m.t, computeETag(upload.parts[part.PartNumber]), part.ETag())
			numbers, request.AfterPart = append(numbers, part.PartNumber), int(part.PartNumber)
		}
		isTruncated = page.IsTruncated
	}
	require.Equal(m.t, slices.Sorted(maps.Keys(upload.parts)), numbers)
}

type listItem struct {
	key                                              string
	sequence                                         record.Sequence
	size                                             int64
	isNull, isMarker, isTiered, isRestored, isLatest bool
}

func (v *modelVersion) describe(isLatest bool) listItem {
	return listItem{v.key, v.sequence, int64(len(v.body)), v.isNull, v.isMarker, v.isTiered, v.isRestored, isLatest}
}

func (m *model) checkListing() {
	request := catalog.ListRequest{
		Mode:   selectItem(m.random, []catalog.ListMode{catalog.ListLatest, catalog.ListVersions, catalog.ListUploads}),
		Bucket: bucketID, Prefix: m.generateName(0, 1), Delimiter: selectItem(m.random, []string{"", "", "/", "/", "a", "\x00", "a/"}),
		AfterKey: m.generateName(0, 2*m.random.IntN(2)), MaxEntries: selectItem(m.random, []int{1, 2, 7, 7, 1000, 1000}),
	}
	if len(m.histories)%2 == 0 { // It takes no random number, so each seed keeps its operations.
		request.Deadline = time.Now()
	}
	expectedItems, expectedPrefixes := m.computeListing(&request)
	items, prefixes := m.listAllPages(request)
	require.Equal(m.t, expectedItems, items, "%#v", request)
	require.Equal(m.t, expectedPrefixes, prefixes, "%#v", request)
}

func (m *model) computeListing(request *catalog.ListRequest) (items []listItem, prefixes []string) {
	var candidates []listItem
	for _, version := range m.listVersions() {
		isLatest := m.histories[version.key][0] == version
		if request.Mode == catalog.ListVersions || request.Mode == catalog.ListLatest && isLatest && !version.isMarker {
			candidates = append(candidates, version.describe(isLatest))
		}
	}
	if request.Mode == catalog.ListUploads {
		for _, upload := range m.uploads {
			candidates = append(candidates, listItem{key: upload.key, sequence: upload.sequence})
		}
		slices.SortStableFunc(candidates, func(a, b listItem) int { return strings.Compare(a.key, b.key) })
	}
	for _, item := range candidates {
		rest, hasPrefix := strings.CutPrefix(item.key, request.Prefix)
		if !hasPrefix || item.key <= request.AfterKey {
			continue
		}
		if before, _, isFound := strings.Cut(rest, request.Delimiter); !isFound || request.Delimiter == "" {
			items = append(items, item)
		} else if prefix := request.Prefix + before + request.Delimiter; prefix > request.AfterKey {
			prefixes = append(prefixes, prefix)
		}
	}
	return items, slices.Compact(prefixes)
}

func (c *testCluster) listAllPages(request catalog.ListRequest) (items []listItem, prefixes []string) {
	for {
		page, err := c.List(c.t.Context(), &request)
		require.NoError(c.t, err)
		for _, entry := range page.Entries {
			isTiered := entry.Tiering != nil
			items = append(items, listItem{
				entry.Key, entry.Sequence, entry.Size, entry.Null, entry.Marker, isTiered, isTiered && entry.Tiering.IsRestored(),
				entry.IsLatest && request.Mode != catalog.ListUploads,
			})
		}
		if prefixes = append(prefixes, page.CommonPrefixes...); !page.IsTruncated {
			return items, prefixes
		}
		if request.ResumeKey = page.ResumeKey; page.ResumeKey != "" {
			require.NotZero(c.t, request.Deadline)
			continue
		}
		if request.Deadline.IsZero() || request.Mode == catalog.ListLatest { // A deadline can also end a page inside a history.
			require.Equal(c.t, request.MaxEntries, len(page.Entries)+len(page.CommonPrefixes), "length of a truncated page")
		}
		request.AfterKey, request.AfterVersion = page.NextKey, catalog.Selector{Sequence: page.NextSequence}
	}
}

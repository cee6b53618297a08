package sourcetest

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
)

// newCacheSuffix ends the marker of a page that no cache has served. Each request at such a marker creates a cache.
const newCacheSuffix = "[minio_cache:v2,return:]"

func (s *Store) serveListing(writer http.ResponseWriter, query url.Values) {
	entries, marker := s.listEntries(s.behavior), query.Get("key-marker")
	markerKey, isIssued := s.issuedMarkers[marker]
	markerKey = cmp.Or(markerKey, marker)
	if strings.HasSuffix(marker, newCacheSuffix) {
		s.cacheCount++
	}
	if index := slices.IndexFunc(entries, func(entry Version) bool {
		return entry.Key == markerKey && entry.ID == query.Get("version-id-marker")
	}); index >= 0 {
		entries = entries[index+1:]
	} else {
		entries = slices.DeleteFunc(entries, func(entry Version) bool { return entry.Key <= markerKey })
	}
	limit, _ := strconv.Atoi(query.Get("max-keys"))
	limit = min(limit, cmp.Or(s.behavior.MaxPageVersions, 1000))
	entries = filterEntries(entries, query.Get("prefix"), query.Get("delimiter"))
	isTruncated := len(entries) > limit
	if s.behavior.FillsPagesByDirectory && isTruncated {
		slices.SortStableFunc(entries, func(a, b Version) int {
			return slices.Compare(strings.Split(a.Key+".versions", "/"), strings.Split(b.Key+".versions", "/"))
		})
		slices.SortStableFunc(entries[:limit+1], func(a, b Version) int { return strings.Compare(a.Key, b.Key) })
	}
	// Like MinIO, the store fails only within a directory whose name extends that of a sibling.
	if s.behavior.HasOpaqueMarkers && !isIssued && strings.Contains(marker, "b/") {
		limit, isTruncated = limit/2, false
	}
	entries = entries[:min(limit, len(entries))]
	page := fmt.Appendf(nil, "<EncodingType>url</EncodingType><IsTruncated>%v</IsTruncated>", isTruncated)
	if isTruncated {
		last := entries[len(entries)-1]
		page = fmt.Appendf(page, "<NextKeyMarker>%s</NextKeyMarker><NextVersionIdMarker>%s</NextVersionIdMarker>",
			s.issueMarker(last.Key, isIssued), last.ID)
	}
	if position := s.behavior.GroupsMarkers; position != "" {
		groups := map[bool][]Version{}
		for _, entry := range entries {
			groups[entry.IsMarker] = append(groups[entry.IsMarker], entry)
		}
		entries = slices.Concat(groups[position == "first"], groups[position != "first"])
	}
	for _, entry := range entries {
		if entry.isCommonPrefix {
			page = fmt.Appendf(page, "<CommonPrefixes><Prefix>%s</Prefix></CommonPrefixes>", url.QueryEscape(entry.Key))
			continue
		}
		name, metadata := "Version", ""
		if entry.IsMarker {
			name = "DeleteMarker"
		}
		if s.behavior.ListsMetadataWithoutTags && query.Has("metadata") {
			metadata = "<UserMetadata><content-type>text/plain</content-type></UserMetadata>"
		}
		if s.behavior.HasInvalidMetadata && query.Has("metadata") {
			metadata = "<UserMetadata><X-Amz-Meta-C++>1</X-Amz-Meta-C++></UserMetadata>"
		}
		page = fmt.Appendf(page, "<%s><Key>%s</Key><VersionId>%s</VersionId><IsLatest>%v</IsLatest>"+
			"<LastModified>%s</LastModified><ETag>%q</ETag><Size>%d</Size>%s</%[1]s>", name, url.QueryEscape(entry.Key),
			entry.ID, entry.isLatest, entry.ModTime.Format(time.RFC3339Nano), entry.ETag, len(entry.Body), metadata)
	}
	_, _ = fmt.Fprintf(writer, "<ListVersionsResult>%s</ListVersionsResult>", page)
}

func (s *Store) issueMarker(key string, isContinuation bool) string {
	marker := key
	if s.behavior.HasOpaqueMarkers {
		marker = fmt.Sprintf("%s[cache:%d]", key, len(s.issuedMarkers))
		if s.behavior.HasListingCaches {
			if marker = key + newCacheSuffix; isContinuation {
				marker = key + "[minio_cache:v2,id:cache]"
			}
		}
		s.issuedMarkers[marker] = key
	}
	if s.behavior.HasUnencodedMarkers {
		return marker
	}
	return url.QueryEscape(marker)
}

func filterEntries(entries []Version, prefix, delimiter string) (filtered []Version) {
	for _, entry := range entries {
		rest, hasPrefix := strings.CutPrefix(entry.Key, prefix)
		if name, _, hasDelimiter := strings.Cut(rest, delimiter); hasDelimiter && delimiter != "" {
			entry = Version{Key: prefix + name + delimiter, isCommonPrefix: true}
		}
		if hasPrefix {
			filtered = append(filtered, entry)
		}
	}
	return slices.Compact(filtered)
}

func (s *Store) serveObjectListing(writer http.ResponseWriter, query url.Values) {
	entries := slices.DeleteFunc(s.listEntries(s.behavior), func(entry Version) bool { return entry.IsMarker || !entry.isLatest })
	start, _ := strconv.Atoi(query.Get("continuation-token"))
	end := min(start+cmp.Or(s.behavior.MaxPageVersions, 1000), len(entries))
	page := fmt.Appendf(nil, "<IsTruncated>%v</IsTruncated><NextContinuationToken>%d</NextContinuationToken>",
		end < len(entries), end)
	for _, entry := range entries[min(start, end):end] {
		page = fmt.Appendf(page, "<Contents><Key>%s</Key><ETag>%q</ETag><Size>%d</Size><LastModified>%s</LastModified></Contents>",
			url.QueryEscape(entry.Key), entry.ETag, len(entry.Body), entry.ModTime.Format(time.RFC3339Nano))
	}
	_, _ = fmt.Fprintf(writer, "<ListBucketResult><EncodingType>url</EncodingType>%s</ListBucketResult>", page)
}

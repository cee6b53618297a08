package importer

import (
	"cmp"
	"context"
	"sort"
	"unicode/utf8"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/importer/source"
)

// splitRange divides keys into at most count ranges that together cover it. It needs no knowledge of
// the bucket's prefixes. The boundaries affect only the speed, so a failed probe just ends the search.
// readsBodies makes it divide a page of large bodies too.
func splitRange(
	ctx context.Context, client *source.Client, keys source.Range, count int, readsBodies bool,
) ([]source.Range, error) {
	page, err := client.PreviewKeys(ctx, keys)
	if err != nil {
		return nil, err
	}
	keys.Cursor = new(page.Start)
	if !page.IsLast && page.Next.IsCached() {
		return splitByPages(ctx, client, keys, page, count, readsBodies)
	}
	var boundaries []string
	if readsBodies {
		boundaries = cutByBytes(page.Histories, count-1)
	}
	keys.IsSmall = page.IsLast && len(boundaries) == 0
	cursors := map[string]*source.Cursor{} // of the boundaries beyond the page
	if len(boundaries) == 0 && !page.IsLast {
		ctx, cancel := context.WithTimeout(ctx, splitTimeout)
		defer cancel()
		findNextKey := func(marker string) string {
			key, cursor, _ := client.ProbeNextKey(ctx, marker)
			// The range's last key is often the first of the next branch, and divides nothing.
			if !keys.Contains(key) || key == string(keys.Through) {
				return ""
			}
			cursors[key] = &cursor
			return key
		}
		boundaries = findBranches(page.Histories[len(page.Histories)-1].Key, count-1, findNextKey)
	}
	var ranges []source.Range
	for _, boundary := range boundaries {
		if bound := clustermap.KeyBound(boundary); bound != keys.Through && keys.Contains(boundary) {
			first := keys
			first.Through, first.EndCursor = bound, cmp.Or(cursors[boundary], keys.Cursor)
			ranges, keys.After, keys.Cursor = append(ranges, first), bound, first.EndCursor
		}
	}
	return append(ranges, keys), nil
}

// splitByPages makes a range of each of the first count-1 pages of keys, starting with page. It sends no probe, so
// all ranges read one listing cache of the source.
func splitByPages(
	ctx context.Context, client *source.Client, keys source.Range, page source.KeyPage, count int, readsBodies bool,
) (ranges []source.Range, err error) {
	for !page.IsLast {
		first := keys
		first.Through, first.Cursor, first.EndCursor = clustermap.KeyBound(page.GreatestKey), new(page.Start), new(page.Next)
		first.IsSmall = !readsBodies || len(cutByBytes(page.Histories, maxSplitRanges)) == 0
		ranges, keys.After, keys.Cursor = append(ranges, first), first.Through, first.EndCursor
		if len(ranges) >= count-1 {
			break
		}
		if page, err = client.PreviewKeys(ctx, keys); err != nil {
			return nil, err
		}
	}
	return append(ranges, keys), nil
}

// isCachedTail reports whether keys is the end of a bucket that is split by pages. All
// further ranges come from it, so it is split at once instead of processing a page itself.
func isCachedTail(keys source.Range) bool {
	return keys.Through == "" && keys.Cursor.IsCached() && !keys.IsSmall
}

// cutByBytes returns up to limit keys that divide a page with large bodies evenly.
func cutByBytes(histories []source.History, limit int) (boundaries []string) {
	var totalBytes, rangeBytes int64
	for index := range histories {
		totalBytes += histories[index].CountBytes()
	}
	for index := 0; index < len(histories)-1 && len(boundaries) < limit; index++ {
		if rangeBytes += histories[index].CountBytes(); rangeBytes >= max(totalBytes/int64(limit+1), minSplitBytes) {
			boundaries, rangeBytes = append(boundaries, histories[index].Key), 0
		}
	}
	return boundaries
}

// findBranches returns up to limit ascending boundaries from lastKey on. A binary search finds the
// shortest prefix of lastKey beyond which the range continues: there its tree of keys has its
// largest branches. Each further probe skips one branch. findNextKey returns "" at the range's end.
func findBranches(lastKey string, limit int, findNextKey func(marker string) string) []string {
	length := 1 + sort.Search(len(lastKey),
		func(index int) bool { return findNextKey(skipPrefix(lastKey, index+1)) != "" })
	var boundaries []string
	for key := lastKey; len(boundaries) < limit; {
		next := findNextKey(skipPrefix(key, length))
		if next <= key {
			break
		}
		boundaries, key = append(boundaries, next), next
	}
	return boundaries
}

// skipPrefix returns a marker above nearly every key that shares length bytes with key. It is valid UTF-8 if key is.
func skipPrefix(key string, length int) string {
	for length < len(key) && !utf8.RuneStart(key[length]) {
		length++
	}
	return key[:min(length, len(key))] + string(utf8.MaxRune)
}

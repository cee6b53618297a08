package listing

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

// resolveConcurrency limits the reads with which one listing decides what its rows leave open.
const resolveConcurrency = 64

// appendItems merges leading rows into items until there may be itemCount of them.
// It returns the rows that it has not used.
func (l *listCall) appendItems(ctx context.Context, items []catalog.ListEntry, rows []*listRow, itemCount int) ([]catalog.ListEntry, []*listRow, error) {
	undecided := map[int][]*listRow{} // by index in items
	for len(rows) > 0 && len(items) < itemCount {
		commonPrefix := l.getCommonPrefix(rows[0].key)
		group := rows[:l.countGroupRows(rows, commonPrefix)]
		rows = rows[len(group):]
		item, isDecided := catalog.ListEntry{Key: commonPrefix}, true
		var err error
		switch {
		case commonPrefix != "":
			isDecided = slices.ContainsFunc(group, func(row *listRow) bool { return row.has(rowIsFinal) })
		case l.Mode == catalog.ListLatest:
			item, isDecided, err = mergeNewestRows(group)
		default:
			item, err = mergeCopies(group)
		}
		if err != nil {
			return nil, nil, err
		}
		if !isDecided {
			undecided[len(items)] = group
		}
		if item.Key != "" || !isDecided {
			items = append(items, item)
		}
	}
	if len(undecided) == 0 {
		return items, rows, nil
	}
	resolvers, resolveCtx := errgroup.WithContext(ctx)
	resolvers.SetLimit(resolveConcurrency)
	for index, group := range undecided {
		resolvers.Go(func() (err error) {
			items[index], err = l.resolveItem(resolveCtx, group)
			return err
		})
	}
	err := resolvers.Wait()
	return slices.DeleteFunc(items, func(item catalog.ListEntry) bool { return item.Key == "" }), rows, err
}

// countGroupRows returns how many leading rows contribute to one item.
func (l *listCall) countGroupRows(rows []*listRow, commonPrefix string) int {
	if commonPrefix == "" && l.Mode != catalog.ListLatest {
		return countCopies(rows)
	}
	count := 1
	for count < len(rows) && (rows[count].key == rows[0].key || commonPrefix != "" && strings.HasPrefix(rows[count].key, commonPrefix)) {
		count++
	}
	return count
}

// countCopies returns how many leading rows are copies of one record.
func countCopies(rows []*listRow) int {
	count := 1
	for count < len(rows) && rows[count].after == rows[0].after && rows[count].key == rows[0].key {
		count++
	}
	return count
}

// mergeCopies is record.Merge for rows. It returns the zero entry for a deleted record.
// As in a read, a source wins against an owner that has the same revision.
func mergeCopies(copies []*listRow) (catalog.ListEntry, error) {
	var winner *listRow
	for _, row := range copies {
		switch {
		case row.has(rowTombstone):
			return catalog.ListEntry{}, nil
		case row.has(rowCorrupt):
		case winner == nil, row.revision.Compare(winner.revision) > 0, row.revision == winner.revision && row.isSealed:
			winner = row
		}
	}
	if winner == nil {
		return catalog.ListEntry{}, fmt.Errorf("key %q: %w", copies[0].key, record.ErrCorrupt)
	}
	return catalog.ListEntry{
		Key: winner.key, Sequence: winner.after, Summary: winner.summary,
		Marker: winner.has(rowMarker), Null: winner.has(rowNull), Tiering: winner.tiering,
	}, nil
}

// mergeNewestRows returns a key's entry, or the zero entry, from each set's newest
// record. That decides nothing if a deleted record has older ones in its set.
func mergeNewestRows(rows []*listRow) (entry catalog.ListEntry, isDecided bool, err error) {
	for len(rows) > 0 {
		copies := rows[:countCopies(rows)]
		if entry, err = mergeCopies(copies); entry.Marker {
			break
		}
		if err != nil || entry.Key != "" {
			return entry, true, err
		}
		if slices.ContainsFunc(copies, func(row *listRow) bool { return row.has(rowHasOlder) }) {
			return catalog.ListEntry{}, false, nil
		}
		rows = rows[len(copies):]
	}
	return catalog.ListEntry{}, true, nil
}

// resolveItem decides a key or a common prefix by further reads. It returns the zero entry if there is none.
func (l *listCall) resolveItem(ctx context.Context, rows []*listRow) (catalog.ListEntry, error) {
	key := rows[len(rows)-1].key
	commonPrefix := l.getCommonPrefix(key)
	if l.Mode != catalog.ListUploads {
		latest, err := l.findVersion(ctx, key, catalog.Selector{})
		switch isListed := latest != nil && (!latest.Marker || l.Mode == catalog.ListVersions); {
		case isListed && commonPrefix == "":
			return summarizeVersion(latest), nil
		case isListed || err != nil || commonPrefix == "":
			return catalog.ListEntry{Key: commonPrefix}, err
		}
	}
	nested := *l
	nested.Prefix, nested.Delimiter, nested.Deadline = commonPrefix, "", time.Time{}
	items, _, err := nested.collectItems(ctx, listPosition{}, 1)
	if len(items) == 0 {
		return catalog.ListEntry{}, err
	}
	return catalog.ListEntry{Key: commonPrefix}, nil
}

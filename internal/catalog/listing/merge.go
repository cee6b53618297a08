package listing

import (
	"context"
	"errors"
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
func (l *listCall) appendItems(
	ctx context.Context, items []catalog.ListEntry, rows []*listRow, itemCount int,
) ([]catalog.ListEntry, []*listRow, error) {
	undecided := map[int][]*listRow{} // by index in items
	for len(rows) > 0 && len(items) < itemCount {
		commonPrefix := l.getCommonPrefix(rows[0].key)
		group := rows[:l.countGroupRows(rows, commonPrefix)]
		rows = rows[len(group):]
		item := catalog.ListEntry{Key: commonPrefix}
		var isDecided bool
		switch {
		case commonPrefix != "":
			isDecided = slices.ContainsFunc(group, func(row *listRow) bool { return row.has(rowIsFinal) })
		case l.Mode == catalog.ListLatest:
			item, isDecided = mergeNewestRows(group)
		default:
			item, isDecided = mergeCopies(group)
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
	for count < len(rows) && (rows[count].key == rows[0].key ||
		commonPrefix != "" && strings.HasPrefix(rows[count].key, commonPrefix)) {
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
// Copies that are all corrupt decide nothing.
func mergeCopies(copies []*listRow) (entry catalog.ListEntry, isDecided bool) {
	var winner *listRow
	for _, row := range copies {
		switch {
		case row.has(rowTombstone):
			return catalog.ListEntry{}, true
		case row.has(rowCorrupt):
		case winner == nil, row.revision.Compare(winner.revision) > 0, row.revision == winner.revision && row.isSealed:
			winner = row
		}
	}
	if winner == nil {
		return catalog.ListEntry{}, false
	}
	return catalog.ListEntry{
		Key: winner.key, Sequence: winner.after, Summary: winner.summary,
		Marker: winner.has(rowMarker), Null: winner.has(rowNull), Tiering: winner.tiering,
	}, true
}

// mergeNewestRows returns a key's entry, or the zero entry, from each set's newest
// record. That decides nothing if a deleted record has older ones in its set.
func mergeNewestRows(rows []*listRow) (entry catalog.ListEntry, isDecided bool) {
	for len(rows) > 0 {
		copies := rows[:countCopies(rows)]
		entry, isDecided = mergeCopies(copies)
		if entry.Marker {
			break
		}
		if !isDecided || entry.Key != "" {
			return entry, isDecided
		}
		if slices.ContainsFunc(copies, func(row *listRow) bool { return row.has(rowHasOlder) }) {
			return catalog.ListEntry{}, false
		}
		rows = rows[len(copies):]
	}
	return catalog.ListEntry{}, true
}

// resolveItem decides an item by further reads. It returns the zero entry if there is none.
func (l *listCall) resolveItem(ctx context.Context, rows []*listRow) (catalog.ListEntry, error) {
	key := rows[len(rows)-1].key
	commonPrefix := l.getCommonPrefix(key)
	if commonPrefix == "" {
		return l.resolveEntry(ctx, rows)
	}
	if l.Mode != catalog.ListUploads {
		latest, err := l.findVersion(ctx, key, catalog.Selector{})
		if err != nil && !errors.Is(err, record.ErrCorrupt) ||
			latest != nil && (!latest.Marker || l.Mode == catalog.ListVersions) {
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

// resolveEntry reads the version that rows leave open. The read waits until a corrupt copy is replaced. If that
// needs a voter that is down, the entry has only its identity, so that one record cannot hide a page of others.
func (l *listCall) resolveEntry(ctx context.Context, rows []*listRow) (catalog.ListEntry, error) {
	row := rows[max(0, slices.IndexFunc(rows, func(row *listRow) bool { return row.has(rowCorrupt) }))]
	identity := catalog.ListEntry{Key: row.key, Sequence: row.after, Null: row.has(rowNull)}
	var selector catalog.Selector
	switch l.Mode {
	case catalog.ListUploads:
		return identity, nil
	case catalog.ListVersions:
		selector.Sequence = row.after
	}
	version, err := l.findVersion(ctx, row.key, selector)
	switch {
	case errors.Is(err, record.ErrCorrupt):
		return identity, nil
	case version == nil || version.Marker && l.Mode == catalog.ListLatest:
		return catalog.ListEntry{}, err
	}
	return summarizeVersion(version), nil
}

package listing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/record"
)

const (
	// resolveConcurrency limits the reads with which one listing decides what its rows leave open.
	resolveConcurrency = 64
	// maxResolvedItems are decided between two checks of the deadline.
	maxResolvedItems = 4 * resolveConcurrency
	// After reads have found minSkippedKeys deleted keys in a row, it is cheaper to search for the next version.
	minSkippedKeys = 4
)

// rowMerger turns the rows of one round into items.
type rowMerger struct {
	call      *listCall
	items     []catalog.ListEntry
	itemCount int
	rows      []*listRow // that have not been used
	// deletedKeyCount is how many keys after the last item have needed a read, and have no entry.
	deletedKeyCount int
}

// undecidedItem is an item that needs further reads.
type undecidedItem struct {
	index  int // in rowMerger.items
	rows   []*listRow
	resume *listPosition // where the deadline has ended the search under its common prefix
}

func (m *rowMerger) isPassingDeletedKeys() bool {
	return m.deletedKeyCount >= minSkippedKeys && m.call.Mode == catalog.ListLatest && m.call.Delimiter == ""
}

// mergeRows continues until it has itemCount items or no rows, or isPassingDeletedKeys. resume is not nil if the deadline has ended it.
func (m *rowMerger) mergeRows(ctx context.Context) (resume *listPosition, err error) {
	for len(m.rows) > 0 && len(m.items) < m.itemCount {
		if resume, err = m.resolveItems(ctx, m.appendItems()); resume != nil || err != nil || m.isPassingDeletedKeys() {
			return resume, err
		}
		// A history is not split here: its later rows are few, and need reads only if they are corrupt.
		if len(m.rows) > 0 && len(m.items) < m.itemCount {
			commonPrefix := m.call.getCommonPrefix(m.rows[0].key)
			next := &listPosition{key: cmp.Or(commonPrefix, m.rows[0].key)}
			if (m.call.Mode == catalog.ListLatest || commonPrefix != "") && m.call.canEndAt(next) {
				return next, nil
			}
		}
	}
	return nil, nil
}

// appendItems merges leading rows into items until there may be itemCount of them.
func (m *rowMerger) appendItems() (undecided []undecidedItem) {
	l := m.call
	for len(m.rows) > 0 && len(m.items) < m.itemCount && len(undecided) < maxResolvedItems {
		commonPrefix := l.getCommonPrefix(m.rows[0].key)
		group := m.rows[:l.countGroupRows(m.rows, commonPrefix)]
		m.rows = m.rows[len(group):]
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
			undecided = append(undecided, undecidedItem{index: len(m.items), rows: group})
		}
		if item.Key != "" || !isDecided {
			m.items = append(m.items, item)
		}
	}
	return undecided
}

// resolveItems decides or removes the undecided items. If the deadline leaves one open, it removes that one and all later items.
func (m *rowMerger) resolveItems(ctx context.Context, undecided []undecidedItem) (resume *listPosition, err error) {
	if len(undecided) == 0 {
		return nil, nil
	}
	resolvers, resolveCtx := errgroup.WithContext(ctx)
	resolvers.SetLimit(resolveConcurrency)
	for index := range undecided {
		resolvers.Go(func() (err error) {
			item := &undecided[index]
			m.items[item.index], item.resume, err = m.call.resolveItem(resolveCtx, item.rows)
			return err
		})
	}
	if err := resolvers.Wait(); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(undecided, func(item undecidedItem) bool { return item.resume != nil }); index >= 0 {
		m.items, resume = m.items[:undecided[index].index], undecided[index].resume
	}
	for _, item := range m.items[undecided[0].index:] {
		if m.deletedKeyCount++; item.Key != "" {
			m.deletedKeyCount = 0
		}
	}
	m.items = slices.DeleteFunc(m.items, func(item catalog.ListEntry) bool { return item.Key == "" })
	return resume, nil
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

// resolveItem decides an item by further reads. It returns the zero entry if there is none, or if the
// deadline has ended the search under a common prefix at resume.
func (l *listCall) resolveItem(ctx context.Context, rows []*listRow) (_ catalog.ListEntry, resume *listPosition, _ error) {
	key := rows[len(rows)-1].key
	commonPrefix := l.getCommonPrefix(key)
	if commonPrefix == "" {
		entry, err := l.resolveEntry(ctx, rows)
		return entry, nil, err
	}
	if l.Mode != catalog.ListUploads {
		latest, err := l.findVersion(ctx, key, catalog.Selector{})
		if err != nil && !errors.Is(err, record.ErrCorrupt) ||
			latest != nil && (!latest.Marker || l.Mode == catalog.ListVersions) {
			return catalog.ListEntry{Key: commonPrefix}, nil, err
		}
	}
	nested := *l
	nested.Prefix, nested.Delimiter, nested.ReserveMemory = commonPrefix, "", nil
	if nested.endsBetweenKeys = true; !strings.HasPrefix(l.start.key, commonPrefix) { // Otherwise an earlier page has searched up to start.
		nested.start = listPosition{}
	}
	items, resume, err := nested.collectItems(ctx, nested.start, 1)
	if len(items) == 0 {
		return catalog.ListEntry{}, resume, err
	}
	return catalog.ListEntry{Key: commonPrefix}, nil, nil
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

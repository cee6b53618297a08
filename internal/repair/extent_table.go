package repair

import (
	"math"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/record"
)

// indexPageSize keeps each read of the index below a millisecond.
const indexPageSize = 512

// extentTable is the locally applied extent table of a set, with its index. Nothing here scans that table.
type extentTable interface {
	GetExtentTotals() (catalog.ExtentTotals, error)
	ListExtents(after record.ExtentID, limit int) ([]extent.Descriptor, error)
	ListIndexedExtents(
		class catalog.ExtentClass,
		first catalog.ExtentIndexEntry,
		limit int,
	) ([]catalog.ExtentIndexEntry, error)
}

func findExtent(table extentTable, id record.ExtentID) (descriptor extent.Descriptor, exists bool, err error) {
	page, err := table.ListExtents(id-1, 1)
	if err != nil || len(page) == 0 || page[0].ID != id {
		return extent.Descriptor{}, false, err
	}
	return page[0], true, nil
}

// indexRange selects the entries of one list from first on, up to a rank and a count.
type indexRange struct {
	class    catalog.ExtentClass
	first    catalog.ExtentIndexEntry
	lastRank int
	maxCount int
	// isExcluded, unless nil, selects entries that are neither visited nor counted.
	isExcluded func(record.ExtentID) bool
}

func newWholeRange(class catalog.ExtentClass) indexRange {
	return indexRange{class: class, lastRank: math.MaxUint16, maxCount: math.MaxInt}
}

// visitIndexed visits the extents of a range in order. It returns the position
// at which maxCount stopped it, or the zero position if the range has ended.
func visitIndexed(
	table extentTable,
	span indexRange,
	visit func(extent.Descriptor),
) (next catalog.ExtentIndexEntry, err error) {
	for next, count := span.first, 0; ; {
		entries, err := table.ListIndexedExtents(span.class, next, indexPageSize)
		for _, entry := range entries {
			if int(entry.Rank) > span.lastRank {
				return catalog.ExtentIndexEntry{}, nil
			} else if count == span.maxCount {
				return entry, nil
			}
			next = catalog.ExtentIndexEntry{Rank: entry.Rank, ID: entry.ID + 1}
			if span.isExcluded != nil && span.isExcluded(entry.ID) {
				continue
			}
			descriptor, exists, err := findExtent(table, entry.ID)
			if err != nil {
				return catalog.ExtentIndexEntry{}, err
			} else if exists {
				visit(descriptor)
			}
			count++
		}
		if len(entries) < indexPageSize {
			return catalog.ExtentIndexEntry{}, err
		}
	}
}

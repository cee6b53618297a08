package check

import (
	"cmp"
	"slices"

	"github.com/poolstore/poolstore/internal/bench/history"
)

// newestBound describes a set of versions by its newest members in both orders.
type newestBound struct{ start, rank int64 }

func (b newestBound) merge(other newestBound) newestBound {
	return newestBound{max(b.start, other.start), max(b.rank, other.rank)}
}

// supersedes reports whether the set has a version that is certainly newer than v.
func (b newestBound) supersedes(v *version) bool {
	return b.start > v.end || v.rank != 0 && b.rank > v.rank
}

// checkFreshness finds reads that returned a version older than one which
// existed throughout the read: created before its Start, not deleted before its
// End. It visits reads by descending End, and adds the versions not deleted by
// then to a Fenwick tree ordered by the end of their creation.
func (c *checker) checkFreshness(state *keyState) {
	reads := slices.DeleteFunc(slices.Clone(state.reads), func(r read) bool { return r.Kind != history.ReadLatest })
	if len(reads) == 0 {
		return
	}
	slices.SortFunc(reads, func(a, b read) int { return cmp.Compare(b.End, a.End) })
	pending := slices.Clone(state.versions)
	slices.SortFunc(pending, func(a, b *version) int { return cmp.Compare(b.deleteStart, a.deleteStart) })
	ends := make([]int64, len(pending))
	for index, known := range pending {
		ends[index] = known.end
	}
	slices.Sort(ends)
	tree := make([]newestBound, len(ends)+1)

	for _, current := range reads {
		for ; len(pending) > 0 && pending[0].deleteStart > current.End; pending = pending[1:] {
			position, _ := slices.BinarySearch(ends, pending[0].end)
			for index := position + 1; index < len(tree); index += index & -index {
				tree[index] = tree[index].merge(newestBound{pending[0].start, pending[0].rank})
			}
		}
		var existing newestBound
		for index, _ := slices.BinarySearch(ends, current.Start); index > 0; index &= index - 1 {
			existing = existing.merge(tree[index])
		}
		if isStale(current, existing, state) {
			c.reportViolation(StaleRead, current.Identify(), current.Event, "a newer version existed throughout the read")
		}
	}
}

func isStale(current read, existing newestBound, state *keyState) bool {
	if current.version != nil {
		return existing.supersedes(current.version)
	}
	// "Not found" without a version ID: some stores omit the ID of a delete marker.
	return existing != newestBound{} && !slices.ContainsFunc(state.versions, func(v *version) bool {
		return v.write.Flags.Has(history.Marker) && v.start <= current.End && v.deleteEnd >= current.Start &&
			!existing.supersedes(v)
	})
}

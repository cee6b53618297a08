package catalog

import (
	"slices"

	"github.com/poolstore/poolstore/internal/record"
)

// The operations on a set's DeletionQueue. They need format version 5.
const (
	// OpQuarantineExtents takes a QuarantineCommand.
	OpQuarantineExtents Opcode = 208 + iota
	// OpEndDeferrals takes a time in Unix milliseconds, and removes each DeferredDeletion whose NotBefore is no later.
	OpEndDeferrals
)

// maxDeferredDeletions bounds the set's state if it starts cold in a loop.
const maxDeferredDeletions = 64

// DeferredDeletion names extents whose files another copy of the catalog may need. Until NotBefore,
// they are neither deleted nor truncated, even if the present catalog has closed or dropped the extents.
type DeferredDeletion struct {
	NotBefore int64             `json:"NotBefore"`         // in Unix milliseconds
	Extents   []record.ExtentID `json:"Extents,omitempty"` // sorted
	Ranges    []ExtentIDRange   `json:"Ranges,omitempty"`
}

// DeletionQueue is ordered by NotBefore. It is never modified in place.
type DeletionQueue []DeferredDeletion

// Push returns the queue that ends with added. It may defer a deletion further, and never less.
func (q DeletionQueue) Push(added DeferredDeletion) DeletionQueue {
	if len(q) > 0 { // The leaders' clocks may differ.
		added.NotBefore = max(added.NotBefore, q[len(q)-1].NotBefore)
	}
	q = append(slices.Clone(q), added)
	if len(q) > maxDeferredDeletions {
		q[1].Extents = slices.Compact(slices.Sorted(slices.Values(slices.Concat(q[0].Extents, q[1].Extents))))
		q[1].Ranges = slices.Concat(q[0].Ranges, q[1].Ranges)
		q = q[1:]
	}
	return q
}

// SplitAt separates the deletions that are due at time, in Unix milliseconds, from the others.
func (q DeletionQueue) SplitAt(time int64) (due, remaining DeletionQueue) {
	if index := slices.IndexFunc(q, func(deletion DeferredDeletion) bool { return deletion.NotBefore > time }); index >= 0 {
		return q[:index], q[index:]
	}
	return q, nil
}

// Contains reports whether the deletion of the files of id is deferred.
func (q DeletionQueue) Contains(id record.ExtentID) bool {
	return slices.ContainsFunc(q, func(deletion DeferredDeletion) bool {
		_, isFound := slices.BinarySearch(deletion.Extents, id)
		return isFound || containsExtent(deletion.Ranges, id)
	})
}

// QuarantineCommand follows a cold start. It does what OpSkipUnconfirmedExtentIDs does, and defers the
// deletion of the skipped IDs and of the open extents, to which an unnoticed rollback may have lost records.
type QuarantineCommand struct {
	NotBefore int64 `json:"NotBefore"`
}

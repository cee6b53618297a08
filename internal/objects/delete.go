package objects

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
)

// deleteConcurrency ends a request of 1,000 keys in four rounds.
const deleteConcurrency = 256

// DeleteResult is the outcome of one request of DeleteVersions.
type DeleteResult struct {
	catalog.WriteResult
	Err error
}

// DeleteVersions runs requests concurrently. Those of one key run in order,
// unless all of them name a sequence, in which case they commute.
func (s *Service) DeleteVersions(ctx context.Context, requests []catalog.DeleteRequest) []DeleteResult {
	orderedIndexes := map[catalog.Target][]int{}
	for _, request := range requests {
		if request.Version.Sequence.IsZero() {
			orderedIndexes[request.Target] = nil
		}
	}
	results := make([]DeleteResult, len(requests))
	var group errgroup.Group
	group.SetLimit(deleteConcurrency)
	startDeletes := func(indexes ...int) {
		group.Go(func() error {
			for _, index := range indexes {
				results[index].WriteResult, results[index].Err = s.DeleteVersion(ctx, &requests[index])
			}
			return nil
		})
	}
	for index, request := range requests {
		if indexes, isOrdered := orderedIndexes[request.Target]; isOrdered {
			orderedIndexes[request.Target] = append(indexes, index)
		} else {
			startDeletes(index)
		}
	}
	for _, indexes := range orderedIndexes {
		startDeletes(indexes...)
	}
	_ = group.Wait() // errors are in results
	return results
}

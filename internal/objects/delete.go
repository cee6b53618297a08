package objects

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
)

const (
	// deleteConcurrency ends a request of 1,000 keys in four rounds.
	deleteConcurrency = 256
	// A request runs ownDeleteSlots deletes whatever the others do, and shares sharedDeleteSlots with them
	// for the rest. Each delete in progress takes about 10 KiB here, and as much at its set's leader.
	ownDeleteSlots    = 2
	sharedDeleteSlots = 16 * deleteConcurrency
)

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
	ownSlots := make(chan struct{}, ownDeleteSlots)
	startDeletes := func(indexes ...int) {
		slots := ownSlots
		select {
		case ownSlots <- struct{}{}:
		case s.deleteSlots <- struct{}{}:
			slots = s.deleteSlots
		}
		group.Go(func() error {
			defer func() { <-slots }()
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

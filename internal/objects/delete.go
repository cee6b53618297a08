package objects

import (
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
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
	var failures sync.Map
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
				results[index].WriteResult, results[index].Err = s.deleteUnlessUnavailable(ctx, &requests[index], &failures)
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

// deleteRoute is equal for deletes that need the same sets: the owner, and its sources unless the delete reads no version of theirs.
type deleteRoute struct {
	owner                   clustermap.SetID
	slotEpoch, versionEpoch clustermap.Epoch
	isLatest, isConditional bool
}

// deleteUnlessUnavailable returns at once if failures, which holds errors by deleteRoute, has one for request.
// Each further delete would hold its slot for a whole timeout, and delay those of working sets.
func (s *Service) deleteUnlessUnavailable(
	ctx context.Context, request *catalog.DeleteRequest, failures *sync.Map,
) (catalog.WriteResult, error) {
	slot, owner := s.GetOwner(request.Bucket, request.Key)
	route := deleteRoute{
		owner, s.view.GetMap().GetAssignment(slot).Epoch, request.Version.Sequence.Epoch, request.Version.IsLatest(), !request.Conditions.IsEmpty(),
	}
	if failure, hasFailed := failures.Load(route); hasFailed {
		return catalog.WriteResult{}, failure.(error)
	}
	result, err := s.DeleteVersion(ctx, request)
	if errors.Is(err, catalog.ErrUnavailable) {
		failures.Store(route, err)
	}
	return result, err
}

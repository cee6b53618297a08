package objects

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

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
	// slotTableTimeout is enough for a working owner. Each request waits this long once for one that is unavailable.
	slotTableTimeout = 2 * time.Second
	// No delete of a batch starts after batchTimeout. With the gateway's queues and the retries of the last deletes,
	// the response precedes a client's timeout of 60 s.
	batchTimeout = 25 * time.Second
)

var errBatchTimeout = fmt.Errorf("%w: the earlier entries have taken %v, and this one was not attempted", catalog.ErrOverloaded, batchTimeout)

// DeleteResult is the outcome of one request of DeleteVersions.
type DeleteResult struct {
	catalog.WriteResult
	Err error
}

// DeleteVersions runs requests concurrently. Those of one key run in order,
// unless all of them name a sequence, in which case they commute. Those that cannot start within batchTimeout get ErrOverloaded.
func (s *Service) DeleteVersions(ctx context.Context, requests []catalog.DeleteRequest) []DeleteResult {
	type objectName struct {
		bucket clustermap.BucketID
		key    string
	}
	orderedIndexes := map[objectName][]int{}
	for _, request := range requests {
		if request.Version.Sequence.IsZero() {
			orderedIndexes[objectName{request.Bucket, request.Key}] = nil
		}
	}
	results := make([]DeleteResult, len(requests))
	var group errgroup.Group
	group.SetLimit(deleteConcurrency)
	var failures deleteFailures
	deadline := time.Now().Add(batchTimeout)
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
				if results[index].Err = errBatchTimeout; time.Now().Before(deadline) {
					results[index].WriteResult, results[index].Err = s.deleteUnlessUnavailable(ctx, &requests[index], &failures)
				}
			}
			return nil
		})
	}
	for index, request := range requests {
		name := objectName{request.Bucket, request.Key}
		if indexes, isOrdered := orderedIndexes[name]; isOrdered {
			orderedIndexes[name] = append(indexes, index)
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
	sources                 string // empty if the owner has not answered
	slotEpoch, versionEpoch clustermap.Epoch
	isLatest, isConditional bool
}

// deleteFailures remembers which deletes of one batch have failed with ErrUnavailable.
type deleteFailures struct {
	errors     sync.Map // by deleteRoute
	slotTables sync.Map // of *slotTableFetch, for each owner of a failed delete
}

// slotTableFetch is a read of an owner's slot table. Only an owner knows the sources of its slots.
type slotTableFetch struct {
	done  chan struct{}
	table catalog.SlotTable // nil if the owner has not answered
}

func (f *slotTableFetch) formatSources(slot clustermap.Slot) string {
	if <-f.done; f.table == nil {
		return ""
	}
	return fmt.Sprint(f.table.GetState(slot).Sources)
}

// deleteUnlessUnavailable returns at once if failures has an error for the route of request.
// Each further delete would hold its slot for a whole timeout, and delay those of working sets.
func (s *Service) deleteUnlessUnavailable(
	ctx context.Context, request *catalog.DeleteRequest, failures *deleteFailures,
) (catalog.WriteResult, error) {
	slot, owner := s.GetOwner(request.Bucket, request.Key)
	route := deleteRoute{
		owner: owner, slotEpoch: s.view.GetMap().GetAssignment(slot).Epoch, versionEpoch: request.Version.Sequence.Epoch,
		isLatest: request.Version.IsLatest(), isConditional: !request.Conditions.IsEmpty(),
	}
	if fetch, hasOwnerFailed := failures.slotTables.Load(owner); hasOwnerFailed {
		route.sources = fetch.(*slotTableFetch).formatSources(slot)
		if failure, hasFailed := failures.errors.Load(route); hasFailed {
			return catalog.WriteResult{}, failure.(error)
		}
	}
	result, err := s.DeleteVersion(ctx, request)
	if errors.Is(err, catalog.ErrUnavailable) {
		route.sources = s.fetchSlotTableOnce(ctx, owner, failures).formatSources(slot)
		failures.errors.Store(route, err)
	}
	return result, err
}

func (s *Service) fetchSlotTableOnce(ctx context.Context, owner clustermap.SetID, failures *deleteFailures) *slotTableFetch {
	fetch := &slotTableFetch{done: make(chan struct{})}
	if earlier, isStarted := failures.slotTables.LoadOrStore(owner, fetch); isStarted {
		return earlier.(*slotTableFetch)
	}
	defer close(fetch.done)
	ctx, cancel := context.WithTimeout(ctx, slotTableTimeout)
	defer cancel()
	if table, err := s.GetOwnerSlots(ctx, owner); err == nil {
		fetch.table = table
	}
	return fetch
}

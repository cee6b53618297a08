package repair

import (
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/format"
)

// The periodic inventories may be hours old, so a command that gives up a drive first has the set compare all of its drives.
const (
	// comparisonWaitTimeout is how long one request waits. It is below leaderTimeout.
	comparisonWaitTimeout = 3 * time.Second
	// A comparison that takes slowComparisonDuration may outlast its request, so the next one accepts it for slowComparisonLifetime.
	slowComparisonDuration = comparisonWaitTimeout / 3
	slowComparisonLifetime = time.Minute
	// sizedPageCount is how many of the newest pages have the size of every file checked, which a cold hard disk does in seconds.
	sizedPageCount = 4
)

// Comparison is the result of CompareDrives.
type Comparison struct {
	// IsDone is false while the comparison continues. Otherwise Status reflects all damage that it has found.
	IsDone bool `json:"IsDone"`
	// UnconfirmedMembers holds the indexes of the members that did not answer, or lack pieces of the set's archive.
	UnconfirmedMembers []int `json:"UnconfirmedMembers"`
}

// comparisonRun is one comparison that a request has started.
type comparisonRun struct {
	startTime time.Time
	done      chan struct{}
	// These are set before done is closed.
	endTime           time.Time
	online, confirmed extent.MemberSet
	err               error
}

// isValidFor reports whether the finished run answers a request that began at requestTime.
func (r *comparisonRun) isValidFor(requestTime time.Time, online extent.MemberSet) bool {
	return !r.startTime.Before(requestTime) || r.err == nil && online&^r.online == 0 &&
		r.endTime.Sub(r.startTime) >= slowComparisonDuration && requestTime.Sub(r.endTime) < slowComparisonLifetime
}

// CompareDrives has the leader of set compare every drive with the extent table now. It needs format version 6.
func (s *Service) CompareDrives(ctx context.Context, set clustermap.SetID) (Comparison, error) {
	return sendToLeader[Comparison](ctx, s, set, methodCompareDrives, set)
}

func (s *Service) handleCompareDrives(ctx context.Context, _ clustermap.NodeID, set clustermap.SetID) (Comparison, error) {
	found, isLeader := s.workers.Load(set)
	if !isLeader {
		return Comparison{}, errNotLeader
	}
	return found.(*setWorker).awaitComparison(ctx)
}

func (w *setWorker) awaitComparison(ctx context.Context) (Comparison, error) {
	requestTime, timeout := time.Now(), time.After(comparisonWaitTimeout)
	for run := w.lastComparison.Load(); ; {
		if run != nil {
			select {
			case <-run.done:
			case <-timeout:
				return Comparison{}, nil
			case <-ctx.Done():
				return Comparison{}, ctx.Err()
			}
		}
		if run != nil && run.isValidFor(requestTime, w.getMembers(func(state memberState) bool { return state.isOnline })) {
			if run.err != nil {
				return Comparison{}, errNotLeader // Only a replica that is deposed or has stopped cannot read its table.
			}
			all := w.getMembers(func(memberState) bool { return true })
			return Comparison{IsDone: true, UnconfirmedMembers: (all &^ run.confirmed).ListMembers()}, nil
		}
		next := &comparisonRun{startTime: time.Now(), done: make(chan struct{})}
		if w.lastComparison.CompareAndSwap(run, next) {
			w.requestedComparisons <- next // It has room, because the previous run is done.
		}
		run = w.lastComparison.Load()
	}
}

func (w *setWorker) runComparisons(ctx context.Context) {
	for {
		select {
		case run := <-w.requestedComparisons:
			run.err = w.compareDrives(admission.WithClass(ctx, admission.ClassUrgentRepair), run)
			run.endTime = time.Now()
			close(run.done)
		case <-ctx.Done():
			return
		}
	}
}

func (w *setWorker) compareDrives(ctx context.Context, run *comparisonRun) error {
	w.refreshStatus(ctx)
	i, err := w.beginInventory(ctx)
	if err != nil {
		return err
	}
	for member, state := range i.states {
		if state.isOnline {
			run.online.Add(member)
		}
	}
	i.restarted = 0 // Their own inventory follows.
	for index, page := range i.listPages(func(format.Page) bool { return true }) {
		var sized extent.MemberSet
		if index < sizedPageCount {
			sized = i.answering
		}
		if _, err := i.checkPage(ctx, page, i.answering, sized); err != nil {
			return err
		}
	}
	if run.confirmed = i.answering; w.service.config.CheckArchive != nil {
		run.confirmed &^= w.service.config.CheckArchive(ctx, w.set.ID(), i.answering.CountMembers())
	}
	return ctx.Err()
}

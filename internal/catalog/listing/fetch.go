package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// listHandoffTimeout is as long as a key operation is retried.
	listHandoffTimeout = 10 * time.Second
	// maxRoundsPerAttempt allows one round to discover a source, one to read it, and one to read its owner again.
	maxRoundsPerAttempt = 3
	// A retry asks every set, so it waits twice as long as that of a key operation.
	minListRetryDelay = 2 * time.Millisecond
	maxListRetryDelay = 200 * time.Millisecond
)

var errOwnershipChanged = errors.New("slot ownership changed during the listing")

// listPages holds the unconsumed rows of every set during one listing request.
//
// The pages are valid if the owners' pages cover every slot exactly once, every source that an owner lists
// was read at that seal epoch, and the owner's page includes what that source had removed. A record
// that moves meanwhile is then in at least one page. The map only says whom to ask.
type listPages struct {
	lister          *Lister
	call            *listCall
	owners, sources map[clustermap.SetID]*setPage
	roundCount      int
}

// refill discards the rows before query.start and reads again from each set whose page may end too early.
func (p *listPages) refill(ctx context.Context, query Query) error {
	var deadline time.Time // starts at the first failure, so that a slow first attempt is retried too
	for backoff := (wait.Backoff{Min: minListRetryDelay, Max: maxListRetryDelay}); ; {
		viewChanged, clusterMap := p.lister.config.View.Changed(), p.lister.config.View.GetMap()
		err := p.readPages(ctx, clusterMap, query)
		// A set of a pool that was retired meanwhile may never answer.
		isMapReplaced := errors.Is(err, catalog.ErrUnavailable) && p.lister.config.View.GetMap() != clusterMap
		if !errors.Is(err, errOwnershipChanged) && !errors.Is(err, catalog.ErrStaleSettings) && !isMapReplaced {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(listHandoffTimeout)
		}
		p.owners = nil
		p.lister.config.View.RequestRefresh()
		if !isMapReplaced && time.Now().After(deadline) {
			return fmt.Errorf("%w: %w", catalog.ErrUnavailable, err)
		}
		if err := backoff.SleepUnless(ctx, viewChanged); err != nil {
			return err
		}
	}
}

// rememberedSources are the sources of the last listing. They affect only the cost of the next.
type rememberedSources struct {
	epoch clustermap.Epoch // of the gateway's map
	sets  []clustermap.SetID
}

// predictSources returns the sets that owners probably list. Within a map epoch, those only become fewer.
func (c *Lister) predictSources(clusterMap *clustermap.Map) (sets []clustermap.SetID) {
	if remembered := c.listedSources.Load(); remembered != nil {
		if remembered.epoch == clusterMap.Epoch {
			return remembered.sets
		}
		// A retired pool may be switched off, and a failed listing does not update the prediction.
		liveSets := clusterMap.ListLiveSets()
		sets = slices.DeleteFunc(slices.Clone(remembered.sets), func(set clustermap.SetID) bool { return !slices.Contains(liveSets, set) })
	}
	for _, pool := range clusterMap.Pools {
		if pool.State == clustermap.PoolDraining {
			sets = append(sets, clusterMap.ListPoolSets(pool.ID)...)
		}
	}
	return sets
}

func (p *listPages) readPages(ctx context.Context, clusterMap *clustermap.Map, query Query) error {
	var plan roundPlan
	cause := causeRefill
	if p.owners == nil {
		p.owners, p.sources = map[clustermap.SetID]*setPage{}, map[clustermap.SetID]*setPage{}
		plan, cause = p.lister.planFirstRound(clusterMap), causeFirst
	} else {
		plan = p.planRefill(&query)
	}
	for range maxRoundsPerAttempt {
		if err := p.readRound(ctx, plan, query, cause); err != nil {
			return err
		}
		if err := p.checkOwnership(); err != nil {
			return err
		}
		if plan, cause = p.planRepeatedReads(); len(plan) == 0 {
			p.lister.listedSources.Store(&rememberedSources{clusterMap.Epoch, p.listSources()})
			return nil
		}
	}
	return fmt.Errorf("%w: sets %v were not read consistently", errOwnershipChanged, slices.Sorted(maps.Keys(plan)))
}

func (c *Lister) planFirstRound(clusterMap *clustermap.Map) roundPlan {
	plan := roundPlan{}
	for _, assignment := range clusterMap.Assignments {
		plan.addRoles(roleOwner|roleSource, assignment.Owner)
	}
	plan.addRoles(roleSource, c.predictSources(clusterMap)...)
	return plan
}

// planRepeatedReads returns the sets whose pages are missing or do not match, and the cause.
func (p *listPages) planRepeatedReads() (plan roundPlan, cause string) {
	plan, cause = roundPlan{}, causeMovedRecords
	p.visitSources(func(owner clustermap.SetID, state *catalog.SlotState, source clustermap.Source) {
		switch page := p.sources[source.Set]; {
		case page == nil || !page.isSealedAt(state.Slots, source.SealEpoch):
			plan[source.Set] = setRequest{plan[source.Set].roles | roleSource, state.Slots.First, source.SealEpoch}
			plan.addRoles(roleOwner, owner)
			cause = causeUnreadSource
		case !p.owners[owner].includesRemovals(page, state):
			plan.addRoles(roleOwner, owner)
		}
	})
	return plan, cause
}

func (page *setPage) isSealedAt(slots clustermap.SlotRange, sealEpoch clustermap.Epoch) bool {
	return !slices.ContainsFunc(page.slots.GetStates(slots), func(read catalog.SlotState) bool {
		return read.Status != catalog.SlotSealed || read.Epoch != sealEpoch
	})
}

// includesRemovals reports whether an owner's page has every record of state's slots that is missing
// from the page of source because it has moved.
func (page *setPage) includesRemovals(source *setPage, state *catalog.SlotState) bool {
	reached := record.Sequence{Epoch: state.Epoch, Position: page.position}
	return source.round < page.round ||
		catalog.HasReachedReceipt(reached, source.receiptBounds.FindHighestSequence(state.Slots))
}

// planRefill discards the rows before query.start. It returns the sets whose pages end before the remaining
// rows give query.entryCount items. The number of rows in one page does not tell: a source may have none.
func (p *listPages) planRefill(query *Query) roundPlan {
	p.visitPages(func(_ clustermap.SetID, page *setPage) {
		for len(page.rows) > 0 && comparePositions(query.mode, &page.rows[0].listPosition, &query.start) <= 0 {
			page.rows = page.rows[1:]
		}
	})
	plan, rows := roundPlan{}, p.mergeRows(nil)
	for itemCount := 1; itemCount < query.entryCount && len(rows) > 0; itemCount++ {
		rows = rows[p.call.countGroupRows(rows, p.call.getCommonPrefix(rows[0].key)):]
	}
	p.visitPages(func(set clustermap.SetID, page *setPage) {
		if page.isTruncated && (len(rows) == 0 || comparePositions(query.mode, &page.end, &rows[0].listPosition) < 0) {
			plan.addRoles(page.roles, set)
		}
	})
	return plan
}

func (p *listPages) visitPages(visit func(clustermap.SetID, *setPage)) {
	for _, pages := range []map[clustermap.SetID]*setPage{p.owners, p.sources} {
		for set, page := range pages {
			visit(set, page)
		}
	}
}

// visitSources visits each source of each slot range in the owners' pages.
func (p *listPages) visitSources(visit func(owner clustermap.SetID, _ *catalog.SlotState, _ clustermap.Source)) {
	for owner, page := range p.owners {
		for index := range page.slots {
			if state := &page.slots[index]; state.Status == catalog.SlotOwned {
				for _, source := range state.Sources {
					visit(owner, state, source)
				}
			}
		}
	}
}

func (p *listPages) listSources() (sets []clustermap.SetID) {
	p.visitSources(func(_ clustermap.SetID, _ *catalog.SlotState, source clustermap.Source) {
		sets = append(sets, source.Set)
	})
	slices.Sort(sets)
	return slices.Compact(sets)
}

// checkOwnership requires that the owners' pages cover every slot exactly once.
func (p *listPages) checkOwnership() error {
	var owned []clustermap.SlotRange
	for _, page := range p.owners {
		for _, state := range page.slots {
			if state.Status == catalog.SlotOwned {
				owned = append(owned, state.Slots)
			}
		}
	}
	slices.SortFunc(owned, func(a, b clustermap.SlotRange) int { return cmp.Compare(a.First, b.First) })
	next := 0
	for _, slots := range owned {
		if int(slots.First) != next {
			return fmt.Errorf("%w: slot %d has no owner or two", errOwnershipChanged, min(next, int(slots.First)))
		}
		next += slots.Len()
	}
	if next != clustermap.SlotCount {
		return fmt.Errorf("%w: slot %d has no owner", errOwnershipChanged, next)
	}
	return nil
}

// findEnd returns the smallest end of a truncated page, or nil if the listing is complete.
func (p *listPages) findEnd() (end *listPosition) {
	p.visitPages(func(_ clustermap.SetID, page *setPage) {
		if page.isTruncated && (end == nil || comparePositions(p.call.Mode, &page.end, end) < 0) {
			end = &page.end
		}
	})
	return end
}

// mergeRows returns the sorted rows up to end, or all rows if end is nil.
func (p *listPages) mergeRows(end *listPosition) (rows []*listRow) {
	call, mode, rowCount := p.call, p.call.Mode, 0
	p.visitPages(func(_ clustermap.SetID, page *setPage) { rowCount += len(page.rows) })
	rows = make([]*listRow, 0, rowCount)
	appendRows := func(page *setPage, isRelevant func(*listRow) bool) {
		for index := range page.rows {
			if row := &page.rows[index]; (end == nil || comparePositions(mode, &row.listPosition, end) <= 0) &&
				isRelevant(row) {
				rows = append(rows, row)
			}
		}
	}
	var owned catalog.SlotTable
	for _, page := range p.owners {
		appendRows(page, func(*listRow) bool { return true })
		if len(p.sources) > 0 {
			owned = append(owned, page.slots...)
		}
	}
	owned = slices.DeleteFunc(owned, func(state catalog.SlotState) bool { return state.Status != catalog.SlotOwned })
	slices.SortFunc(owned, func(a, b catalog.SlotState) int { return cmp.Compare(a.Slots.First, b.Slots.First) })
	for set, page := range p.sources {
		// An owner that has dropped this source may have purged the tombstones of its rows.
		// A rolled-up row stays: it proves nothing, and stands for the source's other keys under its prefix.
		appendRows(page, func(row *listRow) bool {
			row.isSealed = true
			return call.getCommonPrefix(row.key) != "" ||
				slices.ContainsFunc(owned.GetState(row.slot).Sources, func(source clustermap.Source) bool {
					return source.Set == set
				})
		})
	}
	slices.SortFunc(rows, func(a, b *listRow) int { return comparePositions(mode, &a.listPosition, &b.listPosition) })
	return rows
}

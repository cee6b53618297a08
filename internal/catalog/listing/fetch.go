package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// listHandoffTimeout is as long as a key operation is retried.
	listHandoffTimeout = 10 * time.Second
	// rememberedSourceTimeout covers a failover. After it, the page discovers its sources again.
	rememberedSourceTimeout = time.Second
	// A retry asks every set, so it waits twice as long as that of a key operation.
	minListRetryDelay = 2 * time.Millisecond
	maxListRetryDelay = 200 * time.Millisecond
)

var errOwnershipChanged = errors.New("slot ownership changed during the listing")

// listPages holds the unconsumed rows of every set during one listing request.
//
// The pages are valid if the owners' pages cover every slot exactly once, and every
// source that an owner lists was read, at that seal epoch, before that owner. A record
// that moves meanwhile is then in at least one page. The map only says whom to ask.
type listPages struct {
	lister          *Lister
	owners, sources map[clustermap.SetID]*setPage
}

// refill discards the rows before query.start and reads again from each set that has few left.
func (p *listPages) refill(ctx context.Context, query Query) error {
	var deadline time.Time // starts at the first failure, so that a slow first attempt is retried too
	for backoff := (wait.Backoff{Min: minListRetryDelay, Max: maxListRetryDelay}); ; {
		clusterMap := p.lister.config.View.GetMap()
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
		if err := backoff.Sleep(ctx); err != nil {
			return err
		}
	}
}

// rememberedSources are the sources of the last listing. Reading them first saves the
// round that discovers them. They affect only the cost: validate checks the result.
type rememberedSources struct {
	run  clustermap.RunID
	sets []clustermap.SetID
}

func (p *listPages) readPages(ctx context.Context, clusterMap *clustermap.Map, query Query) error {
	owners, sources := trimPages(p.owners, &query, catalog.SlotOwned), trimPages(p.sources, &query, catalog.SlotSealed)
	if p.owners != nil {
		if err := p.readSourcesThenOwners(ctx, query, sources, owners); err != nil {
			return err
		}
	} else if err := p.readFirstPages(ctx, clusterMap, query); err != nil {
		return err
	}
	if unread := p.listUnreadSources(); len(unread) > 0 {
		if err := p.readSourcesThenOwners(ctx, query, unread, nil); err != nil {
			return err
		}
	}
	listed := p.listSources(func(*catalog.SlotState, clustermap.Source) bool { return true })
	maps.DeleteFunc(p.sources, func(set clustermap.SetID, _ *setPage) bool { return !slices.Contains(listed, set) })
	if clusterMap.Run != nil {
		p.lister.listedSources.Store(&rememberedSources{clusterMap.Run.ID, listed})
	}
	return p.validate()
}

func (p *listPages) readFirstPages(ctx context.Context, clusterMap *clustermap.Map, query Query) error {
	p.owners, p.sources = map[clustermap.SetID]*setPage{}, map[clustermap.SetID]*setPage{}
	for _, assignment := range clusterMap.Assignments {
		p.owners[assignment.Owner] = &setPage{}
	}
	if remembered := p.lister.listedSources.Load(); remembered != nil && clusterMap.Run != nil &&
		remembered.run == clusterMap.Run.ID {
		// A set that has been emptied since may be down, which must not fail the listing.
		sourceContext, cancel := context.WithTimeout(ctx, rememberedSourceTimeout)
		defer cancel()
		query.Status = catalog.SlotSealed
		query.hasReadSources = p.querySets(sourceContext, remembered.sets, query, p.sources) == nil &&
			len(p.sources) > 0
	}
	query.Status = catalog.SlotOwned
	return p.querySets(ctx, slices.Sorted(maps.Keys(p.owners)), query, p.owners)
}

// readSourcesThenOwners also reads each owner that lists one of sources, so that no
// owner's page is older than that of its source.
func (p *listPages) readSourcesThenOwners(ctx context.Context, query Query, sources, owners []clustermap.SetID) error {
	query.Status = catalog.SlotSealed
	if err := p.querySets(ctx, sources, query, p.sources); err != nil {
		return err
	}
	isRead := func(source clustermap.Source) bool { return slices.Contains(sources, source.Set) }
	for owner, page := range p.owners {
		if slices.ContainsFunc(page.slots, func(state catalog.SlotState) bool {
			return state.Status == catalog.SlotOwned && slices.ContainsFunc(state.Sources, isRead)
		}) {
			owners = append(owners, owner)
		}
	}
	slices.Sort(owners)
	query.Status, query.hasReadSources = catalog.SlotOwned, true
	return p.querySets(ctx, slices.Compact(owners), query, p.owners)
}

// trimPages discards the rows before query.start. It returns the sets whose truncated
// pages then hold no more than their share of the needed entries.
func trimPages(pages map[clustermap.SetID]*setPage, query *Query, status catalog.SlotStatus) (low []clustermap.SetID) {
	for set, page := range pages {
		for len(page.rows) > 0 && comparePositions(query.mode, &page.rows[0].listPosition, &query.start) <= 0 {
			page.rows = page.rows[1:]
		}
		if page.isTruncated && float64(len(page.rows)) <= page.slots.ComputeShare(status)*float64(query.entryCount) {
			low = append(low, set)
		}
	}
	slices.Sort(low)
	return low
}

// listSources returns the sets that match among the sources that the owners' pages list.
func (p *listPages) listSources(matches func(*catalog.SlotState, clustermap.Source) bool) (sources []clustermap.SetID) {
	for _, page := range p.owners {
		for _, state := range page.slots {
			for _, source := range state.Sources {
				if state.Status == catalog.SlotOwned && matches(&state, source) {
					sources = append(sources, source.Set)
				}
			}
		}
	}
	slices.Sort(sources)
	return slices.Compact(sources)
}

// listUnreadSources returns the sources that have no page at the seal epoch that their owner lists.
func (p *listPages) listUnreadSources() []clustermap.SetID {
	return p.listSources(func(state *catalog.SlotState, source clustermap.Source) bool {
		isOtherState := func(read catalog.SlotState) bool {
			return read.Status != catalog.SlotSealed || read.Epoch != source.SealEpoch
		}
		page := p.sources[source.Set]
		return page == nil || slices.ContainsFunc(page.slots.GetStates(state.Slots), isOtherState)
	})
}

func (p *listPages) querySets(
	ctx context.Context, sets []clustermap.SetID, query Query, pages map[clustermap.SetID]*setPage,
) error {
	payload, results := query.encode(), make([]*setPage, len(sets))
	op := catalog.OpList
	if query.Status == catalog.SlotSealed {
		op = catalog.OpListSealed
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for index, set := range sets {
		group.Go(func() error {
			reply, err := p.lister.config.QuerySet(groupCtx, set, op, payload)
			if err == nil {
				results[index], err = decodeSetPage(reply)
				rpc.ReleaseBuffer(reply)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index, set := range sets {
		pages[set] = results[index]
	}
	return nil
}

func (p *listPages) validate() error {
	if unread := p.listUnreadSources(); len(unread) > 0 {
		return fmt.Errorf("%w: set %d was not read at its seal epoch", errOwnershipChanged, unread[0])
	}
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

// collectRows returns the sorted rows up to the smallest end of a truncated page,
// and that end, which is nil if the listing is complete.
func (p *listPages) collectRows(call *listCall) (rows []*listRow, end *listPosition) {
	mode, rowCount := call.Mode, 0
	for _, pages := range []map[clustermap.SetID]*setPage{p.owners, p.sources} {
		for _, page := range pages {
			rowCount += len(page.rows)
			if page.isTruncated && (end == nil || comparePositions(mode, &page.end, end) < 0) {
				end = &page.end
			}
		}
	}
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
	return rows, end
}

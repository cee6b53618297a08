package listing

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// A round waits for the slowest of all sets, so with 125 sets its 99th percentile would be a set's 99.99th. An
// owner that is late is therefore asked again, at a follower that does not depend on the leader. "Late" is relative
// to the round's own median, which covers a slow gateway or an expensive query, and needs no history.
//
// Only the first round is hedged. A follower's page may lack imports, so it must not count as read after any
// source's page, and a round that repeats a read would make no progress with it.
const (
	// hedgeDelayFactor times the median leaves the slowest few percent of the sets.
	hedgeDelayFactor = 2
	// minHedgeDelay is about what a hedge takes on a fast network, with its dial.
	minHedgeDelay = 5 * time.Millisecond
)

// setRequest is the part of a Query that differs between the sets of a round.
type setRequest struct {
	roles slotRoles
	// A replica that has not applied sealEpoch for sealedSlot refuses the query.
	sealedSlot clustermap.Slot
	sealEpoch  clustermap.Epoch
}

// roundPlan is the sets that one round asks.
type roundPlan map[clustermap.SetID]setRequest

func (p roundPlan) addRoles(roles slotRoles, sets ...clustermap.SetID) {
	for _, set := range sets {
		request := p[set]
		request.roles |= roles
		p[set] = request
	}
}

// setReply is the outcome of one query.
type setReply struct {
	set     clustermap.SetID
	isHedge bool
	pages   []*setPage
	err     error
}

// readRound sends all queries of plan at once. It waits for the owners, and for the sources that they list:
// any other set may have been emptied and switched off.
func (p *listPages) readRound(ctx context.Context, plan roundPlan, query Query, cause string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer selectRoundQueue(cause).ObserveSince(time.Now())
	p.lister.rounds.WithLabelValues(cause).Inc()
	p.roundCount++
	ownerReplies, sourceReplies := make(chan setReply, 2*len(plan)), make(chan setReply, len(plan))
	owners, sources := map[clustermap.SetID]Query{}, []clustermap.SetID(nil)
	for _, set := range slices.Sorted(maps.Keys(plan)) {
		query.setRequest = plan[set]
		if query.roles == roleSource {
			sources = append(sources, set)
			go p.lister.querySet(ctx, set, catalog.OpListSealed, query, sourceReplies)
		} else {
			owners[set] = query
			go p.lister.querySet(ctx, set, catalog.OpList, query, ownerReplies)
		}
	}
	mayHedge := cause == causeFirst && len(owners) > 1
	if err := p.receiveOwnerPages(ctx, ownerReplies, owners, mayHedge); err != nil {
		return err
	}
	listed := p.listSources()
	isUnlisted := func(set clustermap.SetID) bool { return !slices.Contains(listed, set) }
	maps.DeleteFunc(p.sources, func(set clustermap.SetID, _ *setPage) bool { return isUnlisted(set) })
	return p.receiveSourcePages(sourceReplies, slices.DeleteFunc(sources, isUnlisted))
}

// receiveOwnerPages stores the first answer to each query of pending. Only a leader's error ends the round.
func (p *listPages) receiveOwnerPages(
	ctx context.Context, replies chan setReply, pending map[clustermap.SetID]Query, mayHedge bool,
) error {
	var hedge <-chan time.Time
	startTime, ownerCount := time.Now(), len(pending)
	for len(pending) > 0 {
		select {
		case <-hedge:
			for _, set := range slices.Sorted(maps.Keys(pending)) {
				p.lister.sentHedges.Inc()
				go p.lister.querySet(ctx, set, catalog.OpListWithMajority, pending[set], replies)
			}
		case reply := <-replies:
			if _, isPending := pending[reply.set]; !isPending || reply.isHedge && reply.err != nil {
				continue
			}
			if err := p.storePages(reply); err != nil {
				return err
			}
			if delete(pending, reply.set); mayHedge && len(pending) == ownerCount/2 {
				median := time.Since(startTime)
				hedge = time.After(max(minHedgeDelay, hedgeDelayFactor*median) - median)
			}
		}
	}
	return nil
}

// receiveSourcePages stores the pages of sets, and discards other replies.
func (p *listPages) receiveSourcePages(replies <-chan setReply, sets []clustermap.SetID) error {
	for pendingCount := len(sets); pendingCount > 0; {
		if reply := <-replies; slices.Contains(sets, reply.set) {
			if err := p.storePages(reply); err != nil {
				return err
			}
			pendingCount--
		}
	}
	return nil
}

func (p *listPages) storePages(reply setReply) error {
	if reply.err != nil {
		return reply.err
	}
	if reply.isHedge {
		p.lister.usedHedges.Inc()
	}
	for _, page := range reply.pages {
		page.round = p.roundCount
		if page.roles == roleOwner {
			p.owners[reply.set] = page
		} else {
			p.sources[reply.set] = page
		}
	}
	return nil
}

func (c *Lister) querySet(ctx context.Context, set clustermap.SetID, op catalog.Opcode, query Query, replies chan<- setReply) {
	var pages []*setPage
	startTime := time.Now()
	reply, err := c.config.QuerySet(ctx, set, op, query.encode())
	selectCallQueue(op).ObserveSince(startTime)
	if err == nil {
		pages, err = query.decodeReply(reply)
		rpc.ReleaseBuffer(reply)
	}
	replies <- setReply{set, op == catalog.OpListWithMajority, pages, err}
}

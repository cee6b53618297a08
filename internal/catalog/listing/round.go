package listing

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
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
	set   clustermap.SetID
	pages []*setPage
	err   error
}

// readRound sends all queries of plan at once. It waits for the owners, and for the sources that they list:
// any other set may have been emptied and switched off.
func (p *listPages) readRound(ctx context.Context, plan roundPlan, query Query, cause string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer selectRoundQueue(cause).ObserveSince(time.Now())
	p.lister.rounds.WithLabelValues(cause).Inc()
	p.roundCount++
	ownerReplies, sourceReplies := make(chan setReply, len(plan)), make(chan setReply, len(plan))
	var owners, sources []clustermap.SetID
	for _, set := range slices.Sorted(maps.Keys(plan)) {
		query.setRequest = plan[set]
		for _, query.roles = range plan[set].roles.splitIf(query.isFormat2) {
			if query.roles == roleSource {
				sources = append(sources, set)
				go p.lister.querySet(ctx, set, query, sourceReplies)
			} else {
				owners = append(owners, set)
				go p.lister.querySet(ctx, set, query, ownerReplies)
			}
		}
	}
	if err := p.receivePages(ownerReplies, owners); err != nil {
		return err
	}
	listed := p.listSources()
	isUnlisted := func(set clustermap.SetID) bool { return !slices.Contains(listed, set) }
	maps.DeleteFunc(p.sources, func(set clustermap.SetID, _ *setPage) bool { return isUnlisted(set) })
	return p.receivePages(sourceReplies, slices.DeleteFunc(sources, isUnlisted))
}

// receivePages stores the pages of sets, and discards other replies.
func (p *listPages) receivePages(replies <-chan setReply, sets []clustermap.SetID) error {
	for pendingCount := len(sets); pendingCount > 0; {
		reply := <-replies
		if !slices.Contains(sets, reply.set) {
			continue
		}
		if reply.err != nil {
			return reply.err
		}
		pendingCount--
		for _, page := range reply.pages {
			page.round = p.roundCount
			if page.roles == roleOwner {
				p.owners[reply.set] = page
			} else {
				p.sources[reply.set] = page
			}
		}
	}
	return nil
}

func (c *Lister) querySet(ctx context.Context, set clustermap.SetID, query Query, replies chan<- setReply) {
	var pages []*setPage
	startTime := time.Now()
	reply, err := c.config.QuerySet(ctx, set, query.getOpcode(), query.encode())
	selectCallQueue(&query).ObserveSince(startTime)
	if err == nil {
		pages, err = query.decodeReply(reply)
		rpc.ReleaseBuffer(reply)
	}
	replies <- setReply{set, pages, err}
}

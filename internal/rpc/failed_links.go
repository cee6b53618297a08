package rpc

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	// LinkCheckInterval separates the checks of a failed link, and is the timeout of their probes.
	LinkCheckInterval = time.Second
	// FindRelay tries the current relay, and relayCandidateCount each of the preferred nodes, the connected nodes and all members.
	relayCandidateCount = 2
)

// RelayQuery describes the search for a relay around one failed link.
type RelayQuery struct {
	Current    clustermap.NodeID // or zero
	Preferred  []clustermap.NodeID
	IsExcluded func(clustermap.NodeID) bool
	Probe      func(relay clustermap.NodeID) error
}

// FindRelay returns the first of a few random nodes for which query.Probe succeeds, or zero.
func (t *Transport) FindRelay(clusterMap *clustermap.Map, query RelayQuery) clustermap.NodeID {
	var members, connected, candidates []clustermap.NodeID
	if query.Current != 0 {
		candidates = append(candidates, query.Current)
	}
	for _, member := range clusterMap.ListMemberNodes() {
		members = append(members, member.ID)
		if !t.NeedsDial(member.ID) {
			connected = append(connected, member.ID)
		}
	}
	for _, nodes := range [][]clustermap.NodeID{slices.Clone(query.Preferred), connected, members} {
		nodes = slices.DeleteFunc(nodes, func(node clustermap.NodeID) bool {
			return query.IsExcluded(node) || node == t.GetNodeID() || slices.Contains(candidates, node)
		})
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		candidates = append(candidates, nodes[:min(len(nodes), relayCandidateCount)]...)
	}
	results, timeout := make(chan clustermap.NodeID, len(candidates)), time.After(LinkCheckInterval)
	for _, candidate := range candidates {
		go func() {
			if query.Probe(candidate) != nil {
				candidate = 0
			}
			results <- candidate
		}()
	}
	for range candidates {
		select {
		case relay := <-results:
			if relay != 0 {
				return relay
			}
		case <-timeout:
			return 0
		}
	}
	return 0
}

// IsForwarded reports whether CallAddressWithFallback now reaches address through a relay.
func (t *Transport) IsForwarded(address string) bool { return t.getFallbackRelay(address) != 0 }

func (t *Transport) getFallbackRelay(address string) clustermap.NodeID {
	value, _ := t.fallbackRelays.Load(address)
	relay, _ := value.(clustermap.NodeID)
	return relay
}

// isUnanswered reports whether a call has failed without a reply or a refusal of its peer.
func isUnanswered(err error) bool {
	_, isCoded := errors.AsType[*codedError](err)
	return !isCoded && (errors.Is(err, ErrNotSent) || errors.Is(err, ErrConnectionLost) || errors.Is(err, context.DeadlineExceeded))
}

func (t *Transport) startLinkCheck(address string) {
	if address == t.address || !t.isNodeAddress(address) {
		return
	}
	if _, isRunning := t.fallbackRelays.LoadOrStore(address, clustermap.NodeID(0)); !isRunning {
		t.runTask(func() { t.runLinkCheck(address) })
	}
}

// runLinkCheck maintains the relay of address, until that answers directly or through no relay.
func (t *Transport) runLinkCheck(address string) {
	defer t.fallbackRelays.Delete(address)
	for {
		relay := t.chooseFallbackRelay(address)
		t.fallbackRelays.Store(address, relay)
		if wait.Sleep(t.ctx, LinkCheckInterval) != nil || relay == 0 {
			return
		}
	}
}

// answersDirectly repeats a probe that fails at once, as it does for redialDelay after a node has started.
func (t *Transport) answersDirectly(address string) bool {
	ctx, cancel := context.WithTimeout(t.ctx, LinkCheckInterval)
	defer cancel()
	for {
		if _, err := t.CallAddress(ctx, address, ClassInteractive, methodProbe); !isUnanswered(err) {
			return true
		}
		if wait.Sleep(ctx, LinkCheckInterval/5) != nil {
			return false
		}
	}
}

func (t *Transport) chooseFallbackRelay(address string) clustermap.NodeID {
	if t.answersDirectly(address) || !t.isNodeAddress(address) {
		return 0
	}
	return t.findForwardingRelay(address)
}

// findForwardingRelay returns a node that reaches address, or zero. isNodeAddress(address) must be true.
func (t *Transport) findForwardingRelay(address string) clustermap.NodeID {
	clusterMap := t.identity.Load().getMap()
	query := RelayQuery{
		Current: t.getFallbackRelay(address),
		IsExcluded: func(relay clustermap.NodeID) bool {
			_, hasFailed := t.fallbackRelays.Load(clusterMap.GetNode(relay).Address)
			return hasFailed
		},
		Probe: func(relay clustermap.NodeID) error {
			_, err := t.fetchTimestamp(t.ctx, relay, address)
			return err
		},
	}
	if query.Current != 0 && query.Probe(query.Current) == nil {
		return query.Current
	}
	for _, voter := range clusterMap.ControlVoters {
		query.Preferred = append(query.Preferred, voter.Node)
	}
	return t.FindRelay(clusterMap, query)
}

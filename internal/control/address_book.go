package control

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// addressBook holds the addresses of nodes that have moved, until the map has them. Only the
// control group changes the map, and it cannot form if most of its voters have moved. So nodes
// that find no leader exchange their addresses through those of --join.
type addressBook struct {
	agentPart
	mutex   sync.Mutex
	entries map[clustermap.NodeID]addressEntry
	routes  atomic.Pointer[routedMap] // nil while there are no entries
}

type addressEntry struct {
	address      string
	announceTime time.Time
}

// addressClaim is an addressEntry on the wire. An age needs no agreement between clocks.
type addressClaim struct {
	Node    clustermap.NodeID `json:"Node"`
	Address string            `json:"Address"`
	Age     time.Duration     `json:"Age"`
}

// routedMap is a map with the addresses of the book.
type routedMap struct{ source, routed *clustermap.Map }

// mergeClaims keeps the most recent claim for each node, drops the expired ones, and returns the rest.
func (b *addressBook) mergeClaims(m *clustermap.Map, claims []addressClaim, now time.Time) (merged []addressClaim) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.entries == nil {
		b.entries = map[clustermap.NodeID]addressEntry{}
	}
	for _, claim := range claims {
		if announceTime := now.Add(-claim.Age); announceTime.After(b.entries[claim.Node].announceTime) {
			b.entries[claim.Node] = addressEntry{claim.Address, announceTime}
		}
	}
	maps.DeleteFunc(b.entries, func(id clustermap.NodeID, entry addressEntry) bool {
		node := m.GetNode(id)
		return node == nil || node.Address == entry.address ||
			now.Sub(entry.announceTime) > addressLifetimeRounds*getAddressExchangeInterval(m)
	})
	b.updateRoutes(m)
	for id, entry := range b.entries {
		merged = append(merged, addressClaim{id, entry.address, now.Sub(entry.announceTime)})
	}
	return merged
}

func (b *addressBook) updateRoutes(m *clustermap.Map) {
	if len(b.entries) == 0 {
		b.routes.Store(nil)
		return
	}
	routed := *m
	routed.Nodes = slices.Clone(m.Nodes)
	for id, entry := range b.entries {
		routed.GetNode(id).Address = entry.address
	}
	b.routes.Store(&routedMap{m, &routed})
}

// getRoutedMap returns m with the addresses of the book. It is cheap unless m has changed.
func (b *addressBook) getRoutedMap(m *clustermap.Map) *clustermap.Map {
	routes := b.routes.Load()
	if routes != nil && routes.source != m {
		b.mergeClaims(m, nil, time.Now())
		routes = b.routes.Load()
	}
	if routes == nil {
		return m
	}
	return routes.routed
}

// directory is the agent as the transport sees it.
type directory struct{ *Agent }

// GetMap implements rpc.Directory.
func (d directory) GetMap() *clustermap.Map { return d.addresses.getRoutedMap(d.Agent.GetMap()) }

// resolveAddress returns where node is now, as far as this node knows.
func (b *addressBook) resolveAddress(node *clustermap.Node) string {
	if routed := (directory{b.agent}).GetMap().GetNode(node.ID); routed != nil && b.routes.Load() != nil {
		return routed.Address
	}
	return node.Address
}

func (b *addressBook) mergeAddresses(claims []addressClaim) []addressClaim {
	m := b.agent.GetMap()
	if b.agent.addressChange.mayClaimAddress(m) {
		claims = append(claims, addressClaim{Node: b.agent.GetNodeID(), Address: b.config.Address})
	}
	return b.mergeClaims(m, claims, time.Now())
}

func (b *addressBook) handleExchangeAddresses(_ context.Context, claims []addressClaim) ([]addressClaim, error) {
	if !b.agent.hasJoined() {
		return nil, ErrNotJoined
	}
	return b.mergeAddresses(claims), nil
}

// listExchangeAddresses adds the leader to those of --join. A node that has moved may know none of the present voters.
func (b *addressBook) listExchangeAddresses(round int) []string {
	addresses := selectJoinAddresses(b.config.Join, round)
	if leader := b.agent.leaderAddress.Load(); leader != nil && !slices.Contains(addresses, *leader) {
		addresses = append(addresses, *leader)
	}
	return addresses
}

// runAddressLoop sends nothing while the leader answers and no node has moved.
func (b *addressBook) runAddressLoop() {
	if m := b.agent.GetMap(); !b.agent.refresher.isLocationCurrent(m) {
		// A claim that rests on an outdated map would divert the traffic of a process at a later address.
		ctx, cancel := context.WithTimeout(b.ctx, probeTimeout)
		err := b.agent.Sync(ctx)
		if cancel(); isIdentityError(err) { // After any other error, the claim may be needed to elect a leader.
			return
		}
	}
	for round := 0; ; round++ {
		interval := getAddressExchangeInterval(b.agent.GetMap())
		if claims := b.mergeAddresses(nil); len(claims) > 0 || b.agent.refresher.hasFailed.Load() {
			ctx, cancel := context.WithTimeout(b.ctx, interval)
			replies, _ := mapConcurrently(b.listExchangeAddresses(round),
				func(address string) ([]addressClaim, error) {
					return callNode[[]addressClaim](ctx, b.config.Transport, address, methodExchangeAddresses, claims)
				})
			cancel()
			b.mergeAddresses(slices.Concat(replies...))
		}
		if !waitForSignal(b.ctx, nil, interval) {
			return
		}
	}
}

package catalogclient

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/wait"
)

// If all gateways dial all leaders at once, the handshakes take seconds, and each slow one looks like a dead leader.
// So a node connects before its first request, and limits the searches that slow dials cause. See journal/cold-clusters.md.
const (
	// A node visits each leader once in connectionRound, so a leader of 1,000 nodes accepts 50 connections a second.
	// A change of the sets can put two rounds between visits, which is within the minute that KeepConnected allows.
	connectionRound = 20 * time.Second
	// The burst covers the leaders of a lost machine. The rate covers those of a lost rack within a dial's timeout.
	slowDialSearchBurst = 4
	slowDialSearchRate  = rate.Limit(2)
)

// KeepLeadersConnected keeps a connection to the preferred leader of each live set, until ctx ends.
func (c *Client) KeepLeadersConnected(ctx context.Context) {
	// Each node has its own phase and first set, so that the nodes reach a leader at different times.
	delay := rand.N(c.getVisitInterval())
	for index := rand.IntN(math.MaxInt32); wait.Sleep(ctx, delay) == nil; index, delay = index+1, c.getVisitInterval() {
		clusterMap := c.view.GetMap()
		if sets := clusterMap.ListLiveSets(); len(sets) > 0 {
			c.transport.KeepConnected(clusterMap.GetPreferredLeader(sets[index%len(sets)]).Node)
		}
	}
}

func (c *router) getVisitInterval() time.Duration {
	return connectionRound / time.Duration(max(1, len(c.view.GetMap().ListLiveSets())))
}

// listAskableVoters returns the voters that a search may ask, although leader has not answered it. While the dial
// to leader is slow, its silence is weak evidence, so only a few routes of a node may dial the others.
func (r *route) listAskableVoters(leader clustermap.NodeID, voters []clustermap.NodeID) []clustermap.NodeID {
	transport := r.client.transport
	if r.mayDialVoters.Load() || !transport.IsDialSlow(leader) || !slices.ContainsFunc(voters, transport.NeedsDial) {
		return voters
	}
	if r.client.slowDialSearches.Allow() {
		r.mayDialVoters.Store(true) // so that a set which stays down takes no further token
		return voters
	}
	return slices.DeleteFunc(slices.Clone(voters), transport.NeedsDial)
}

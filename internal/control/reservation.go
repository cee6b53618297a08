package control

import (
	"cmp"
	"context"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
)

// claim is what a command is going to make of a waiting server. The zero value claims nothing.
type claim struct {
	ClusterID string `json:"ClusterID"`
	// MinNodeID is the lowest ID that the server may get. An emptied node is offered its old ID
	// at the same time, and must not take it while `node replace` is about to evict that ID.
	MinNodeID clustermap.NodeID `json:"MinNodeID"`
}

// reservation keeps two racing commands from splitting servers between two clusters. adoptLock guards it.
type reservation struct {
	claim
	expiry time.Time
}

func (r *reservation) reserveFor(requested claim) bool {
	if r.ClusterID != requested.ClusterID && time.Now().Before(r.expiry) {
		return false
	}
	r.claim, r.expiry = requested, time.Now().Add(reservationLifetime)
	return true
}

func (r *reservation) allowsIdentity(id clustermap.NodeID) bool {
	return id >= r.MinNodeID || !time.Now().Before(r.expiry)
}

// reserveServers takes the first server before the others, so that one of two racing commands gets them all.
func (e *enrollment) reserveServers(ctx context.Context, servers []clustermap.NodeSpec, requested claim) error {
	addresses := make([]string, len(servers))
	for index, server := range servers {
		addresses[index] = server.Address
	}
	first := min(1, len(addresses))
	_, errs := e.describeServers(ctx, addresses[:first], requested)
	if cmp.Or(errs...) == nil {
		_, errs = e.describeServers(ctx, addresses[first:], requested)
	}
	return cmp.Or(errs...)
}

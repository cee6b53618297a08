package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
)

// readinessTimeout covers an election, so that one does not take the set's nodes out of a load balancer.
const readinessTimeout = 2 * time.Second

var errNotMember = errors.New("node was evicted or its pool is retired")

// serveReadiness ignores free space at ServingPath, because a full cluster still reads and deletes.
func (n *Node) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	blockedSet, err := n.checkSets(request.Context())
	if err == nil && request.URL.Path == RecoveredPath {
		err = n.checkRecovered(request.Context())
	}
	switch {
	case errors.Is(err, errNotMember), err != nil && !n.isStopping.Load() && n.agent.IsEvicted(request.Context()):
		http.Error(writer, errNotMember.Error(), http.StatusGone)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case request.URL.Path == ReadinessPath && n.agent.IsClusterFull():
		http.Error(writer, "the cluster is full and refuses new bodies; delete versions or add a pool", http.StatusServiceUnavailable)
	case request.URL.Path == ReadinessPath && blockedSet != 0:
		http.Error(writer, fmt.Sprintf("erasure set %d cannot stage new bodies; see `poolstore status`", blockedSet),
			http.StatusServiceUnavailable)
	default:
		_, _ = io.WriteString(writer, "ready\n")
	}
}

// CheckReadiness returns nil if this node can write to each set that it has a drive
// in: it reaches the set's leader, and a quorum confirms that leader. Other sets are
// not asked, so the cost is constant and one set's outage does not unready every node.
func (n *Node) CheckReadiness(ctx context.Context) error {
	_, err := n.checkSets(ctx)
	return err
}

// checkSets is CheckReadiness, and also returns one of those sets whose staging is blocked, or zero.
func (n *Node) checkSets(ctx context.Context) (blockedSet clustermap.SetID, err error) {
	services := n.services.Load()
	current, id := n.agent.GetMap(), n.agent.GetNodeID()
	switch {
	case n.isStopping.Load():
		return 0, errors.New("node is stopping")
	case services == nil:
		return 0, control.ErrNotJoined
	case !current.IsMember(id):
		return 0, errNotMember
	case n.agent.GetSettings().CheckRootKey() != nil:
		return 0, n.agent.GetSettings().CheckRootKey()
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	for _, member := range current.Drives {
		if member.Node != id {
			continue
		}
		if summary, err := services.Catalog.GetSummary(ctx, member.Set); err != nil {
			return 0, fmt.Errorf("erasure set %d has no reachable quorum", member.Set)
		} else if summary.IsStagingBlocked {
			blockedSet = member.Set
		}
	}
	return blockedSet, nil
}

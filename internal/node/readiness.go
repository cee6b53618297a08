package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/poolstore/poolstore/internal/control"
)

const readinessTimeout = 2 * time.Second

var errNotMember = errors.New("node was evicted or its pool is retired")

// serveReadiness ignores free space at ServingPath, because a full cluster still reads and deletes.
func (n *Node) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	switch err := n.CheckReadiness(request.Context()); {
	case errors.Is(err, errNotMember):
		http.Error(writer, err.Error(), http.StatusGone)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case request.URL.Path == ReadinessPath && n.agent.IsClusterFull():
		http.Error(writer, "the cluster is full and refuses new bodies; delete versions or add a pool", http.StatusServiceUnavailable)
	default:
		_, _ = io.WriteString(writer, "ready\n")
	}
}

// CheckReadiness returns nil if this node can write to each set that it has a drive
// in: it reaches the set's leader, and a quorum confirms that leader. Other sets are
// not asked, so the cost is constant and one set's outage does not unready every node.
func (n *Node) CheckReadiness(ctx context.Context) error {
	services := n.services.Load()
	current, id := n.agent.GetMap(), n.agent.GetNodeID()
	switch {
	case n.isStopping.Load():
		return errors.New("node is stopping")
	case services == nil:
		return control.ErrNotJoined
	case !current.IsMember(id):
		return errNotMember
	}
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	for _, member := range current.Drives {
		if member.Node != id {
			continue
		}
		if _, err := services.Catalog.GetSummary(ctx, member.Set); err != nil {
			return fmt.Errorf("erasure set %d has no reachable quorum", member.Set)
		}
	}
	return nil
}

package node

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/wait"
)

// minioProbePrefix starts the paths that `mc ready` and `mc ping` request. A signed request for one names an object.
const minioProbePrefix = "/minio/health/"

// clusterProbe answers for every set of the cluster. Its requests are anonymous, so they share their quorum reads.
type clusterProbe struct {
	node  *Node
	check wait.SharedCall[bool]
}

// ServeHTTP implements http.Handler.
func (p *clusterProbe) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if request.URL.Query().Get("maintenance") == "true" {
		http.Error(writer, "the maintenance check is not implemented; use `poolstore node check`", http.StatusNotImplemented)
		return
	}
	switch acceptsBodies, err := p.check.Do(request.Context(), p.checkAllSets); {
	case err != nil:
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case !acceptsBodies && request.URL.Path == minioProbePrefix+"cluster":
		http.Error(writer, "the cluster refuses new bodies; see `poolstore status`", http.StatusServiceUnavailable)
	default:
		_, _ = io.WriteString(writer, "ready\n")
	}
}

// checkAllSets fails unless this node reaches a quorum of every set.
func (p *clusterProbe) checkAllSets() (acceptsBodies bool, err error) {
	services := p.node.services.Load()
	if services == nil {
		return false, control.ErrNotJoined
	}
	current := p.node.agent.GetMap()
	if !current.IsMember(p.node.agent.GetNodeID()) {
		return false, errNotMember
	}
	ctx, cancel := context.WithTimeout(p.node.ctx, readinessTimeout)
	defer cancel()
	var reads errgroup.Group
	var isBlocked atomic.Bool
	for _, set := range current.ListLiveSets() {
		reads.Go(func() error {
			summary, err := services.Catalog.GetSummary(ctx, set)
			if err != nil {
				return fmt.Errorf("erasure set %d has no reachable quorum", set)
			}
			isBlocked.CompareAndSwap(false, summary.IsStagingBlocked)
			return nil
		})
	}
	err = reads.Wait()
	return !isBlocked.Load() && !p.node.agent.IsClusterFull(), err
}

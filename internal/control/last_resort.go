package control

import (
	"context"
	"fmt"
	"slices"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control/internal/phrase"
)

// A last-resort command gives up nodes with whatever only they hold, and must work without any quorum. A node
// that is cut off sees the same silence as the last survivor does. So such a command needs the cluster
// secret, which no partition can make stale, and evidence from other nodes that its targets are gone.

// ClusterSecretActor is the Actor of a command that was signed with the cluster secret. No access key can have this ID.
const ClusterSecretActor = "(cluster secret)"

// LastResortOptions are the arguments that all last-resort commands share.
type LastResortOptions struct {
	// IsPoweredOff is the operator's statement that the silent targets do not run. It replaces the answers of a majority.
	IsPoweredOff bool `json:"powered_off,omitempty"`
	// IsDryRun makes the command run its checks and change nothing.
	IsDryRun bool `json:"dry_run,omitempty"`
}

// Attendance says how many of the map's member nodes have answered a last-resort command.
type Attendance struct {
	AnsweringNodeCount int `json:"answering_node_count"`
	NodeCount          int `json:"node_count"`
}

// checkNodesGone returns an error if any node that answers reaches one of targets.
// Unless isPoweredOff is set, a majority of the members must answer.
func (a *Agent) checkNodesGone(ctx context.Context, targets []clustermap.NodeID, isPoweredOff bool) (Attendance, error) {
	m := a.GetMap()
	witnesses := m.ListGatewayNodes()
	reached, errs := mapConcurrently(witnesses, func(witness clustermap.Node) ([]clustermap.NodeID, error) {
		return a.listNodesReachedBy(ctx, witness.ID, targets)
	})
	attendance := Attendance{NodeCount: len(m.ListMemberNodes())}
	for index, witness := range witnesses {
		observer := witness.Name
		if errs[index] == nil && slices.Contains(targets, witness.ID) { // Its link may have come back since the probes.
			observer, reached[index] = a.config.Name, []clustermap.NodeID{witness.ID}
		}
		if len(reached[index]) > 0 {
			return Attendance{}, fmt.Errorf("%s still reaches %s; repair the network, or power those nodes off",
				observer, phrase.FormatList(getNodeNames(m, reached[index])))
		}
		if errs[index] == nil && m.IsMember(witness.ID) {
			attendance.AnsweringNodeCount++
		}
	}
	if attendance.AnsweringNodeCount <= attendance.NodeCount/2 && !isPoweredOff {
		return Attendance{}, fmt.Errorf("only %d of the cluster's %d nodes answer %s, so the others may be serving behind a partition. "+
			"Send the command to a node that reaches a majority or, only if you have made sure that the silent nodes are off, add --powered-off",
			attendance.AnsweringNodeCount, attendance.NodeCount, a.config.Name)
	}
	return attendance, ctx.Err()
}

// listNodesReachedBy returns the targets that answer a probe from witness, and an error unless witness itself answers afterwards.
func (a *Agent) listNodesReachedBy(
	ctx context.Context, witness clustermap.NodeID, targets []clustermap.NodeID,
) (reached []clustermap.NodeID, err error) {
	probeCtx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	_, errs := mapConcurrently(targets, func(target clustermap.NodeID) (struct{}, error) {
		select {
		case err := <-a.config.Transport.PingThroughRelay(witness, target):
			return struct{}{}, err
		case <-probeCtx.Done():
			return struct{}{}, probeCtx.Err()
		}
	})
	for index, target := range targets {
		if errs[index] == nil {
			reached = append(reached, target)
		}
	}
	return reached, a.pingNode(ctx, witness)
}

func (a *Agent) pingNode(ctx context.Context, node clustermap.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return a.config.Transport.Ping(ctx, node)
}

// getNodeNames omits the nodes that m lacks.
func getNodeNames(m *clustermap.Map, ids []clustermap.NodeID) (names []string) {
	for _, id := range ids {
		if node := m.GetNode(id); node != nil {
			names = append(names, node.Name)
		}
	}
	return names
}

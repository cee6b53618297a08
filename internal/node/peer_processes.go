package node

import (
	"context"
	"slices"
	"time"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/wait"
)

// A voter that had forgotten a peer's process in a restart would admit its clone without refusing
// the original. So each drive stores the processes of its set's voters, and of the control voters.
const (
	peerProcessesName = "peers.processes"
	// peerProcessesInterval is how soon a peer's restart is stored.
	peerProcessesInterval = time.Second
)

type peerProcesses struct {
	Current    []rpc.Process `json:"Current"`
	Superseded []rpc.Process `json:"Superseded"`
}

// loadPeerProcesses gives the stored processes to the transport, and returns them.
func (d *localDrive) loadPeerProcesses(opened *drive.Drive) (stored peerProcesses, err error) {
	if err = readPeerFile(opened, peerProcessesName, &stored); err == nil {
		d.node.transport.RefuseProcesses(stored.Superseded)
		d.node.transport.RestoreProcesses(stored.Current)
	}
	return stored, err
}

// updatePeerProcesses keeps the file, which has stored, current until ctx ends.
func (d *localDrive) updatePeerProcesses(ctx context.Context, opened *drive.Drive, set clustermap.SetID, stored peerProcesses) {
	for wait.Sleep(ctx, peerProcessesInterval) == nil {
		nodes, transport := d.node.listPeerVoters(set), d.node.transport
		known := peerProcesses{transport.ListCurrentProcesses(nodes), transport.ListSupersededProcesses(nodes)}
		isStored := slices.Equal(known.Current, stored.Current) && slices.Equal(known.Superseded, stored.Superseded)
		if !isStored && d.writePeerFile(opened, peerProcessesName, known) {
			stored = known
		}
	}
}

// listPeerVoters returns the other nodes that vote in set or in the control group, in order.
func (n *Node) listPeerVoters(set clustermap.SetID) []clustermap.NodeID {
	m := n.agent.GetMap()
	nodes := catalog.GetVoters(m, set)
	for _, voter := range m.ControlVoters {
		nodes = append(nodes, voter.Node)
	}
	slices.Sort(nodes)
	return slices.DeleteFunc(slices.Compact(nodes), func(node clustermap.NodeID) bool { return node == n.agent.GetNodeID() })
}

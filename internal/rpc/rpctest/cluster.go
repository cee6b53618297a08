package rpctest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/rpc"
)

// ClusterID is the cluster ID of a Cluster's transports.
const ClusterID = "test"

// Cluster is a Network with connected transports whose node IDs start at 1.
type Cluster struct {
	*Network
	// Transports holds the transport of node ID at index ID-1.
	Transports  []*rpc.Transport
	test        testing.TB
	nodes       *clustermap.Map
	Link        rpc.LinkConfig         // of each node that starts from now on
	StartWindow *admission.StartWindow // likewise
}

// GetAddress returns the address of a Cluster's node, which names it in faults.
func GetAddress(node clustermap.NodeID) string { return fmt.Sprintf("node-%d:9001", node) }

// NewCluster starts nodeCount transports, which are closed when the test ends.
func NewCluster(test testing.TB, nodeCount int) *Cluster {
	c := &Cluster{Network: NewNetwork(1), test: test, nodes: &clustermap.Map{ClusterID: ClusterID, Pools: []clustermap.Pool{{ID: 1}}}}
	for index := range nodeCount {
		id := clustermap.NodeID(index + 1)
		c.nodes.Nodes = append(c.nodes.Nodes,
			clustermap.Node{ID: id, Pool: 1, Name: fmt.Sprintf("node-%d", id), Address: GetAddress(id)})
	}
	for _, node := range c.nodes.Nodes {
		c.Transports = append(c.Transports, c.startTransport(node.ID))
	}
	return c
}

func (c *Cluster) startTransport(node clustermap.NodeID) *rpc.Transport {
	transport, err := rpc.NewTransport(rpc.Config{Network: c.NewHost(GetAddress(node)), Link: c.Link, StartWindow: c.StartWindow})
	require.NoError(c.test, err)
	c.test.Cleanup(func() { require.NoError(c.test, transport.Close()) })
	transport.SetIdentity(ClusterID, node, staticDirectory{c.nodes})
	return transport
}

// GetTransport returns the current transport of node.
func (c *Cluster) GetTransport(node clustermap.NodeID) *rpc.Transport { return c.Transports[node-1] }

// RestartNode disconnects the node's transport and returns a new one without handlers.
func (c *Cluster) RestartNode(node clustermap.NodeID) *rpc.Transport {
	c.Transports[node-1] = c.startTransport(node)
	return c.Transports[node-1]
}

// EvictNode marks node as evicted in the map of the transports that start afterwards.
func (c *Cluster) EvictNode(node clustermap.NodeID) {
	c.nodes = &clustermap.Map{ClusterID: ClusterID, Pools: c.nodes.Pools, Nodes: slices.Clone(c.nodes.Nodes)}
	c.nodes.Nodes[node-1].Evicted = true
}

// SetFormatVersion changes the active format version of all transports.
func (c *Cluster) SetFormatVersion(version clustermap.FormatVersion) {
	c.nodes = &clustermap.Map{ClusterID: ClusterID, Pools: c.nodes.Pools, Nodes: c.nodes.Nodes, FormatVersion: version}
	for _, transport := range c.Transports {
		transport.SetIdentity(ClusterID, transport.GetNodeID(), staticDirectory{c.nodes})
	}
}

// SetNodeJitter delays everything that node sends by up to jitter.
func (c *Cluster) SetNodeJitter(node clustermap.NodeID, jitter time.Duration) {
	for _, peer := range c.nodes.Nodes {
		c.SetLinkConditions(GetAddress(node), peer.Address, Conditions{Jitter: jitter})
	}
}

type staticDirectory struct{ nodes *clustermap.Map }

func (d staticDirectory) GetMap() *clustermap.Map { return d.nodes }
func (d staticDirectory) RequestRefresh()         {}

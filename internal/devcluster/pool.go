package devcluster

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"

	"github.com/poolstore/poolstore/internal/admin"
)

// PoolShape describes the hardware and the erasure code of a pool.
type PoolShape struct {
	NodeCount  int `json:"nodes"`
	DriveCount int `json:"drives"` // of each node
	SetSize    int `json:"set_size"`
	Parity     int `json:"parity"`
}

// DefaultShape is one 4+2 set on six nodes.
var DefaultShape = PoolShape{NodeCount: 6, DriveCount: 1, SetSize: 6, Parity: 2}

// IsSingleNode reports whether the pool is one node without redundancy, which only a cluster's first pool can be.
func (s PoolShape) IsSingleNode() bool { return s.NodeCount == 1 && s.SetSize == 1 && s.Parity == 0 }

// Validate rejects a shape from which no pool can be built, before any process starts.
func (s PoolShape) Validate() error {
	switch {
	case s.NodeCount < 1 || s.DriveCount < 1:
		return fmt.Errorf("--nodes %d and --drives %d must be at least 1", s.NodeCount, s.DriveCount)
	case s.IsSingleNode():
	case s.Parity < 1 || s.SetSize < 2*s.Parity+1:
		return fmt.Errorf("--parity %d must be at least 1 and less than half of --set-size %d", s.Parity, s.SetSize)
	case s.SetSize > s.NodeCount:
		return fmt.Errorf("--set-size %d exceeds --nodes %d: each drive of a set must be on a different node",
			s.SetSize, s.NodeCount)
	case s.NodeCount*s.DriveCount%s.SetSize != 0:
		return fmt.Errorf("--nodes %d times --drives %d must be a multiple of --set-size %d", s.NodeCount, s.DriveCount,
			s.SetSize)
	}
	return nil
}

// AddPool starts the nodes of a new pool, adds it to the cluster and returns its
// name. After a failure, the next call continues with the same pool.
func (c *Cluster) AddPool(ctx context.Context, shape PoolShape) (string, error) {
	if c.PendingPool == nil {
		if err := c.defineNodes(shape); err != nil {
			return "", err
		}
	}
	pool := c.Nodes[len(c.Nodes)-1].Pool
	nodes := c.GetPoolNodes(pool)
	if err := c.LaunchNodes(ctx, nodes); err != nil {
		return "", err
	}
	// A pool that an interrupted call has already added is refused, but ready.
	if err := c.joinPool(ctx, pool, nodes); err != nil && nodes[0].sendProbe(ctx, readinessPath) != nil {
		return "", fmt.Errorf("add %s: %w", pool, err)
	}
	c.PendingPool = nil
	if err := c.saveState(); err != nil {
		return "", err
	}
	return pool, waitForNodes(ctx, nodes, readinessPath)
}

func (c *Cluster) countPools() int {
	pools := map[string]bool{}
	for _, node := range c.Nodes {
		pools[node.Pool] = true
	}
	return len(pools)
}

func (c *Cluster) defineNodes(shape PoolShape) error {
	if err := shape.Validate(); err != nil {
		return err
	}
	firstPort, err := c.findPorts(2 * shape.NodeCount)
	if err != nil {
		return err
	}
	driveDirectories, err := c.findDriveDirectories(shape.NodeCount * shape.DriveCount)
	if err != nil {
		return err
	}
	catalogParent, err := c.findCatalogParent()
	if err != nil {
		return err
	}
	pool := fmt.Sprintf("pool-%d", c.countPools()+1)
	for index := range shape.NodeCount {
		node := &Node{
			Name: fmt.Sprintf("node-%d", len(c.Nodes)+1), Pool: pool,
			Endpoint: formatAddress(firstPort + 2*index), Address: formatAddress(firstPort + 2*index + 1),
			Drives: make([]string, shape.DriveCount), HasExternalDrives: len(driveDirectories) > 0,
		}
		driveDirectories = driveDirectories[copy(node.Drives, driveDirectories):]
		if catalogParent != "" {
			node.CatalogDirectory = filepath.Join(catalogParent, node.Name)
		}
		c.assignPaths(node)
		c.Nodes = append(c.Nodes, node)
	}
	c.PendingPool = &shape
	return nil
}

// findDriveDirectories returns the configured directories that no drive uses: none, or at least count.
func (c *Cluster) findDriveDirectories(count int) (unused []string, err error) {
	for _, directory := range c.config.DriveDirectories {
		path, err := filepath.Abs(directory)
		if err != nil {
			return nil, err
		}
		isUsed := slices.ContainsFunc(c.Nodes, func(node *Node) bool { return slices.Contains(node.Drives, path) })
		if !isUsed && !slices.Contains(unused, path) {
			unused = append(unused, path)
		}
	}
	if len(c.config.DriveDirectories) > 0 && len(unused) < count {
		return nil, fmt.Errorf("the pool has %d drives, but --drive-dirs has %d unused directories", count, len(unused))
	}
	return unused, nil
}

// findCatalogParent returns the parent of a new node's catalog directory, or "" if it gets none.
func (c *Cluster) findCatalogParent() (string, error) {
	if c.config.CatalogDirectory != "" {
		return filepath.Abs(c.config.CatalogDirectory)
	}
	if len(c.Nodes) == 0 || c.Nodes[len(c.Nodes)-1].CatalogDirectory == "" {
		return "", nil
	}
	return filepath.Dir(c.Nodes[len(c.Nodes)-1].CatalogDirectory), nil
}

func (c *Cluster) assignPaths(node *Node) {
	node.LogPath = c.joinPath(node.Name + ".log")
	if node.HasExternalDrives {
		return
	}
	for index := range node.Drives {
		node.Drives[index] = c.joinPath(node.Name, fmt.Sprintf("drive-%d", index+1))
	}
}

func formatAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// findPorts returns the first of count consecutive free ports. Random ones lie below
// the ephemeral range, so no outgoing connection takes the port of a stopped node.
func (c *Cluster) findPorts(count int) (first int, err error) {
	const randomPortStart, randomPortCount, attemptCount = 21000, 9000, 100
	if c.BasePort != 0 {
		first = c.BasePort + 2*len(c.Nodes)
		return first, c.checkPorts(first, count)
	}
	for range attemptCount {
		first = randomPortStart + rand.IntN(randomPortCount)
		err = c.reservePorts(first, count)
		if err != nil {
			continue
		}
		err = c.checkPorts(first, count)
		if err == nil {
			break
		}
	}
	return first, err
}

// reservePorts binds the UDP ports of the same numbers for the lifetime of c. That keeps
// other clusters from choosing a TCP port whose node has not started yet or is stopped.
func (c *Cluster) reservePorts(first, count int) error {
	for port := first; port < first+count; port++ {
		reservation, err := net.ListenPacket("udp", formatAddress(port))
		if err != nil {
			return err
		}
		c.portReservations = append(c.portReservations, reservation)
	}
	return nil
}

func (c *Cluster) checkPorts(first, count int) error {
	assigned := map[string]bool{}
	for _, node := range c.Nodes {
		assigned[node.Endpoint], assigned[node.Address] = true, true
	}
	for port := first; port < first+count; port++ {
		if assigned[formatAddress(port)] {
			return fmt.Errorf("port %d belongs to another node", port)
		}
		listener, err := net.Listen("tcp", formatAddress(port))
		if err == nil {
			err = listener.Close()
		}
		if err != nil {
			return fmt.Errorf("the pool needs ports %d to %d (see --base-port): %w", first, first+count-1, err)
		}
	}
	return nil
}

func (c *Cluster) joinPool(ctx context.Context, pool string, nodes []*Node) error {
	request := admin.PoolRequest{Name: pool, SetSize: c.PendingPool.SetSize, Parity: c.PendingPool.Parity}
	for _, node := range nodes {
		request.Nodes = append(request.Nodes, node.Name)
	}
	members := slices.DeleteFunc(slices.Clone(c.Nodes), func(node *Node) bool { return node.Pool == pool })
	urls := ListURLs(members)
	slices.Reverse(urls)
	client, err := c.newAdminClient(append(urls, nodes[0].GetURL()))
	if err != nil {
		return err
	}
	if len(members) == 0 {
		_, err = client.InitCluster(ctx, c.ClusterSecret, request)
		return err
	}
	_, err = client.AddPool(ctx, request)
	return err
}

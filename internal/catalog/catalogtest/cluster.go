// Package catalogtest runs erasure sets, with real catalogs and extents, on an
// in-memory network and in-memory drives. The test takes the place of the control group.
package catalogtest

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/admission"
	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogclient"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/settings/settingstest"
	"github.com/poolstore/poolstore/internal/wait/waittest"
)

// SetSize is the number of nodes of each set of NewCluster, whose erasure code is 2+1.
const SetSize = 3

// Node is one simulated process.
type Node struct {
	ID           clustermap.NodeID
	FS           *drivetest.FS
	Transport    *rpc.Transport
	Replicas     *replica.Host
	Client       *catalogclient.Client
	Server       *catalogserver.Server
	Set          *catalogserver.Set // nil on the gateway
	Extents      *extent.Client
	ExtentServer *drivestore.Server
	Packer       *extent.Packer
	ClockSkew    atomic.Int64 // nanoseconds added to the times that the node stamps

	StartWindow   *admission.StartWindow // nil on the gateway
	RunQueueDelay atomic.Int64           // the round trip of StartWindow, as a time.Duration
}

// Cluster has one pool per set, and a gateway node without a drive. Set 1 starts as
// the owner of every slot. Its methods must be called by the test's goroutine.
type Cluster struct {
	Network *rpctest.Cluster
	View    *View
	Gateway *Node
	Nodes   map[clustermap.NodeID]*Node // those that are running
	// Logger, if not nil, is that of the catalog servers which start afterwards.
	Logger *slog.Logger

	test    testing.TB
	setSize int
}

// NewCluster starts setCount sets, which are stopped when the test ends.
func NewCluster(test testing.TB, setCount int) *Cluster {
	return NewClusterWithParity(test, setCount, 1)
}

// NewClusterWithParity is NewCluster for sets of 2*parityShards+1 nodes, all of which vote.
func NewClusterWithParity(test testing.TB, setCount, parityShards int) *Cluster {
	return startCluster(test, setCount, 2*parityShards+1, clustermap.NewestFormatVersion)
}

// NewClusterAtFormat is NewCluster with the given format version active.
func NewClusterAtFormat(test testing.TB, setCount int, format clustermap.FormatVersion) *Cluster {
	return startCluster(test, setCount, SetSize, format)
}

func startCluster(test testing.TB, setCount, setSize int, format clustermap.FormatVersion) *Cluster {
	c := &Cluster{
		Network: rpctest.NewCluster(test, setCount*setSize+1), View: &View{}, Nodes: map[clustermap.NodeID]*Node{},
		test: test, setSize: setSize,
	}
	clusterMap := buildMap(setCount, setSize)
	clusterMap.FormatVersion = format
	c.View.Publish(clusterMap, &settings.Settings{})
	test.Cleanup(func() {
		for id := range c.Nodes {
			c.CrashNode(id)
		}
	})
	for _, node := range clusterMap.Nodes {
		c.Gateway = c.StartNode(node.ID, drivetest.NewFS())
	}
	require.NoError(test, c.Gateway.Client.Acquire(test.Context(), 1, 1,
		[]catalog.Handoff{{Slots: clusterMap.Assignments[0].Slots}}))
	return c
}

func buildMap(setCount, setSize int) *clustermap.Map {
	clusterMap := &clustermap.Map{ClusterID: rpctest.ClusterID, Epoch: 1, SlotHashKey: 1}
	clusterMap.Assignments = []clustermap.Assignment{{Slots: GetAllSlots(), Owner: 1, Epoch: 1}}
	addNode := func(pool clustermap.PoolID) clustermap.Member {
		id := clustermap.NodeID(len(clusterMap.Nodes) + 1)
		clusterMap.Nodes = append(clusterMap.Nodes, clustermap.Node{
			ID: id, Pool: pool, Address: rpctest.GetAddress(id),
		})
		clusterMap.Drives = append(clusterMap.Drives, clustermap.Drive{
			ID: clustermap.DriveID(id), Node: id, TotalBytes: 1 << 40,
		})
		return clustermap.Member{Node: id, Drive: clustermap.DriveID(id)}
	}
	for index := range setCount {
		set := clustermap.Set{ID: clustermap.SetID(index + 1), Pool: clustermap.PoolID(index + 1)}
		for range setSize {
			set.Members = append(set.Members, addNode(set.Pool))
		}
		clusterMap.Sets = append(clusterMap.Sets, set)
		clusterMap.Pools = append(clusterMap.Pools, clustermap.Pool{
			ID: set.Pool, State: clustermap.PoolActive, DataShards: setSize/2 + 1, ParityShards: setSize / 2,
		})
	}
	addNode(1)
	return clusterMap
}

// GetAllSlots returns the range of every slot.
func GetAllSlots() clustermap.SlotRange { return clustermap.SlotRange{Last: clustermap.SlotCount - 1} }

// StartNode starts a node that is not running, on fs.
func (c *Cluster) StartNode(id clustermap.NodeID, fs *drivetest.FS) *Node {
	node := &Node{ID: id, FS: fs, Transport: c.Network.RestartNode(id)}
	node.Client = catalogclient.NewClient(catalogclient.ClientConfig{Transport: node.Transport, View: c.View})
	node.Extents = extent.NewClient(extent.ClientConfig{Transport: node.Transport, View: c.View, Registry: node.Client})
	node.ExtentServer = drivestore.NewServer(drivestore.ServerConfig{Transport: node.Transport})
	node.Packer = extent.NewPacker(node.Extents)
	node.Replicas = replica.NewHost(replica.HostConfig{Transport: node.Transport})
	node.StartWindow = admission.NewStartWindow(func() { time.Sleep(time.Duration(node.RunQueueDelay.Load())) }, func() int { return 1 })
	node.Server = catalogserver.NewServer(catalogserver.ServerConfig{
		Now:       func() time.Time { return time.Now().Add(time.Duration(node.ClockSkew.Load())) },
		Transport: node.Transport,
		Host:      node.Replicas,
		View:      c.View,
		Client:    node.Client.PeerClient,
		Packer:    node.Packer,
		Bodies:    node.Extents,
		Drives:    node.Extents,
		Logger:    c.Logger,

		StartWindow: node.StartWindow,
	})
	c.Nodes[id] = node
	if set := c.View.GetMap().GetSet(clustermap.SetID(int(id-1)/c.setSize + 1)); set != nil {
		require.NoError(c.test, node.ExtentServer.AttachDrive(set.ID, fs))
		var err error
		node.Set, err = node.Server.OpenSet(catalogserver.SetConfig{
			ID: set.ID, Node: id, FS: fs, Directory: "catalog", MayBootstrap: true,
		})
		require.NoError(c.test, err)
	}
	return node
}

// CrashNode stops a node as a power loss does, and returns what its drive holds afterwards.
func (c *Cluster) CrashNode(id clustermap.NodeID) *drivetest.FS {
	node := c.Nodes[id]
	delete(c.Nodes, id)
	c.Network.Crash(rpctest.GetAddress(id))
	durable := node.FS.CrashClone(nil)
	require.NoError(c.test, node.Transport.Close())
	node.Packer.Close()
	node.Extents.Close()
	if err := node.Server.Close(); err != nil {
		c.test.Logf("close the catalog of node %d: %v", id, err)
	}
	node.ExtentServer.Close()
	return durable
}

// FillFilesystems leaves the nodes' filesystems no free byte, by a file named filler, and waits until their leaders know.
func (c *Cluster) FillFilesystems(nodes ...clustermap.NodeID) {
	time.Sleep(2 * time.Second) // for a measurement with the present records
	for _, id := range nodes {
		usage, err := c.Nodes[id].FS.GetUsage()
		require.NoError(c.test, err)
		filler, err := c.Nodes[id].FS.Open("filler", drive.Create)
		require.NoError(c.test, err)
		require.NoError(c.test, filler.Preallocate(0, usage.AvailableBytes))
	}
	time.Sleep(10 * time.Second)
}

// WaitForLeader returns the running node that leads a set.
func (c *Cluster) WaitForLeader(set clustermap.SetID) (leader *Node) {
	c.test.Helper()
	waittest.WaitUntil(c.test, time.Minute, 10*time.Millisecond, "the set has a leader", func() error {
		for _, leader = range c.Nodes {
			if leader.Set != nil && leader.Set.ID() == set && leader.Set.Group().IsLeader() {
				return nil
			}
		}
		return fmt.Errorf("no node leads set %d", set)
	})
	return leader
}

// SetService is background work that runs while a node leads a set.
type SetService interface {
	RunSet(context.Context, *catalogserver.Set)
}

// StartService runs service on set until stop is called or the test ends. stop waits for it.
func (c *Cluster) StartService(service SetService, set *catalogserver.Set) (stop func()) {
	ctx, cancel := context.WithCancel(c.test.Context())
	var running sync.WaitGroup
	running.Go(func() { service.RunSet(ctx, set) })
	stop = func() { cancel(); running.Wait() }
	c.test.Cleanup(stop)
	return stop
}

// UpdateSettings applies a new revision in every set.
func (c *Cluster) UpdateSettings(update func(*settings.Change)) {
	next := settingstest.Update(c.View.GetSettings(), c.View.GetMap().GetFormatVersion(), update)
	for _, set := range c.View.GetMap().Sets {
		require.NoError(c.test, c.Gateway.Client.ApplySettings(c.test.Context(), set.ID, next))
	}
	c.View.Publish(c.View.GetMap(), next)
}

// UpgradeFormat publishes a map with the newest format version.
func (c *Cluster) UpgradeFormat() {
	next := *c.View.GetMap()
	next.FormatVersion = clustermap.NewestFormatVersion
	c.View.Publish(&next, c.View.GetSettings())
}

// PutBucket creates or replaces a bucket's settings.
func (c *Cluster) PutBucket(bucket clustermap.Bucket) {
	c.UpdateSettings(func(change *settings.Change) { change.PutBucket(bucket) })
}

// HandOff gives slots to a set in a new epoch. It moves no records.
func (c *Cluster) HandOff(slots clustermap.SlotRange, owner clustermap.SetID) {
	previous := c.View.GetMap()
	next := *previous
	next.Epoch, next.Assignments = previous.Epoch+1, nil
	for slot := range clustermap.SlotCount {
		assignment := previous.GetAssignment(clustermap.Slot(slot))
		assignment.Slots = clustermap.SlotRange{First: clustermap.Slot(slot), Last: clustermap.Slot(slot)}
		if slots.Contains(clustermap.Slot(slot)) && assignment.Owner != owner {
			assignment.Owner, assignment.Epoch = owner, next.Epoch
		}
		if last := len(next.Assignments) - 1; last >= 0 && next.Assignments[last].Owner == assignment.Owner &&
			next.Assignments[last].Epoch == assignment.Epoch {
			next.Assignments[last].Slots.Last++
		} else {
			next.Assignments = append(next.Assignments, assignment)
		}
	}
	for sealer, lost := range previous.ListLostSlots(&next) {
		for _, assignment := range lost {
			handoffs, err := c.Gateway.Client.Seal(c.test.Context(), sealer, next.Epoch,
				[]clustermap.SlotRange{assignment.Slots})
			require.NoError(c.test, err)
			require.NoError(c.test, c.Gateway.Client.Acquire(c.test.Context(), owner, next.Epoch, handoffs))
		}
	}
	c.View.Publish(&next, c.View.GetSettings())
}

// SetRun starts a run in a new epoch or, if id is zero, ends the current one.
func (c *Cluster) SetRun(id clustermap.RunID) {
	next := *c.View.GetMap()
	next.Epoch, next.Run = next.Epoch+1, nil
	if id != 0 {
		next.Run = &clustermap.Run{ID: id, Kind: clustermap.RunRebalance, Epoch: next.Epoch, StartTime: time.Now()}
	}
	c.View.Publish(&next, c.View.GetSettings())
	for _, set := range next.Sets {
		require.NoError(c.test, c.Gateway.Client.ApplyEpoch(c.test.Context(), set.ID, catalog.EpochCommand{
			Epoch: next.Epoch, Run: id,
		}))
	}
}

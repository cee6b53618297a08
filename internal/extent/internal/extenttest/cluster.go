package extenttest

import (
	"errors"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/extent/format"
	"github.com/poolstore/poolstore/internal/extent/internal/members"
	"github.com/poolstore/poolstore/internal/extent/internal/packer"
	"github.com/poolstore/poolstore/internal/extent/internal/rebuild"
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// SetID is the ID of the only set.
const SetID clustermap.SetID = 1

// AllSlots is the range of every slot.
var AllSlots = clustermap.SlotRange{Last: clustermap.SlotCount - 1}

// GetNodeID returns the node of member. The writer and the reader follow the members.
func GetNodeID(member int) clustermap.NodeID { return clustermap.NodeID(member + 1) }

// GetAddress returns the address of GetNodeID(member).
func GetAddress(member int) string { return rpctest.GetAddress(GetNodeID(member)) }

// Cluster is one set on in-memory drives, and two more nodes: one that writes and one that reads and repairs.
type Cluster struct {
	*rpctest.Cluster
	Test           *testing.T
	View           *View
	Registry       *Registry
	Drives, Ssds   []*drivetest.FS // an SSD is nil if the member has none
	Servers        []*drivestore.Server
	Writer, Reader *Client
	Packer         *packer.Packer
	Maintainer     *rebuild.Maintainer
	Faults         fault.Registry
	DriveCount     int // of each node, as its Server is told

	mutex  sync.Mutex
	source *rand.ChaCha8
	Bodies []StoredBody
}

// SkipIfShort skips a test that copies hundreds of MiB.
func SkipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("copies hundreds of MiB, which takes minutes under the race detector")
	}
}

// RunCluster runs scenario in simulated time, on a set without SSDs.
func RunCluster(t *testing.T, dataShards, parityShards int, scenario func(*testing.T, *Cluster)) {
	RunTestCluster(t, dataShards, parityShards, false, scenario)
}

// RunStagedCluster gives each member and the writer an SSD.
func RunStagedCluster(t *testing.T, dataShards, parityShards int, scenario func(*testing.T, *Cluster)) {
	RunTestCluster(t, dataShards, parityShards, true, scenario)
}

// RunTestCluster is RunStagedCluster if isStaged is set, and otherwise RunCluster.
func RunTestCluster(
	t *testing.T,
	dataShards, parityShards int,
	isStaged bool,
	scenario func(*testing.T, *Cluster),
) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		memberCount := dataShards + parityShards
		c := &Cluster{
			Cluster: rpctest.NewCluster(t, memberCount+2), Test: t, View: NewView(dataShards, parityShards),
			Registry: NewRegistry(), source: rand.NewChaCha8([32]byte{}),
			Drives: make([]*drivetest.FS, memberCount), Ssds: make([]*drivetest.FS, memberCount),
			Servers: make([]*drivestore.Server, memberCount),
		}
		writerConfig := members.ClientConfig{
			Transport: c.GetTransport(GetNodeID(memberCount)),
			View:      c.View,
			Registry:  c.Registry,
		}
		for member := range memberCount {
			if isStaged {
				c.Ssds[member], writerConfig.SSD = drivetest.NewFS(), drivetest.NewFS()
			}
			c.RestartMember(member, drivetest.NewFS())
		}
		c.Writer = NewClient(writerConfig)
		c.Reader = NewClient(
			members.ClientConfig{Transport: c.GetTransport(GetNodeID(memberCount + 1)), View: c.View, Registry: c.Registry},
		)
		c.Packer = c.Writer.newPacker()
		defer func() {
			c.Packer.Close()
			c.Writer.Close()
			c.Reader.Close()
			for _, server := range c.Servers {
				server.Close()
			}
		}()
		var err error
		c.Maintainer, err = c.Reader.NewMaintainer(t.Context(), SetID)
		require.NoError(t, err)
		scenario(t, c)
	})
}

// RestartMember replaces a member's process with one that runs on disk.
func (c *Cluster) RestartMember(member int, disk *drivetest.FS) {
	transport := c.RestartNode(GetNodeID(member))
	if c.Servers[member] != nil {
		c.Servers[member].Close()
	}
	c.Drives[member], c.Servers[member] = disk, drivestore.NewServer(
		drivestore.ServerConfig{Transport: transport, Faults: &c.Faults, DriveCount: c.DriveCount},
	)
	c.attachDrive(member, disk, c.Ssds[member])
	// Readers ask the members' Packers. An idle one has nothing to close.
	NewClient(members.ClientConfig{Transport: transport, View: c.View, Registry: c.Registry}).newPacker()
}

// StagingName is the journal's directory on an SSD.
const StagingName = "staging"

func (c *Cluster) attachDrive(member int, disk, ssd *drivetest.FS) {
	config := drivestore.DriveConfig{Set: SetID, FS: disk}
	if ssd != nil {
		config.Staging = &drivestore.StagingDirectory{FS: ssd, Name: StagingName, Path: GetAddress(member)}
	}
	require.NoError(c.Test, c.Servers[member].Attach(config))
}

// GetWriterAddress returns the address of the node that writes.
func (c *Cluster) GetWriterAddress() string { return GetAddress(len(c.Drives)) }

// AwaitReconnection outlasts the transport's redial delay and the clients' opinion of a drive.
func AwaitReconnection() { time.Sleep(members.MinSlowPenalty + members.StaleProbeAge) }

// SumFileBytes returns the size of the files below directory on all drives.
func (c *Cluster) SumFileBytes(directory string) int64 {
	return SumFileBytes(c.Test, c.Drives, directory)
}

// SumFileBytes returns the size of the files below directory on disks.
func SumFileBytes(t *testing.T, disks []*drivetest.FS, directory string) (total int64) {
	synctest.Wait()
	for _, disk := range disks {
		for _, path := range disk.ListFiles(directory) {
			content, err := ReadTestFile(disk, path)
			require.NoError(t, err)
			total += int64(len(content))
		}
	}
	return total
}

// ReadTestFile returns the content of path.
func ReadTestFile(disk *drivetest.FS, path string) ([]byte, error) {
	file, err := disk.Open(path, 0)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	content := make([]byte, size)
	_, readErr := io.ReadFull(io.NewSectionReader(file, 0, size), content)
	return content, errors.Join(err, readErr, file.Close())
}

// AwaitStagedIdleClose sleeps until a Packer with an SSD has closed its idle extents.
func AwaitStagedIdleClose() {
	time.Sleep(packer.MaxStagedIdleTime + 3*packer.MaintenanceInterval)
}

// GetWriterSet returns the writer's state of the set.
func (c *Cluster) GetWriterSet() *members.Set {
	set, err := c.Writer.Sets.FindSet(SetID)
	require.NoError(c.Test, err)
	return set
}

// LeaderMember is the member whose node leads the set.
const LeaderMember = 0

// StartMemberPackers runs a Packer on every member until the test ends.
func (c *Cluster) StartMemberPackers() (packers []*packer.Packer) {
	for member := range c.Drives {
		packers = append(packers, c.StartMemberClient(member).newPacker())
		c.Test.Cleanup(packers[member].Close)
	}
	return packers
}

// StartMemberClient runs a client on a member's node until the test ends.
func (c *Cluster) StartMemberClient(member int) *Client {
	config := c.Writer.Sets.Config
	if config.Transport = c.GetTransport(GetNodeID(member)); c.Ssds[member] != nil {
		config.SSD = c.Ssds[member]
	}
	client := NewClient(config)
	c.Test.Cleanup(client.Close)
	return client
}

// RecordRequests returns the address of each request that operation causes between nodes, by method.
func (c *Cluster) RecordRequests(operation func()) map[rpc.Method][]string {
	addresses := map[rpc.Method][]string{}
	synctest.Wait()
	c.SetRequestObserver(func(address string, method rpc.Method, _ []byte) {
		if method != protocol.MethodProbe {
			addresses[method] = append(addresses[method], address)
		}
	})
	operation()
	c.SetRequestObserver(nil)
	return addresses
}

// CountShardReads counts the reads of shard files on all drives. Each takes latency.
func (c *Cluster) CountShardReads(getLatency func() time.Duration) *atomic.Int64 {
	var count atomic.Int64
	c.SetFaultHooks(func(operation drivetest.Operation, name string) error {
		if operation == drivetest.OperationRead && strings.HasPrefix(name, format.ShardsDirectory) {
			count.Add(1)
			time.Sleep(getLatency())
		}
		return nil
	})
	return &count
}

// GetZeroLatency is an argument of CountShardReads that delays no read.
func GetZeroLatency() time.Duration { return 0 }

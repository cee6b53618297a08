package extent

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
	"github.com/poolstore/poolstore/internal/extent/protocol"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// testSet is the ID of the only set.
const testSet clustermap.SetID = 1

// allSlots is the range of every slot.
var allSlots = clustermap.SlotRange{Last: clustermap.SlotCount - 1}

// getNodeID returns the node of member. The writer and the reader follow the members.
func getNodeID(member int) clustermap.NodeID { return clustermap.NodeID(member + 1) }

// getAddress returns the address of getNodeID(member).
func getAddress(member int) string { return rpctest.GetAddress(getNodeID(member)) }

// testCluster is one set on in-memory drives, and two more nodes: one that writes and one that reads and repairs.
type testCluster struct {
	*rpctest.Cluster
	test           *testing.T
	view           *testView
	registry       *testRegistry
	drives, ssds   []*drivetest.FS // an SSD is nil if the member has none
	servers        []*drivestore.Server
	writer, reader *testClient
	packer         *Packer
	maintainer     *Maintainer
	faults         fault.Registry
	driveCount     int // of each node, as its Server is told

	mutex  sync.Mutex
	source *rand.ChaCha8
	bodies []storedBody
}

// skipIfShort skips a test that copies hundreds of MiB.
func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("copies hundreds of MiB, which takes minutes under the race detector")
	}
}

// runCluster runs scenario in simulated time, on a set without SSDs.
func runCluster(t *testing.T, dataShards, parityShards int, scenario func(*testing.T, *testCluster)) {
	runTestCluster(t, dataShards, parityShards, false, scenario)
}

// runStagedCluster gives each member and the writer an SSD.
func runStagedCluster(t *testing.T, dataShards, parityShards int, scenario func(*testing.T, *testCluster)) {
	runTestCluster(t, dataShards, parityShards, true, scenario)
}

// runTestCluster is runStagedCluster if isStaged is set, and otherwise runCluster.
func runTestCluster(
	t *testing.T,
	dataShards, parityShards int,
	isStaged bool,
	scenario func(*testing.T, *testCluster),
) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		memberCount := dataShards + parityShards
		c := &testCluster{
			Cluster: rpctest.NewCluster(t, memberCount+2), test: t, view: newTestView(dataShards, parityShards),
			registry: newTestRegistry(), source: rand.NewChaCha8([32]byte{}),
			drives: make([]*drivetest.FS, memberCount), ssds: make([]*drivetest.FS, memberCount),
			servers: make([]*drivestore.Server, memberCount),
		}
		writerConfig := ClientConfig{
			Transport: c.GetTransport(getNodeID(memberCount)),
			View:      c.view,
			Registry:  c.registry,
		}
		for member := range memberCount {
			if isStaged {
				c.ssds[member], writerConfig.SSD = drivetest.NewFS(), drivetest.NewFS()
			}
			c.restartMember(member, drivetest.NewFS())
		}
		c.writer = newTestClient(writerConfig)
		c.reader = newTestClient(
			ClientConfig{Transport: c.GetTransport(getNodeID(memberCount + 1)), View: c.view, Registry: c.registry},
		)
		c.packer = c.writer.newPacker()
		defer func() {
			c.packer.Close()
			c.writer.Close()
			c.reader.Close()
			for _, server := range c.servers {
				server.Close()
			}
		}()
		var err error
		c.maintainer, err = c.reader.NewMaintainer(t.Context(), testSet)
		require.NoError(t, err)
		scenario(t, c)
	})
}

// restartMember replaces a member's process with one that runs on disk.
func (c *testCluster) restartMember(member int, disk *drivetest.FS) {
	transport := c.RestartNode(getNodeID(member))
	if c.servers[member] != nil {
		c.servers[member].Close()
	}
	c.drives[member], c.servers[member] = disk, drivestore.NewServer(
		drivestore.ServerConfig{Transport: transport, Faults: &c.faults, DriveCount: c.driveCount},
	)
	c.attachDrive(member, disk, c.ssds[member])
	// Readers ask the members' Packers. An idle one has nothing to close.
	newTestClient(ClientConfig{Transport: transport, View: c.view, Registry: c.registry}).newPacker()
}

// stagingName is the journal's directory on an SSD.
const stagingName = "staging"

func (c *testCluster) attachDrive(member int, disk, ssd *drivetest.FS) {
	config := drivestore.DriveConfig{Set: testSet, FS: disk}
	if ssd != nil {
		config.Staging = &drivestore.StagingDirectory{FS: ssd, Name: stagingName, Path: getAddress(member)}
	}
	require.NoError(c.test, c.servers[member].Attach(config))
}

// getWriterAddress returns the address of the node that writes.
func (c *testCluster) getWriterAddress() string { return getAddress(len(c.drives)) }

// awaitReconnection outlasts the transport's redial delay and the clients' opinion of a drive.
func awaitReconnection() { time.Sleep(minSlowPenalty + staleProbeAge) }

// sumFileBytes returns the size of the files below directory on all drives.
func (c *testCluster) sumFileBytes(directory string) int64 {
	return sumFileBytes(c.test, c.drives, directory)
}

// sumFileBytes returns the size of the files below directory on disks.
func sumFileBytes(t *testing.T, disks []*drivetest.FS, directory string) (total int64) {
	synctest.Wait()
	for _, disk := range disks {
		for _, path := range disk.ListFiles(directory) {
			content, err := readTestFile(disk, path)
			require.NoError(t, err)
			total += int64(len(content))
		}
	}
	return total
}

// readTestFile returns the content of path.
func readTestFile(disk *drivetest.FS, path string) ([]byte, error) {
	file, err := disk.Open(path, 0)
	if err != nil {
		return nil, err
	}
	size, err := file.Size()
	content := make([]byte, size)
	_, readErr := io.ReadFull(io.NewSectionReader(file, 0, size), content)
	return content, errors.Join(err, readErr, file.Close())
}

// awaitStagedIdleClose sleeps until a Packer with an SSD has closed its idle extents.
func awaitStagedIdleClose() {
	time.Sleep(maxStagedIdleTime + 3*maintenanceInterval)
}

// getWriterSet returns the writer's state of the set.
func (c *testCluster) getWriterSet() *setClient {
	set, err := c.writer.sets.findSet(testSet)
	require.NoError(c.test, err)
	return set
}

// leaderMember is the member whose node leads the set.
const leaderMember = 0

// startMemberPackers runs a Packer on every member until the test ends.
func (c *testCluster) startMemberPackers() (packers []*Packer) {
	for member := range c.drives {
		packers = append(packers, c.startMemberClient(member).newPacker())
		c.test.Cleanup(packers[member].Close)
	}
	return packers
}

// startMemberClient runs a client on a member's node until the test ends.
func (c *testCluster) startMemberClient(member int) *testClient {
	config := c.writer.sets.config
	if config.Transport = c.GetTransport(getNodeID(member)); c.ssds[member] != nil {
		config.SSD = c.ssds[member]
	}
	client := newTestClient(config)
	c.test.Cleanup(client.Close)
	return client
}

// recordRequests returns the address of each request that operation causes between nodes, by method.
func (c *testCluster) recordRequests(operation func()) map[rpc.Method][]string {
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

// countShardReads counts the reads of shard files on all drives. Each takes latency.
func (c *testCluster) countShardReads(getLatency func() time.Duration) *atomic.Int64 {
	var count atomic.Int64
	c.setFaultHooks(func(operation drivetest.Operation, name string) error {
		if operation == drivetest.OperationRead && strings.HasPrefix(name, format.ShardsDirectory) {
			count.Add(1)
			time.Sleep(getLatency())
		}
		return nil
	})
	return &count
}

// getZeroLatency is an argument of countShardReads that delays no read.
func getZeroLatency() time.Duration { return 0 }

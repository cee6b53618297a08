package extent

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/settings"
)

const testSet clustermap.SetID = 1

var allSlots = clustermap.SlotRange{Last: clustermap.SlotCount - 1}

// testView is a cluster map with one set, whose member i is on node i+1.
type testView struct {
	mutex   sync.Mutex
	current *clustermap.Map
	changed chan struct{}
}

func newTestView(dataShards, parityShards int) *testView {
	clusterMap := &clustermap.Map{
		Pools:       []clustermap.Pool{{ID: 1, DataShards: dataShards, ParityShards: parityShards}},
		Sets:        []clustermap.Set{{ID: testSet, Pool: 1}},
		Assignments: []clustermap.Assignment{{Slots: allSlots, Owner: testSet}},
	}
	for member := range dataShards + parityShards {
		clusterMap.Nodes = append(clusterMap.Nodes, clustermap.Node{ID: getNodeID(member)})
		clusterMap.Sets[0].Members = append(clusterMap.Sets[0].Members, clustermap.Member{Node: getNodeID(member)})
	}
	return &testView{current: clusterMap, changed: make(chan struct{})}
}

func getNodeID(member int) clustermap.NodeID { return clustermap.NodeID(member + 1) }

func getAddress(member int) string { return rpctest.GetAddress(getNodeID(member)) }

func (v *testView) GetMap() *clustermap.Map {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.current
}

func (v *testView) Changed() <-chan struct{} {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.changed
}

func (v *testView) GetSettings() *settings.Settings { return nil }

func (v *testView) RequestRefresh() {}

func (v *testView) setAssignments(assignments ...clustermap.Assignment) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.current = &clustermap.Map{
		Nodes:       v.current.Nodes,
		Pools:       v.current.Pools,
		Sets:        v.current.Sets,
		Assignments: assignments,
	}
	close(v.changed)
	v.changed = make(chan struct{})
}

// testRegistry is an extent table with the catalog's rules, without leases.
type testRegistry struct {
	mutex   sync.Mutex
	lastID  record.ExtentID
	extents map[record.ExtentID]Descriptor
}

func newTestRegistry() *testRegistry { return &testRegistry{extents: map[record.ExtentID]Descriptor{}} }

func (r *testRegistry) OpenExtent(_ context.Context, _ clustermap.SetID, layout Layout) (record.ExtentID, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastID++
	r.extents[r.lastID] = Descriptor{ID: r.lastID, Layout: layout}
	return r.lastID, nil
}

func (r *testRegistry) RenewExtents(
	_ context.Context,
	_ clustermap.SetID,
	ids []record.ExtentID,
) ([]record.ExtentID, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.DeleteFunc(
		ids,
		func(id record.ExtentID) bool { return r.extents[id].ID != 0 && !r.extents[id].Closed },
	), nil
}

func (r *testRegistry) CloseExtent(
	ctx context.Context,
	set clustermap.SetID,
	id record.ExtentID,
	length int64,
) (Descriptor, error) {
	return r.FinishExtent(ctx, set, id, length, 0)
}

func (r *testRegistry) FinishExtent(
	_ context.Context,
	_ clustermap.SetID,
	id record.ExtentID,
	length, listBytes int64,
) (Descriptor, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if descriptor, exists := r.extents[id]; exists && !descriptor.Closed {
		descriptor.Closed, descriptor.Length, descriptor.ListBytes = true, max(descriptor.Length, length), listBytes
		r.extents[id] = descriptor
	}
	return r.extents[id], nil
}

func (r *testRegistry) GetExtent(_ context.Context, _ clustermap.SetID, id record.ExtentID) (Descriptor, bool, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	descriptor, exists := r.extents[id]
	return descriptor, exists, nil
}

func (r *testRegistry) PeekExtent(
	ctx context.Context, set clustermap.SetID, id record.ExtentID,
) (Descriptor, bool, error) {
	return r.GetExtent(ctx, set, id)
}

// commitLocation reports whether a record may reference location, and notes the reference.
func (r *testRegistry) commitLocation(location record.Location) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, span := range location {
		descriptor := r.extents[span.Extent]
		if descriptor.Closed && span.End() > descriptor.Length {
			return false
		}
		descriptor.Length = max(descriptor.Length, span.End())
		r.extents[span.Extent] = descriptor
	}
	return true
}

func (r *testRegistry) listExtents() []Descriptor {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.SortedFunc(maps.Values(r.extents), func(a, b Descriptor) int { return int(a.ID) - int(b.ID) })
}

func (r *testRegistry) dropExtent(id record.ExtentID) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.extents, id)
}

type storedBody struct {
	data     []byte
	location record.Location
}

// testCluster is one set on in-memory drives, and two more nodes: one that writes and one that reads and repairs.
type testCluster struct {
	*rpctest.Cluster
	test           *testing.T
	view           *testView
	registry       *testRegistry
	drives, ssds   []*drivetest.FS // an SSD is nil if the member has none
	servers        []*drivestore.Server
	writer, reader *Client
	packer         *Packer
	maintainer     *Maintainer
	faults         fault.Registry
	driveCount     int // of each node, as its Server is told

	mutex  sync.Mutex
	source *rand.ChaCha8
	bodies []storedBody
}

func skipIfShort(t *testing.T) {
	if testing.Short() {
		t.Skip("copies hundreds of MiB, which takes minutes under the race detector")
	}
}

func runCluster(t *testing.T, dataShards, parityShards int, scenario func(*testing.T, *testCluster)) {
	runTestCluster(t, dataShards, parityShards, false, scenario)
}

// runStagedCluster gives each member and the writer an SSD.
func runStagedCluster(t *testing.T, dataShards, parityShards int, scenario func(*testing.T, *testCluster)) {
	runTestCluster(t, dataShards, parityShards, true, scenario)
}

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
		c.writer = NewClient(writerConfig)
		c.reader = NewClient(
			ClientConfig{Transport: c.GetTransport(getNodeID(memberCount + 1)), View: c.view, Registry: c.registry},
		)
		c.packer = NewPacker(c.writer)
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
	NewPacker(NewClient(ClientConfig{Transport: transport, View: c.view, Registry: c.registry}))
}

const stagingName = "staging"

func (c *testCluster) attachDrive(member int, disk, ssd *drivetest.FS) {
	config := drivestore.DriveConfig{Set: testSet, FS: disk}
	if ssd != nil {
		config.Staging = &drivestore.StagingDirectory{FS: ssd, Name: stagingName, Path: getAddress(member)}
	}
	require.NoError(c.test, c.servers[member].Attach(config))
}

// restartEmpty restarts a member with an empty drive, and an empty SSD if it has one.
func (c *testCluster) restartEmpty(member int) {
	if c.ssds[member] != nil {
		c.ssds[member] = drivetest.NewFS()
	}
	c.restartMember(member, drivetest.NewFS())
}

// cutPower restarts a member. random decides which unsynced writes survive; with nil, none does.
func (c *testCluster) cutPower(member int, random *rand.Rand) {
	c.Crash(getAddress(member))
	if c.ssds[member] != nil {
		c.ssds[member] = c.ssds[member].CrashClone(random)
	}
	c.restartMember(member, c.drives[member].CrashClone(random))
}

func (c *testCluster) getWriterAddress() string { return getAddress(len(c.drives)) }

func (c *testCluster) generateData(size int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	data := make([]byte, size)
	_, _ = c.source.Read(data) // ChaCha8.Read never fails.
	return data
}

func (c *testCluster) commitBody(data []byte, location record.Location) {
	if !c.registry.commitLocation(location) {
		c.packer.Abandon(testSet, location)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bodies = append(c.bodies, storedBody{data, location})
}

func (c *testCluster) packBody(slot clustermap.Slot, size int) error {
	data := c.generateData(size)
	borrowed := slices.Clone(data)
	location, err := c.packer.Append(c.test.Context(), testSet, Body{Slot: slot, Data: borrowed})
	if clear(borrowed); err == nil {
		c.commitBody(data, location)
	}
	return err
}

// packBodies appends count bodies from 16 goroutines, spread over groupCount slot groups.
func (c *testCluster) packBodies(count, size, groupCount int) {
	errs := make([]error, count)
	runConcurrently(count, 16, func(index int) {
		errs[index] = c.packBody(clustermap.Slot(index%groupCount*maxSlotGroupWidth), size)
	})
	require.NoError(c.test, getFirstError(errs))
}

// streamBody writes a body through a Writer, and calls atMidpoint, if set, after half of it.
func (c *testCluster) streamBody(size int, atMidpoint func()) (record.Location, error) {
	data := c.generateData(size)
	writer := c.writer.NewWriter(c.test.Context(), testSet, clustermap.SlotRange{}, int64(size))
	defer writer.Close()
	if err := writer.ClaimSpace(); err != nil {
		return nil, err
	}
	if _, err := writer.Write(data[:size/2]); err != nil {
		return nil, err
	}
	if atMidpoint != nil {
		atMidpoint()
	}
	if _, err := writer.Write(data[size/2:]); err != nil {
		return nil, err
	}
	location, err := writer.Finish()
	if err != nil {
		return nil, err
	}
	c.commitBody(data, location)
	return location, writer.Verify()
}

// requireBodies reads every committed body, by range and as one stream.
func (c *testCluster) requireBodies(client *Client) {
	c.test.Helper()
	var expected []byte
	var location record.Location
	for _, body := range c.bodies {
		expected, location = append(expected, body.data...), append(location, body.location...)
	}
	actual, err := client.ReadBody(c.test.Context(), testSet, location)
	require.NoError(c.test, err)
	require.True(c.test, bytes.Equal(expected, actual), "ReadBody returned other bytes than were written")

	reader := client.NewReader(c.test.Context(), testSet, location)
	clear(actual)
	_, err = io.ReadFull(reader, actual)
	require.NoError(c.test, err)
	_, err = reader.Read(make([]byte, 1))
	require.Equal(c.test, io.EOF, err)
	require.NoError(c.test, reader.Close())
	require.True(c.test, bytes.Equal(expected, actual), "Reader returned other bytes than were written")
}

// requireBodiesWithout checks the bodies while the given members have empty drives.
func (c *testCluster) requireBodiesWithout(members ...int) {
	c.test.Helper()
	for _, member := range members {
		require.NoError(c.test, c.servers[member].AttachDrive(testSet, drivetest.NewFS()))
	}
	c.requireBodies(c.reader)
	for _, member := range members {
		c.attachDrive(member, c.drives[member], c.ssds[member])
	}
}

// requireFullProtection cuts all power, and then checks the bodies without each pair of drives.
func (c *testCluster) requireFullProtection() {
	c.test.Helper()
	for member := range c.drives {
		c.cutPower(member, nil)
	}
	awaitReconnection()
	if testing.Short() {
		c.requireBodiesWithout(0, 2)
		return
	}
	for first := range c.drives {
		for second := range first {
			c.requireBodiesWithout(first, second)
		}
	}
}

// awaitReconnection outlasts the transport's redial delay and the clients' opinion of a drive.
func awaitReconnection() { time.Sleep(minSlowPenalty + staleProbeAge) }

func skipPause(context.Context) error { return nil }

func skipRepairPause(context.Context, int64) error { return nil }

// repairExtents closes every extent, as lease expiry does, repairs it, and returns the bytes written.
func (c *testCluster) repairExtents(scope RepairScope) (writtenBytes int64, failure error) {
	for _, listed := range c.registry.listExtents() {
		descriptor, err := c.registry.CloseExtent(c.test.Context(), testSet, listed.ID, CloseAtReferencedLength)
		require.NoError(c.test, err)
		result, err := c.maintainer.RepairExtent(c.test.Context(), descriptor, scope, skipRepairPause)
		if writtenBytes += result.WrittenBytes; err != nil {
			failure = err
		}
	}
	return writtenBytes, failure
}

func (c *testCluster) requireRepair(scope RepairScope) int64 {
	c.test.Helper()
	writtenBytes, err := c.repairExtents(scope)
	require.NoError(c.test, err)
	return writtenBytes
}

// sumFileBytes returns the size of the files below directory on all drives.
func (c *testCluster) sumFileBytes(directory string) int64 {
	return sumFileBytes(c.test, c.drives, directory)
}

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

package simulation

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
)

// setImage is what a set references, and what its drives have synced, at one instant.
// It is also the view and the registry of the extent clients that read it.
type setImage struct {
	clustermap.View
	extent.Registry

	clusterMap  *clustermap.Map
	set         *clustermap.Set
	descriptors []extent.Descriptor
	ranges      []record.Range
	members     []storage
	// lostMembers is a bit mask of the members that count as lost already.
	lostMembers uint
}

func (i *setImage) GetMap() *clustermap.Map { return i.clusterMap }
func (i *setImage) RequestRefresh()         {}

func (i *setImage) GetExtent(
	_ context.Context, _ clustermap.SetID, id record.ExtentID,
) (extent.Descriptor, bool, error) {
	index := slices.IndexFunc(i.descriptors, func(descriptor extent.Descriptor) bool { return descriptor.ID == id })
	if index < 0 {
		return extent.Descriptor{}, false, nil
	}
	return i.descriptors[index], true, nil
}

func (i *setImage) PeekExtent(
	ctx context.Context, set clustermap.SetID, id record.ExtentID,
) (extent.Descriptor, bool, error) {
	return i.GetExtent(ctx, set, id)
}

// waitUntilRedundant waits until the cluster reports full health, and fails the test if that report is false.
func (o *operator) waitUntilRedundant() {
	o.test.Helper()
	o.waitUntil("the cluster reports full health", func() error {
		status, err := o.getAgent().GetStatus(o.ctx)
		if err != nil {
			return err
		}
		// A damaged copy fails a run, which leaves every version where it was, until an operator starts another.
		isFault := func(problem control.Problem) bool {
			return problem.Severity != control.SeverityAdvice && problem.Kind != control.ProblemRunFailed
		}
		if slices.ContainsFunc(status.ProblemDetails, isFault) {
			o.replaceEmptiedNodes()
			return fmt.Errorf("%s: %v", status.Health, status.Problems)
		}
		return nil
	})
	o.checkRedundancy()
}

// checkRedundancy requires that every referenced byte would survive a power loss that destroys any
// m drives of its set. It reads copies of the disks, so the cluster learns of no damage from it.
func (c *cluster) checkRedundancy() {
	c.test.Helper()
	c.logf("checking redundancy")
	synctest.Wait()
	var images []*setImage
	for _, id := range c.getMap().ListLiveSets() {
		images = append(images, c.captureSet(c.getMap(), id))
	}
	for _, image := range images {
		require.NoError(c.test, image.checkEveryLoss(),
			"set %d lacks redundancy although the cluster has reported full health", image.set.ID)
	}
}

// findNewestReplica returns the undamaged replica that has applied the most entries, or nil.
func (c *cluster) findNewestReplica(current *clustermap.Map, id clustermap.SetID) (newest *catalogserver.Set) {
	for _, member := range current.GetSet(id).Members {
		s := c.getServer(current.GetNode(member.Node).Name)
		p := s.process.Load()
		if p == nil || p.GetServices() == nil || s.hasFlippedBits {
			continue
		}
		replica := p.GetServices().CatalogServer.GetSet(id)
		if replica != nil && (newest == nil || replica.GetSummary().AppliedIndex > newest.GetSummary().AppliedIndex) {
			newest = replica
		}
	}
	return newest
}

// captureSet must not block, so that no simulated time passes.
func (c *cluster) captureSet(current *clustermap.Map, id clustermap.SetID) *setImage {
	image := &setImage{clusterMap: current, set: current.GetSet(id)}
	for index, member := range image.set.Members {
		s := c.getServer(current.GetNode(member.Node).Name)
		image.members = append(image.members, s.cloneAfterPowerLoss(nil))
		if s.process.Load() == nil || s.hasFlippedBits {
			image.lostMembers |= 1 << index
		}
	}
	newest := c.findNewestReplica(current, id)
	require.NotNil(c.test, newest, "set %d has no replica", id)
	var err error
	image.descriptors, err = newest.ListExtents(0, math.MaxInt32)
	require.NoError(c.test, err)
	require.NoError(c.test, newest.ScanRecords(allSlots, nil, func(_ record.Key, value record.Value) bool {
		image.ranges = value.AppendRanges(image.ranges)
		return true
	}))
	return image
}

// checkEveryLoss serves the disks on a network of their own, and reads all ranges without each choice of m of them.
func (i *setImage) checkEveryLoss() (err error) {
	network := rpctest.NewNetwork(0)
	var servers []*drivestore.Server
	var clientTransport *rpc.Transport
	for _, member := range i.set.Members {
		transport, transportErr := rpc.NewTransport(
			rpc.Config{Network: network.NewHost(i.clusterMap.GetNode(member.Node).Address)})
		if transportErr != nil {
			return transportErr
		}
		defer func() { err = errors.Join(err, transport.Close()) }()
		transport.SetIdentity(i.clusterMap.ClusterID, member.Node, i)
		server := drivestore.NewServer(drivestore.ServerConfig{Transport: transport})
		defer server.Close()
		servers = append(servers, server)
		if i.clusterMap.IsMember(member.Node) { // The others refuse the calls of an evicted node.
			clientTransport = transport
		}
	}
	buffer, digests := make([]byte, record.Location(i.ranges).Size()), map[uint64]bool{}
	for lost := range uint(1) << len(servers) {
		if bits.OnesCount(lost) != i.clusterMap.GetPool(i.set.Pool).ParityShards || lost&i.lostMembers != i.lostMembers {
			continue
		}
		if err := i.readWithout(lost, servers, clientTransport, buffer); err != nil {
			return fmt.Errorf("without the members in mask %b: %w", lost, err)
		}
		digests[xxh3.Hash(buffer)] = true
		if len(digests) > 1 {
			return fmt.Errorf("without the members in mask %b, the drives return other bytes", lost)
		}
	}
	return nil
}

func (i *setImage) readWithout(
	lostMembers uint, servers []*drivestore.Server, transport *rpc.Transport, dst []byte,
) error {
	for index, server := range servers {
		if lostMembers>>index&1 == 1 {
			server.DetachDrive(i.set.ID)
		} else if err := server.Attach(i.getDriveConfig(index)); err != nil {
			return err
		}
	}
	client := extent.NewClient(extent.ClientConfig{Transport: transport, View: i, Registry: i})
	defer client.Close()
	for index, err := range client.ReadRanges(context.Background(), i.set.ID, i.ranges, dst) {
		if err != nil {
			return fmt.Errorf("%w; %s", err, i.describeExtent(i.ranges[index].Extent))
		}
	}
	return nil
}

func (i *setImage) getDisk(member int) *drivetest.FS {
	return i.members[member].getDisk(i.clusterMap.GetDrive(i.set.Members[member].Drive))
}

func (i *setImage) getDriveConfig(member int) drivestore.DriveConfig {
	config := drivestore.DriveConfig{Set: i.set.ID, FS: i.getDisk(member)}
	if ssd := i.members[member].getSSD(); ssd != nil {
		name := node.GetStagingDirectory(i.clusterMap.GetDrive(i.set.Members[member].Drive).UUID)
		config.Staging = &drivestore.StagingDirectory{FS: ssd, Name: name}
	}
	return config
}

func (i *setImage) describeExtent(id record.ExtentID) string {
	descriptor, _, _ := i.GetExtent(context.Background(), i.set.ID, id)
	sizes := make([]int64, len(i.members))
	for member := range i.members {
		disk := i.getDisk(member)
		files, _ := disk.GetPebbleFS("")
		for _, name := range disk.ListFiles(shardDirectory) {
			if info, err := files.Stat(name); err == nil && info.Name() == fmt.Sprint(id) {
				sizes[member] = info.Size()
			}
		}
	}
	return fmt.Sprintf("extent %+v has synced files of %v bytes, by member", descriptor, sizes)
}

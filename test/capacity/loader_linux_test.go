package capacity

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/extent"
	"github.com/poolstore/poolstore/internal/extent/drivestore"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/rpc"
)

const testSet clustermap.SetID = 1

const loadConcurrency = 4096

// loader runs in the place of one of the set's nodes, which gives it the clients of the catalog and the extents.
type loader struct {
	*largeSet
	replaced *devcluster.Node
	node     *node.Node
	bucket   clustermap.BucketID
	drives   []drive.FS // by member
}

func (s *largeSet) openFS(path string) drive.FS {
	filesystem, err := drive.NewOSFS(path)
	require.NoError(s.t, err)
	return filesystem
}

func (s *largeSet) startLoader(versioning clustermap.Versioning) *loader {
	s.waitUntilHealthy()
	l := &loader{largeSet: s, replaced: s.findNode(false)}
	require.NoError(s.t, devcluster.StopNodes(l.replaced))
	secret, err := os.ReadFile(s.GetSecretPath())
	require.NoError(s.t, err)
	network, err := rpc.NewSecureNetwork(strings.TrimSpace(string(secret)))
	require.NoError(s.t, err)
	l.node, err = node.Start(node.Config{
		Name: l.replaced.Name, Network: network, ListenAddress: l.replaced.Address, Endpoint: l.replaced.Endpoint,
		Drives:    []node.DriveConfig{{Path: l.replaced.Drives[0], FS: s.openFS(l.replaced.Drives[0])}},
		CatalogFS: s.openFS(l.replaced.CatalogDirectory),
	})
	require.NoError(s.t, err)
	s.t.Cleanup(l.closeNode)
	s.waitUntilHealthy()
	agent := l.node.GetAgent()
	require.NoError(s.t, agent.CreateBucket(s.t.Context(), clustermap.Bucket{Name: "archive", Versioning: versioning}))
	l.bucket = agent.GetSettings().GetBucket("archive").ID
	for _, member := range agent.GetMap().GetSet(testSet).Members {
		l.drives = append(l.drives, s.openFS(agent.GetMap().GetDrive(member.Drive).Path))
	}
	return l
}

func (l *loader) closeNode() {
	if l.node != nil {
		require.NoError(l.t, l.node.Close())
		l.node = nil
	}
}

func (l *loader) stop() {
	l.closeNode()
	require.NoError(l.t, l.StartNodes(l.t.Context(), l.replaced))
}

func (l *loader) runConcurrently(count int, operation func(index int) error) {
	var group errgroup.Group
	group.SetLimit(loadConcurrency)
	for index := range count {
		group.Go(func() error { return operation(index) })
	}
	require.NoError(l.t, group.Wait())
}

func (l *loader) putVersion(key string, location record.Location) error {
	_, err := l.node.GetServices().Catalog.PutVersion(l.t.Context(), &catalog.PutRequest{
		Target:    catalog.Target{Bucket: l.bucket, Key: key},
		Immutable: record.Immutable{Size: location.Size()}, Body: catalog.Body{Set: testSet, Location: location},
	})
	return err
}

// storeSparseExtents stores extents with shard files of 16 MiB.
func (l *loader) storeSparseExtents(putVersion func(string, record.Location) error) {
	ctx, client := l.t.Context(), l.node.GetServices().Catalog
	layout := extent.Layout{
		Slots:        catalog.GetAllSlots(),
		DataShards:   3,
		ParityShards: 1,
		CellBytes:    496 * 4088,
		Members:      []uint8{0, 1, 2, 3},
	}
	bodyBytes := 3*extent.MinEfficientShardBytes/int64(*recordCount) + 1
	l.runConcurrently(*extentCount, func(int) (err error) {
		descriptor := extent.Descriptor{Layout: layout, Length: bodyBytes * int64(*recordCount)}
		descriptor.ID, err = client.OpenExtent(ctx, testSet, layout)
		for shard := 0; shard < len(l.drives) && err == nil; shard++ {
			err = drivestore.StoreSparseShard(l.drives[shard], descriptor.ID, descriptor.Length, descriptor.Layout.GetShardBytes(shard, descriptor.Length))
		}
		// The last body comes first, so that an expired lease closes the extent at its full length.
		for offset := descriptor.Length - bodyBytes; offset >= 0 && err == nil; offset -= bodyBytes {
			err = putVersion(
				fmt.Sprint(descriptor.ID, "/", offset),
				record.Location{{Extent: descriptor.ID, Offset: offset, Length: bodyBytes}},
			)
		}
		if err == nil {
			_, err = client.CloseExtent(ctx, testSet, descriptor.ID, descriptor.Length)
		}
		return err
	})
}

// prepareCompaction stores an extent of small bodies and deletes most. Its result waits until the extent is rewritten.
func (l *loader) prepareCompaction() (awaitRewrite func()) {
	const bodyCount, bodyBytes = 20_000, 1024
	ctx, services := l.t.Context(), l.node.GetServices()
	getKey := func(index int) string { return fmt.Sprint("small/", index) }
	writer := services.Extents.NewWriter(ctx, testSet, catalog.GetAllSlots(), bodyCount*bodyBytes)
	for index := range bodyCount {
		writer.AddRecordHint(extent.RecordHint{Bucket: l.bucket, Key: getKey(index)})
	}
	_, err := writer.Write(make([]byte, bodyCount*bodyBytes))
	require.NoError(l.t, err)
	location, err := writer.Finish()
	require.NoError(l.t, err)
	l.runConcurrently(bodyCount, func(index int) error {
		return l.putVersion(getKey(index), location.Slice(int64(index)*bodyBytes, bodyBytes))
	})
	writer.Close()
	l.runConcurrently(bodyCount*6/10, func(index int) error {
		_, err := services.Catalog.DeleteVersion(
			ctx,
			&catalog.DeleteRequest{Target: catalog.Target{Bucket: l.bucket, Key: getKey(index)}},
		)
		return err
	})
	return func() {
		require.Eventually(l.t, func() bool {
			descriptor, _, err := services.Catalog.GetExtent(ctx, testSet, location[0].Extent)
			return err == nil && descriptor.LiveBytes == 0
		}, time.Hour, 20*time.Millisecond)
	}
}

package objects_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/catalog"
	"github.com/poolstore/poolstore/internal/catalog/catalogtest"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/lifecycle"
	"github.com/poolstore/poolstore/internal/migration"
	"github.com/poolstore/poolstore/internal/objects"
	"github.com/poolstore/poolstore/internal/record"
	"github.com/poolstore/poolstore/internal/settings"
	"github.com/poolstore/poolstore/internal/throttle"
	"github.com/poolstore/poolstore/internal/tier"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const (
	bucketID = 1
	setCount = 3
	tierName = "COLD"
)

// testCluster is an in-memory cluster with one versioned bucket and one tier. Its
// embedded Service runs on a node without a drive.
type testCluster struct {
	*catalogtest.Cluster
	*objects.Service
	t       testing.TB
	bucket  clustermap.Bucket
	remote  *tiertest.Store
	tiers   *tier.Registry
	faults  fault.Registry
	metrics *prometheus.Registry
	walkers map[clustermap.NodeID]*migration.Service
}

func newTestCluster(t testing.TB) *testCluster {
	return newTestClusterAtFormat(t, clustermap.NewestFormatVersion)
}

func newTestClusterAtFormat(t testing.TB, format clustermap.FormatVersion) *testCluster {
	c := &testCluster{
		Cluster: catalogtest.NewClusterAtFormat(t, setCount, format), t: t, remote: tiertest.NewStore(), metrics: prometheus.NewRegistry(),
	}
	c.bucket = clustermap.Bucket{ID: bucketID, Name: "archive", Versioning: clustermap.VersioningEnabled}
	c.UpdateSettings(func(change *settings.Change) { settings.Tiers.Put(change, tierName, *tiertest.NewConfig(tierName)) })
	c.PutBucket(c.bucket)
	tiers, services := tier.NewRegistry(tier.Config{View: c.View, Transport: c.remote}), map[clustermap.NodeID]*objects.Service{}
	t.Cleanup(tiers.Close)
	c.tiers, c.walkers = tiers, map[clustermap.NodeID]*migration.Service{}
	for id, node := range c.Nodes {
		c.addWalker(node)
		services[id] = objects.New(objects.Config{
			View: c.View, Catalog: node.Client.ObjectClient, Extents: node.Extents, Packer: node.Packer, Tiers: tiers,
		})
	}
	c.Service = services[c.Gateway.ID]
	for _, set := range c.View.GetMap().Sets {
		leader := c.WaitForLeader(set.ID)
		c.startWalker(leader)
		c.StartService(lifecycle.New(lifecycle.Config{
			View: c.View, Objects: services[leader.ID], Reports: leader.Client.ReportClient, Tiers: tiers,
			Faults: &c.faults, Registerer: prometheus.WrapRegistererWith(prometheus.Labels{"set": fmt.Sprint(set.ID)}, c.metrics),
		}), leader.Set)
	}
	return c
}

// startWalker has been called for the first leader of each set.
func (c *testCluster) startWalker(leader *catalogtest.Node) {
	c.StartService(c.walkers[leader.ID], leader.Set)
}

func (c *testCluster) addWalker(node *catalogtest.Node) {
	pacing := throttle.New(throttle.Config{Transport: node.Transport, View: c.View})
	c.t.Cleanup(pacing.Close)
	c.walkers[node.ID] = migration.New(migration.Config{
		Transport: node.Transport, View: c.View, Catalog: node.Client.WalkClient, Extents: node.Extents, Tiers: c.tiers, Throttle: pacing,
	})
}

func newTarget(key string) catalog.Target { return catalog.Target{Bucket: bucketID, Key: key} }

func newPutRequest(key string, body []byte) *objects.PutRequest {
	return &objects.PutRequest{
		Target: newTarget(key), Size: int64(len(body)), Body: objects.NewBodyReader(bytes.NewReader(body), record.ChecksumCRC32),
	}
}

func (c *testCluster) putObject(key string, body []byte) catalog.PutResult {
	result, err := c.Put(c.t.Context(), newPutRequest(key, body))
	require.NoError(c.t, err)
	return result
}

func (c *testCluster) getVersion(key string, selector catalog.Selector) *catalog.Version {
	version, err := c.GetVersion(c.t.Context(), &catalog.GetRequest{Target: newTarget(key), Version: selector, WithBody: true})
	require.NoError(c.t, err)
	return version
}

func (c *testCluster) readBody(version *catalog.Version, offset, length int64) []byte {
	reader, err := c.OpenBody(c.t.Context(), version, offset, length)
	require.NoError(c.t, err)
	var body bytes.Buffer
	_, err = io.Copy(&body, reader)
	require.NoError(c.t, err)
	require.NoError(c.t, reader.Close())
	return body.Bytes()
}

func generateBody(seed, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(body) // never fails
	return body
}

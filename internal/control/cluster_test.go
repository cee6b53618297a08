package control_test

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

const (
	bucketName = "archive"
	accessKey  = "root"
	secretKey  = "root-secret"

	lateUploadWindow = 5 * time.Minute
)

// server is one node with its drives. Node is nil while it is stopped.
type server struct {
	*node.Node
	name, address string
	rack          string
	log           bytes.Buffer // read it only while the node is stopped
	drives        []*drivetest.FS
	ssd           *drivetest.FS // holds the catalogs, unless it is nil
}

// testCluster runs complete nodes in simulated time, on an in-memory network and in-memory drives.
type testCluster struct {
	*rpctest.Network
	t           *testing.T
	servers     []*server
	tier        lateTier
	driveCount  int // of each new server
	rackCount   int // if not zero, new servers go into this many racks in turn
	hasSSDs     bool
	joinServers []*server         // if not nil, --join names only these
	objects     map[string][]byte // the acknowledged writes
}

// runWithCluster runs test on pools of the given node counts, each one set. pool-1
// owns every slot and holds a bucket with a few objects.
func runWithCluster(t *testing.T, poolSizes []int, test func(*testing.T, *testCluster)) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		c.createCluster(poolSizes...)
		test(t, c)
	})
}

// runWithSSDs is runWithCluster with each node's catalog on a filesystem of its own.
func runWithSSDs(t *testing.T, poolSizes []int, test func(*testing.T, *testCluster)) {
	runWithNetwork(t, func(t *testing.T, c *testCluster) {
		c.hasSSDs = true
		c.createCluster(poolSizes...)
		test(t, c)
	})
}

func (c *testCluster) createCluster(poolSizes ...int) {
	for index, nodeCount := range poolSizes {
		request := control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: nodeCount}}
		if index == 0 {
			request.Kind, request.Key = control.KindClusterInit, clustermap.AccessKey{ID: accessKey, Secret: secretKey}
		}
		c.addServers(nodeCount)
		c.requireApplied(request)
	}
	require.NoError(c.t, c.getAgent().CreateBucket(c.t.Context(),
		clustermap.Bucket{Name: bucketName, Versioning: clustermap.VersioningEnabled}))
	c.putObjects(20, 100)
}

func runWithNetwork(t *testing.T, test func(*testing.T, *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{Network: rpctest.NewNetwork(1), t: t, driveCount: 1, objects: map[string][]byte{}}
		c.tier.Store = tiertest.NewStore()
		defer func() { c.crashServers(c.servers...) }()
		test(t, c)
	})
}

func (c *testCluster) addServers(count int) []*server {
	for range count {
		name := fmt.Sprintf("node-%d", len(c.servers)+1)
		added := &server{name: name, address: name + ":9001"}
		for range c.driveCount {
			added.drives = append(added.drives, drivetest.NewFS())
		}
		if c.rackCount > 0 {
			added.rack = fmt.Sprint("rack-", len(c.servers)%c.rackCount+1)
		}
		if c.hasSSDs {
			added.ssd = drivetest.NewFS()
		}
		c.servers = append(c.servers, added)
	}
	added := c.servers[len(c.servers)-count:]
	c.startServers(added...)
	return added
}

func (c *testCluster) startServers(servers ...*server) {
	for _, s := range servers {
		config := node.Config{Name: s.name, Rack: s.rack, Network: c.NewHost(s.address),
			Join: listAddresses(c.servers), Region: "us-east-1", CacheBytes: 1 << 20,
			TierTransport: &c.tier, LateUploadWindow: lateUploadWindow, Logger: slog.New(slog.NewTextHandler(io.MultiWriter(c.t.Output(), &s.log), nil)).With("node", s.name)}
		for index, filesystem := range s.drives {
			config.Drives = append(config.Drives, node.DriveConfig{Path: fmt.Sprintf("/d%d", index+1), FS: filesystem})
		}
		if c.joinServers != nil {
			config.Join = listAddresses(c.joinServers)
		}
		if s.ssd != nil {
			config.CatalogFS = s.ssd
		}
		var err error
		s.Node, err = node.Start(config)
		require.NoError(c.t, err)
	}
}

// crashServers cuts the power of the running ones among servers at the same instant.
func (c *testCluster) crashServers(servers ...*server) {
	servers = slices.DeleteFunc(slices.Clone(servers), func(s *server) bool { return s.Node == nil })
	for _, s := range servers {
		c.Crash(s.address)
	}
	for _, s := range servers {
		for index, filesystem := range s.drives {
			s.drives[index] = filesystem.CrashClone(nil)
		}
		if s.ssd != nil {
			s.ssd = s.ssd.CrashClone(nil)
		}
	}
	for _, s := range servers {
		_ = s.Close() // fails if the test has broken a drive
		s.Node = nil
	}
}

func listAddresses(servers []*server) (addresses []string) {
	for _, s := range servers {
		addresses = append(addresses, s.address)
	}
	return addresses
}

// getGateway returns the last running member, or the first server before there is one.
func (c *testCluster) getGateway() *server {
	for _, s := range slices.Backward(c.servers) {
		if s.Node != nil && s.GetAgent().GetMap() != nil {
			return s
		}
	}
	return c.servers[0]
}

func (c *testCluster) getAgent() *control.Agent { return c.getGateway().GetAgent() }

func (c *testCluster) getStatus() (status control.ClusterStatus) {
	c.t.Helper()
	c.waitUntil("the control group answers", func() bool {
		var err error
		status, err = c.getAgent().GetStatus(c.t.Context())
		return err == nil
	})
	return status
}

func (c *testCluster) getLeader() *server {
	name := c.getStatus().ControlLeader
	return c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.name == name })]
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !condition(); time.Sleep(100 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (c *testCluster) waitUntilHealthy() {
	c.t.Helper()
	c.waitUntil("the cluster is healthy", func() bool { return c.getStatus().Health == control.Healthy })
}

func (c *testCluster) executeCommand(request control.Request) control.Operation {
	c.t.Helper()
	if request.ID == "" {
		request.ID = control.NewOperationID()
	}
	operation, err := c.getAgent().Execute(c.t.Context(), request)
	require.NoError(c.t, err)
	return operation
}

func (c *testCluster) requireApplied(request control.Request) control.Operation {
	c.t.Helper()
	operation := c.executeCommand(request)
	require.Equal(c.t, control.OperationApplied, operation.State, operation.Message)
	require.Empty(c.t, operation.Message)
	return operation
}

func (c *testCluster) requireRefused(request control.Request, reason string) {
	c.t.Helper()
	before := c.getAgent().GetMap()
	operation := c.executeCommand(request)
	require.Equal(c.t, control.OperationRefused, operation.State)
	require.Contains(c.t, operation.Message, reason)
	c.requireUnchanged(before)
}

// requireUnchanged checks that the map is still before, and that no set has sealed a slot or started a run.
func (c *testCluster) requireUnchanged(before *clustermap.Map) {
	c.t.Helper()
	require.NoError(c.t, c.getAgent().Sync(c.t.Context()))
	require.Equal(c.t, before, c.getAgent().GetMap())
	for _, set := range before.ListLiveSets() {
		sets := c.getGateway().GetServices().Catalog
		summary, err := sets.GetSummary(c.t.Context(), set)
		require.NoError(c.t, err)
		require.Equal(c.t, before.Epoch, summary.Epoch)
		usage, err := sets.GetUsage(c.t.Context(), set)
		require.NoError(c.t, err)
		require.Empty(c.t, usage.Sealed)
	}
}

func (c *testCluster) requireRunCompletes() control.RunStatus {
	c.t.Helper()
	c.waitUntil("the run ends", func() bool { return !c.getStatus().Run.State.IsActive() })
	run := *c.getStatus().Run
	require.Equal(c.t, control.RunCompleted, run.State, run.Message)
	c.requireObjectsReadable()
	return run
}

func (s *server) sendS3Request(method, path string, body []byte) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, path, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Length", fmt.Sprint(len(body)))
	auth.NewSigner(accessKey, secretKey, "us-east-1").Sign(request, auth.HashPayload(body), time.Now())
	s.ServeHTTP(recorder, request)
	return recorder
}

func (s *server) scrapeMetrics() string {
	request, recorder := httptest.NewRequest(http.MethodGet, node.MetricsPath, nil), httptest.NewRecorder()
	request.SetBasicAuth(accessKey, secretKey)
	s.ServeHTTP(recorder, request)
	return recorder.Body.String()
}

func (c *testCluster) putObjects(count, size int) {
	c.t.Helper()
	for range count {
		path := fmt.Sprintf("/%s/key-%d", bucketName, len(c.objects))
		c.objects[path] = bytes.Repeat([]byte{byte(len(c.objects))}, size)
		response := c.getGateway().sendS3Request(http.MethodPut, path, c.objects[path])
		require.Equal(c.t, http.StatusOK, response.Code, response.Body.String())
	}
}

func (c *testCluster) requireObjectsReadable() {
	c.t.Helper()
	for path, body := range c.objects {
		response := c.getGateway().sendS3Request(http.MethodGet, path, nil)
		require.Equal(c.t, http.StatusOK, response.Code, path)
		require.True(c.t, bytes.Equal(body, response.Body.Bytes()), path)
	}
}

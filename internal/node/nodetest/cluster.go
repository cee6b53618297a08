// Package nodetest runs clusters of complete nodes in one process, for the tests of node and control.
package nodetest

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/auth"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/fault"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/rpc"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
	"github.com/poolstore/poolstore/internal/wait/waittest"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
)

// The bucket, the root key, the secret and the lifecycle setting of every Cluster.
const (
	BucketName    = "archive"
	AccessKey     = "root"
	SecretKey     = "root-secret"
	ClusterSecret = "cluster-secret"

	LateUploadWindow = 5 * time.Minute
)

// Server is one node with its drives. Node is nil while it is stopped.
type Server struct {
	*node.Node
	Name, Address string
	Rack          string
	Log           bytes.Buffer // read it only while the node is stopped
	Drives        []*drivetest.FS
	SSD           *drivetest.FS // holds the catalogs, unless it is nil

	RootKeys *encryption.RootKeys // take effect at the next start

	AdvertisedAddress string // defaults to Address
	accessKey         string // replaces AccessKey once an override has revoked that
}

// Cluster runs complete nodes in simulated time, on an in-memory network and in-memory drives.
type Cluster struct {
	*rpctest.Network
	T            *testing.T
	Servers      []*Server
	Tier         lateTier
	Webhooks     webhooktest.Receiver
	OtherSite    http.RoundTripper    // of the servers that start from now on; may be nil
	ImportSource http.RoundTripper    // of the servers that start from now on; may be nil
	DriveCount   int                  // of each new server
	DriveLimit   drive.VolumeLimit    // of each server that starts
	Link         rpc.LinkConfig       // likewise
	RackCount    int                  // if not zero, new servers go into this many racks in turn
	Parity       int                  // of the pools of CreateCluster, unless zero
	HasSSDs      bool                 // of the servers that are added from now on
	RootKeys     *encryption.RootKeys // likewise; may be nil
	JoinServers  []*Server            // if not nil, --join names only these
	Objects      map[string][]byte    // the acknowledged writes

	disablesReclaimer bool
}

// RunWithCluster runs test on pools of the given node counts, each one set. pool-1
// owns every slot and holds a bucket with a few objects.
func RunWithCluster(t *testing.T, poolSizes []int, test func(*testing.T, *Cluster)) {
	RunWithNetwork(t, func(t *testing.T, c *Cluster) {
		c.CreateCluster(poolSizes...)
		test(t, c)
	})
}

// RunWithoutReclaimer is RunWithCluster with sources that keep their deleted records and tombstones until a walk moves them.
func RunWithoutReclaimer(t *testing.T, poolSizes []int, test func(*testing.T, *Cluster)) {
	RunWithNetwork(t, func(t *testing.T, c *Cluster) {
		c.disablesReclaimer = true
		c.CreateCluster(poolSizes...)
		test(t, c)
	})
}

// RunWithSSDs is RunWithCluster with each node's catalog on a filesystem of its own.
func RunWithSSDs(t *testing.T, poolSizes []int, test func(*testing.T, *Cluster)) {
	RunWithNetwork(t, func(t *testing.T, c *Cluster) {
		c.HasSSDs = true
		c.CreateCluster(poolSizes...)
		test(t, c)
	})
}

// CreateCluster adds pools of the given node counts, and a bucket with a few objects.
func (c *Cluster) CreateCluster(poolSizes ...int) {
	for index, nodeCount := range poolSizes {
		request := control.Request{Kind: control.KindPoolAdd, Pool: control.PoolRequest{NodeCount: nodeCount, Parity: c.Parity}}
		if index == 0 {
			request.Kind, request.Key = control.KindClusterInit, clustermap.AccessKey{ID: AccessKey, Secret: SecretKey}
		}
		c.AddServers(nodeCount)
		c.RequireApplied(request)
	}
	if len(poolSizes) > 1 {
		c.WaitUntilVotesAreSpread()
	}
	require.NoError(c.T, c.GetAgent().CreateBucket(c.T.Context(),
		clustermap.Bucket{Name: BucketName, Versioning: clustermap.VersioningEnabled}))
	c.PutObjects(20, 100)
}

// parallelTests has each *testing.T that RunWithNetwork has made parallel. A test may run several clusters in turn.
var parallelTests sync.Map

// RunWithNetwork runs test on a cluster that has no server yet. Such a cluster uses about one core, so a top-level
// test runs beside others. A subtest does not, because its parent may check the results of all.
func RunWithNetwork(t *testing.T, test func(*testing.T, *Cluster)) {
	if _, isParallel := parallelTests.LoadOrStore(t, true); !isParallel && !strings.Contains(t.Name(), "/") {
		t.Parallel()
	}
	synctest.Test(t, func(t *testing.T) {
		c := NewCluster(t)
		defer func() { c.CrashServers(c.Servers...) }()
		test(t, c)
	})
}

// NewCluster returns a cluster without servers, on a network of its own. The caller crashes them before its synctest bubble ends.
func NewCluster(t *testing.T) *Cluster {
	c := &Cluster{Network: rpctest.NewNetwork(1), T: t, DriveCount: 1, Objects: map[string][]byte{}}
	c.Tier.Store = tiertest.NewStore()
	return c
}

// AddServers starts count servers that wait for a pool.
func (c *Cluster) AddServers(count int) []*Server {
	for range count {
		name := fmt.Sprintf("node-%d", len(c.Servers)+1)
		added := &Server{Name: name, Address: name + ":9001", RootKeys: c.RootKeys}
		if len(c.Servers) > 0 {
			added.accessKey = c.Servers[0].accessKey
		}
		for range c.DriveCount {
			added.Drives = append(added.Drives, drivetest.NewFS())
		}
		if c.RackCount > 0 {
			added.Rack = fmt.Sprint("rack-", len(c.Servers)%c.RackCount+1)
		}
		if c.HasSSDs {
			added.SSD = drivetest.NewFS()
		}
		c.Servers = append(c.Servers, added)
	}
	added := c.Servers[len(c.Servers)-count:]
	c.StartServers(added...)
	return added
}

// Readdress moves the stopped server to address, as with `node readdress`.
func (c *Cluster) Readdress(s *Server, address string) {
	s.Address = address
	require.NoError(c.T, control.PermitAddress(s.Drives[0], address))
}

// StartServers starts servers on their current drives.
func (c *Cluster) StartServers(servers ...*Server) {
	for _, s := range servers {
		require.NoError(c.T, c.StartServer(s))
	}
}

// StartServer returns the error with which s refuses to start.
func (c *Cluster) StartServer(s *Server) error { return c.StartServerWith(s, func(*node.Config) {}) }

// StartServerWith is StartServer with a configuration that modify has changed, for this start only.
func (c *Cluster) StartServerWith(s *Server, modify func(*node.Config)) (err error) {
	config := node.Config{Name: s.Name, Rack: s.Rack, Network: c.NewHost(s.Address), Address: s.AdvertisedAddress,
		Join: ListAddresses(c.Servers), Secret: ClusterSecret, Region: "us-east-1", CacheBytes: 1 << 20,
		ImportTransport: c.ImportSource, TierTransport: &c.Tier, LateUploadWindow: LateUploadWindow, Logger: slog.New(slog.NewTextHandler(io.MultiWriter(c.T.Output(), &s.Log), nil)).With("node", s.Name)}
	config.WebhookTransport, config.SiteTransport, config.Link = &c.Webhooks, c.OtherSite, c.Link
	config.RootKeys, config.DisablesReclaimer = s.RootKeys, c.disablesReclaimer
	for index, filesystem := range s.Drives {
		config.Drives = append(config.Drives, node.DriveConfig{Path: fmt.Sprintf("/d%d", index+1), FS: filesystem, Limit: c.DriveLimit})
	}
	if c.JoinServers != nil {
		config.Join = ListAddresses(c.JoinServers)
	}
	if s.SSD != nil {
		config.CatalogFS = s.SSD
	}
	modify(&config)
	s.Node, err = node.Start(config)
	return err
}

// CrashServers cuts the power of the running ones among servers at the same instant.
func (c *Cluster) CrashServers(servers ...*Server) {
	servers = slices.DeleteFunc(slices.Clone(servers), func(s *Server) bool { return s.Node == nil })
	for _, s := range servers {
		c.Crash(s.Address)
	}
	for _, s := range servers {
		for index, filesystem := range s.Drives {
			s.Drives[index] = filesystem.CrashClone(nil)
		}
		if s.SSD != nil {
			s.SSD = s.SSD.CrashClone(nil)
		}
	}
	for _, s := range servers {
		_ = s.Close() // fails if the test has broken a drive
		s.Node = nil
	}
}

// ListAddresses returns the node-to-node address of each server.
func ListAddresses(servers []*Server) (addresses []string) {
	for _, s := range servers {
		addresses = append(addresses, s.Address)
	}
	return addresses
}

// GetGateway returns the last running member, or the first server before there is one.
func (c *Cluster) GetGateway() *Server {
	for _, s := range slices.Backward(c.Servers) {
		if s.Node != nil && s.GetAgent().GetMap() != nil {
			return s
		}
	}
	return c.Servers[0]
}

// GetAgent returns the agent of GetGateway.
func (c *Cluster) GetAgent() *control.Agent { return c.GetGateway().GetAgent() }

// GetStatus waits until the control group answers.
func (c *Cluster) GetStatus() (status control.ClusterStatus) {
	c.T.Helper()
	c.WaitUntil("the control group answers", func() bool {
		var err error
		status, err = c.GetAgent().GetStatus(c.T.Context())
		return err == nil
	})
	return status
}

// GetLeader returns the control leader.
func (c *Cluster) GetLeader() *Server {
	name := c.GetStatus().ControlLeader
	return c.Servers[slices.IndexFunc(c.Servers, func(s *Server) bool { return s.Name == name })]
}

// WaitUntil fails the test if condition stays false for two minutes.
func (c *Cluster) WaitUntil(description string, condition func() bool) {
	c.T.Helper()
	waittest.WaitUntil(c.T, 2*time.Minute, 100*time.Millisecond, description, func() error { return waittest.Check(condition()) })
}

// WaitUntilVotesAreSpread waits until the control votes have moved as they do after `pool add`. All nodes must be up.
func (c *Cluster) WaitUntilVotesAreSpread() {
	c.T.Helper()
	isAny := func(clustermap.Member) bool { return true }
	c.WaitUntil("the control votes are spread", func() bool {
		m := c.GetAgent().GetMap()
		return slices.Equal(m.ControlVoters, m.ChooseControlVoters(isAny, isAny, 0)) &&
			!slices.ContainsFunc(c.GetStatus().Nodes, func(node control.NodeStatus) bool { return node.IsControlVoteMoving })
	})
	time.Sleep(100 * time.Millisecond) // The change ends with an entry that repeats the voters.
}

// ListControlVoters returns the servers that the map gives a control vote.
func (c *Cluster) ListControlVoters() (servers []*Server) {
	for _, voter := range c.GetAgent().GetMap().ControlVoters {
		servers = append(servers, c.Servers[voter.Node-1])
	}
	return servers
}

// RemoveControlVotes stops the control voters of a draining pool until their votes have moved. The pool regains none.
func (c *Cluster) RemoveControlVotes(pool []*Server) {
	c.T.Helper()
	c.WaitUntilVotesAreSpread()
	for _, s := range c.ListControlVoters() {
		if slices.Contains(pool, s) {
			c.CrashServers(s)
			c.WaitUntil("the vote has moved", func() bool { return !slices.Contains(c.ListControlVoters(), s) })
			c.StartServers(s)
			c.WaitUntilVotesAreSpread()
			time.Sleep(10 * time.Second) // s deletes its replica
		}
	}
}

// WaitUntilHealthy waits for a status without problems.
func (c *Cluster) WaitUntilHealthy() {
	c.T.Helper()
	c.WaitUntil("the cluster is healthy", func() bool { return c.GetStatus().Health == control.Healthy })
}

// ExecuteCommand returns the outcome of request, which may be a refusal.
func (c *Cluster) ExecuteCommand(request control.Request) control.Operation {
	c.T.Helper()
	if request.ID == "" {
		request.ID = control.NewOperationID()
	}
	operation, err := c.GetAgent().Execute(c.T.Context(), request)
	require.NoError(c.T, err)
	return operation
}

// RequireApplied executes request, and requires success without a warning.
func (c *Cluster) RequireApplied(request control.Request) control.Operation {
	c.T.Helper()
	operation := c.ExecuteCommand(request)
	require.Equal(c.T, control.OperationApplied, operation.State, operation.Message)
	require.Empty(c.T, operation.Message)
	return operation
}

// RequireRefused requires that request is refused for reason and changes nothing.
func (c *Cluster) RequireRefused(request control.Request, reason string) {
	c.T.Helper()
	before := c.GetAgent().GetMap()
	operation := c.ExecuteCommand(request)
	require.Equal(c.T, control.OperationRefused, operation.State)
	require.Contains(c.T, operation.Message, reason)
	c.RequireUnchanged(before)
}

// RequireUnchanged checks that the map is still before, and that no set has sealed a slot or started a run.
func (c *Cluster) RequireUnchanged(before *clustermap.Map) {
	c.T.Helper()
	require.NoError(c.T, c.GetAgent().Sync(c.T.Context()))
	require.Equal(c.T, before, c.GetAgent().GetMap())
	for _, set := range before.ListLiveSets() {
		sets := c.GetGateway().GetServices().Catalog
		summary, err := sets.GetSummary(c.T.Context(), set)
		require.NoError(c.T, err)
		require.Equal(c.T, before.Epoch, summary.Epoch)
		usage, err := sets.GetUsage(c.T.Context(), set)
		require.NoError(c.T, err)
		require.Empty(c.T, usage.Sealed)
	}
}

// RequireRunCompletes waits for the active run, and then reads every object.
func (c *Cluster) RequireRunCompletes() control.RunStatus {
	c.T.Helper()
	c.WaitUntil("the run ends", func() bool { return !c.GetStatus().Run.State.IsActive() })
	run := *c.GetStatus().Run
	require.Equal(c.T, control.RunCompleted, run.State, run.Message)
	c.RequireObjectsReadable()
	return run
}

// SendS3Request signs and serves one request. headers has names and values in turn.
func (s *Server) SendS3Request(method, path string, body []byte, headers ...string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, path, bytes.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Length", fmt.Sprint(len(body)))
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	auth.NewSigner(cmp.Or(s.accessKey, AccessKey), SecretKey, "us-east-1").Sign(request, auth.HashPayload(body), time.Now())
	s.ServeHTTP(recorder, request)
	return recorder
}

// ScrapeMetrics returns the node's metrics as text.
func (s *Server) ScrapeMetrics() string {
	request, recorder := httptest.NewRequest(http.MethodGet, node.MetricsPath, nil), httptest.NewRecorder()
	request.SetBasicAuth(cmp.Or(s.accessKey, AccessKey), SecretKey)
	s.ServeHTTP(recorder, request)
	return recorder.Body.String()
}

// PutObjects stores count objects of size bytes, and adds them to Objects.
func (c *Cluster) PutObjects(count, size int) {
	c.T.Helper()
	for range count {
		path := fmt.Sprintf("/%s/key-%d", BucketName, len(c.Objects))
		c.Objects[path] = bytes.Repeat([]byte{byte(len(c.Objects))}, size)
		response := c.GetGateway().SendS3Request(http.MethodPut, path, c.Objects[path])
		require.Equal(c.T, http.StatusOK, response.Code, response.Body.String())
	}
}

// RequireObjectsReadable reads back all of Objects.
func (c *Cluster) RequireObjectsReadable() {
	c.T.Helper()
	for path, body := range c.Objects {
		response := c.GetGateway().SendS3Request(http.MethodGet, path, nil)
		require.Equal(c.T, http.StatusOK, response.Code, path)
		require.True(c.T, bytes.Equal(body, response.Body.Bytes()), path)
	}
}

// ListCatalogVoters returns the voters of set 1, the preferred leader first.
func (c *Cluster) ListCatalogVoters() (servers []*Server) {
	for _, voter := range c.GetAgent().GetMap().GetVoters(1) {
		servers = append(servers, c.Servers[voter.Node-1])
	}
	return servers
}

// WaitForProblem returns the first problem of a kind, once the status shows one.
func (c *Cluster) WaitForProblem(kind fault.Kind) (problem control.Problem) {
	c.T.Helper()
	c.WaitUntil("the status shows "+string(kind), func() bool {
		problems := c.GetStatus().ProblemDetails
		index := slices.IndexFunc(problems, func(problem control.Problem) bool { return problem.Kind == kind })
		if index >= 0 {
			problem = problems[index]
		}
		return index >= 0
	})
	return problem
}

// ListCatalogFiles returns the files on the server's SSD whose names contain infix.
func ListCatalogFiles(s *Server, infix string) []string {
	return slices.DeleteFunc(s.SSD.ListFiles("."), func(name string) bool {
		return !strings.HasPrefix(name, "catalog-") || !strings.Contains(name, infix)
	})
}

// SetThrottle sets a fixed rate for runs.
func (c *Cluster) SetThrottle(bytesPerSecond int64) {
	c.RequireApplied(control.Request{Kind: control.KindThrottle,
		Throttle: clustermap.Throttle{BytesPerSecond: bytesPerSecond}})
}

package simulation

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive"
	"github.com/poolstore/poolstore/internal/encryption"
	"github.com/poolstore/poolstore/internal/migration"
	"github.com/poolstore/poolstore/internal/node"
	"github.com/poolstore/poolstore/internal/rpc/rpctest"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
	"github.com/poolstore/poolstore/internal/webhook/webhooktest"
)

const (
	poolCount        = 3
	normalSyncDelay  = 500 * time.Microsecond
	hardDiskSeekTime = 7 * time.Millisecond
	normalLinkDelay  = 200 * time.Microsecond
	conditionTimeout = 5 * time.Minute
)

// cluster is the simulated machines. Only the test's goroutine starts and stops them and uses random.
type cluster struct {
	usesRelays         bool
	test               *testing.T
	ctx                context.Context
	logger             *slog.Logger
	random             *rand.Rand
	network            *rpctest.Network
	tier               *tiertest.Store
	tierTransport      http.RoundTripper // leads to tier, and to any other store of a scenario
	tierHang           gate
	webhooks           webhooktest.Receiver
	otherSite          *site                // nil in a scenario with one cluster
	rootKeys           *encryption.RootKeys // of the servers that start from now on; may be nil
	servers            []*server
	parityShards       int
	setSizes           map[string]int // by pool
	syncDelay          time.Duration  // without a fault
	logBytes           int64
	migrationLimits    migration.Limits
	quarantineDuration time.Duration // zero is the default, which outlasts the seed
	lastFlipTime       time.Time
	lastCollectionTime time.Time
	outageCount        int64
	background         sync.WaitGroup
}

// newCluster lays out three pools of 2+1 or 3+1 sets or, for every fourth seed, 3+2. Some pools have two sets,
// on the same machines or on others, and most have an SSD in each machine.
func newCluster(ctx context.Context, t *testing.T, seed uint64, logger *slog.Logger) *cluster {
	c := &cluster{
		test: t, ctx: ctx, logger: logger, random: rand.New(rand.NewPCG(seed, 0x51)),
		network: rpctest.NewNetwork(seed), tier: tiertest.NewStore(), parityShards: 1, setSizes: map[string]int{},
	}
	c.tierTransport = c.tier
	c.logBytes = 128 << 10 << (2 * c.random.IntN(4)) // short logs make replicas flush and need snapshots
	if c.syncDelay = normalSyncDelay; seed%7 < 2 {   // with disks faster than the network, log entries confirm reads
		c.syncDelay = normalLinkDelay / 10
	}
	if seed%13 < 6 {
		c.quarantineDuration = 30 * time.Second
	}
	c.usesRelays = seed%5 < 2
	if seed%4 == 0 {
		c.parityShards = 2
	}
	c.network.SetConditions(rpctest.Conditions{Delay: normalLinkDelay})
	for pool := range poolCount {
		setSize, setCount := max(2*c.parityShards+1, 3+c.random.IntN(4)/3), 1
		c.setSizes[getPoolName(pool)] = setSize
		diskCount := 1
		switch choice := c.random.IntN(8); {
		case choice == 0 && setSize == 3:
			setCount = 2
		case choice == 1 || choice == 2:
			diskCount = 2
		}
		hasSSD := c.random.IntN(4) > 0
		for range setSize * setCount {
			s := &server{
				name: fmt.Sprint("node-", len(c.servers)+1), pool: getPoolName(pool),
				storage: newStorage(diskCount, hasSSD), shardAccesses: make(chan struct{}),
			}
			s.setSyncDelay(c.syncDelay)
			if seed%11 < 4 {
				s.timings[firstDisk].seekTime, s.timings[secondDisk].seekTime = hardDiskSeekTime, hardDiskSeekTime
			}
			c.servers = append(c.servers, s)
		}
	}
	return c
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func getPoolName(index int) string { return fmt.Sprint("pool-", index+1) }

func (c *cluster) logf(format string, args ...any) {
	c.logger.Warn("SIMULATION: " + fmt.Sprintf(format, args...))
}

func (c *cluster) getPoolServers(pool string) []*server {
	return slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool { return s.pool != pool })
}

func (c *cluster) getServer(name string) *server {
	return c.servers[slices.IndexFunc(c.servers, func(s *server) bool { return s.name == name })]
}

func (c *cluster) dialEndpoint(_, endpoint string) (net.Conn, error) {
	name, _, err := net.SplitHostPort(endpoint)
	if err != nil {
		return nil, err
	}
	return c.getServer(name).process.Load().dial()
}

// start starts those of servers that are off.
func (c *cluster) start(servers ...*server) {
	for _, s := range servers {
		if s.process.Load() != nil {
			continue
		}
		s.outageID.Store(0)
		c.network.Resume(s.getAddress())
		p := &process{
			connections: make(chan net.Conn), stopped: make(chan struct{}), tier: c.tierTransport, tierHang: &c.tierHang, server: s,
		}
		var catalogFS drive.FS
		var drives []node.DriveConfig
		for index, device := range s.storage {
			filesystem := serverFS{device, s, &s.timings[index], p.stopped}
			if device != nil && index == ssdIndex {
				catalogFS = filesystem
			} else if device != nil {
				drives = append(drives, node.DriveConfig{Path: devicePaths[index], FS: filesystem})
			}
		}
		s.endHangs() // A start reads and writes the devices, and the test's goroutine must not wait for them.
		logger := c.logger.With("server", s.name)
		var err error
		p.Node, err = node.Start(node.Config{
			Name:               s.name,
			Network:            c.network.NewHost(s.getAddress()),
			ListenAddress:      s.getAddress(),
			Endpoint:           s.getEndpoint(),
			Join:               []string{c.servers[0].getAddress(), c.servers[len(c.servers)-1].getAddress()},
			Drives:             drives,
			CatalogFS:          catalogFS,
			Secret:             "simulation",
			RootKeys:           c.rootKeys,
			CacheBytes:         1 << 20,
			LogBytes:           c.logBytes,
			MigrationLimits:    c.migrationLimits,
			TierTransport:      p,
			WebhookTransport:   webhookTransport{&c.webhooks, p.stopped},
			SiteTransport:      siteTransport{c.otherSite, p.stopped},
			LateUploadWindow:   10 * time.Second,
			QuarantineDuration: c.quarantineDuration,
			Now:                s.readClock,
			Logger:             logger,
		})
		require.NoError(c.test, err, "start %s", s.name)
		if c.usesRelays {
			p.GetTransport().AlwaysAskForRelays()
		}
		p.httpServer.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			defer c.reportPanic()
			p.ServeHTTP(writer, request)
		})
		c.background.Go(func() { _ = p.httpServer.Serve(p) }) // always returns the error of its closing
		s.process.Store(p)
	}
}

// reportPanic fails the test for a handler's panic, which net/http would only log.
func (c *cluster) reportPanic() {
	if cause := recover(); cause != nil {
		if cause != http.ErrAbortHandler {
			c.test.Errorf("HTTP handler panicked: %v\n%s", cause, debug.Stack())
		}
		panic(http.ErrAbortHandler)
	}
}

// crash cuts the power of all given servers at once. Their goroutines end later,
// disconnected and on a copy of the disk that is then discarded.
func (c *cluster) crash(servers ...*server) {
	var processes []*process
	for _, s := range servers {
		if p := s.process.Swap(nil); p != nil {
			c.network.Crash(s.getAddress())
			c.beginOutage(s)
			processes = append(processes, p)
		}
	}
	random := newRandom(c.random.Uint64()) // keeps the schedule independent of the disks' contents
	for _, s := range servers {
		s.storage = s.cloneAfterPowerLoss(random)
	}
	for _, p := range processes { // This ends their hangs, which must not happen before the disks are copied.
		require.NoError(c.test, errors.Join(p.Close(), p.httpServer.Close()))
		c.background.Go(func() { _ = p.Node.Close() }) // reports injected I/O errors
	}
}

func (c *cluster) beginOutage(s *server) {
	c.outageCount++
	s.outageID.Store(c.outageCount)
}

// findNewestNode returns a reachable member with the newest map, starting the search at index first, or nil.
func (c *cluster) findNewestNode(first int) (newest *node.Node) {
	for i := range c.servers {
		s := c.servers[(first+i)%len(c.servers)]
		if p := s.process.Load(); p != nil && s.outageID.Load() == 0 && p.GetServices() != nil {
			agent := p.GetAgent()
			if agent.GetMap().IsMember(agent.GetNodeID()) &&
				(newest == nil || agent.GetMap().Epoch > newest.GetAgent().GetMap().Epoch) {
				newest = p.Node
			}
		}
	}
	return newest
}

// drawServer returns a random server or, half of the time, a server that leads a set.
func (c *cluster) drawServer() *server {
	first, preferLeader := c.random.IntN(len(c.servers)), c.random.IntN(2) == 0
	for i := 0; preferLeader && i < len(c.servers); i++ {
		if s := c.servers[(first+i)%len(c.servers)]; s.leadsAnySet() {
			return s
		}
	}
	return c.servers[first]
}

func (s *server) leadsAnySet() bool {
	p := s.process.Load()
	return p != nil && p.GetServices() != nil && slices.ContainsFunc(p.GetAgent().GetMap().Sets, func(set clustermap.Set) bool {
		local := p.GetServices().CatalogServer.GetSet(set.ID)
		return local != nil && local.Group().IsLeader()
	})
}

// getAgent and getMap require a running member.
func (c *cluster) getAgent() *control.Agent { return c.findNewestNode(0).GetAgent() }
func (c *cluster) getMap() *clustermap.Map  { return c.getAgent().GetMap() }

// waitUntil fails the test unless check returns nil within conditionTimeout of simulated time.
func (c *cluster) waitUntil(description string, check func() error) {
	c.test.Helper()
	c.logf("waiting until %s", description)
	start := time.Now()
	for err := check(); err != nil; err = check() {
		c.collectGarbage()
		if time.Since(start) > conditionTimeout {
			c.test.Fatalf("timeout waiting until %s: %v", description, err)
		}
		time.Sleep(min(20*time.Millisecond+time.Since(start)/4, 2*time.Second))
	}
}

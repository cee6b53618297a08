package simulation

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/catalog/catalogserver"
	"github.com/poolstore/poolstore/internal/clustermap"
	"github.com/poolstore/poolstore/internal/control"
	"github.com/poolstore/poolstore/internal/drive/drivetest"
	"github.com/poolstore/poolstore/internal/replica"
	"github.com/poolstore/poolstore/internal/tier/tiertest"
)

var (
	firstSeedFlag    = flag.Uint64("first-seed", 1, "first seed of each scenario")
	seedCountFlag    = flag.Uint64("seeds", 4, "number of seeds of each scenario")
	logDirectoryFlag = flag.String("log-dir", "", "directory for the logs of failed seeds; the default is a temporary file for each")
	keepLogsFlag     = flag.Bool("keep-logs", false, "write the logs of passing seeds too")
	faultsFlag       = flag.String("faults", "", "comma-separated names of the only faults to draw from")
)

const (
	accessKey          = "SIMULATIONACCESSKEY"
	secretKey          = "simulation-secret-key-0123456789"
	tierName           = "COLD"
	storedVersionCount = 120
	requestsPerSecond  = 10
	faultRoundCount    = 5
)

func TestSeeds(t *testing.T) { runSeeds(t, "simulation", runSeed) }

// createLog gives concurrent runs of one seed different files, unless they name the same -log-dir.
func createLog(name string) (*os.File, error) {
	if *logDirectoryFlag == "" {
		return os.CreateTemp("", name+"-*.log")
	}
	return os.Create(filepath.Join(*logDirectoryFlag, name+".log"))
}

// seedProcesses leaves most cores to the other packages' tests.
var seedProcesses = make(chan struct{}, 4)

// runSeeds gives each seed a process. Pebble's row writer keeps channels in a global sync.Pool, which synctest bubbles cannot share.
func runSeeds(t *testing.T, logName string, run func(*testing.T, uint64, *slog.Logger)) {
	if *seedCountFlag == 1 {
		t.Run(fmt.Sprint(*firstSeedFlag), func(t *testing.T) { runSeedInBubble(t, logName, *firstSeedFlag, run) })
		return
	}
	t.Parallel()
	arguments := []string{
		"-test.run=^" + t.Name() + "$", "-test.timeout=20m", "-seeds=1",
		"-log-dir=" + *logDirectoryFlag, fmt.Sprint("-keep-logs=", *keepLogsFlag), "-faults=" + *faultsFlag,
	}
	for seed := *firstSeedFlag; seed < *firstSeedFlag+*seedCountFlag; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			seedProcesses <- struct{}{}
			defer func() { <-seedProcesses }()
			output, err := exec.CommandContext(t.Context(), os.Args[0], append(arguments, fmt.Sprint("-first-seed=", seed))...).CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.NotContains(t, string(output), "no tests to run")
		})
	}
}

func runSeedInBubble(t *testing.T, logName string, seed uint64, run func(*testing.T, uint64, *slog.Logger)) {
	cryptotest.SetGlobalRandom(t, seed)
	runtime.GC() // Two collections empty the pool of an earlier scenario.
	runtime.GC()
	log, err := createLog(fmt.Sprintf("%s-%d", logName, seed))
	require.NoError(t, err)
	defer func() {
		require.NoError(t, log.Close())
		if t.Failed() || *keepLogsFlag {
			t.Logf("log of all nodes: %s", log.Name())
		} else {
			require.NoError(t, os.RemoveAll(log.Name()))
		}
	}()
	synctest.Test(t, func(t *testing.T) { run(t, seed, slog.New(slog.NewTextHandler(log, nil))) })
	lines, err := os.ReadFile(log.Name())
	require.NoError(t, err)
	for _, message := range []string{catalogserver.DivergenceMessage, replica.ViolationMessage} {
		require.False(t, bytes.Contains(lines, []byte(message)), message)
	}
}

func runSeed(t *testing.T, seed uint64, logger *slog.Logger) {
	ctx, cancel := context.WithCancel(t.Context())
	o := &operator{cluster: newCluster(ctx, t, seed, logger)}
	defer o.shutDown(cancel)
	o.createCluster(seed)
	o.network.SetRequestObserver(o.requests.record)
	overwriters := o.createOverwriters()
	if seed%3 == 1 {
		o.losePowerAfterWrites(overwriters)
		o.uploadWithoutParity()
	}

	traffic := o.session.StartTraffic(ctx, bench.TrafficOptions{Rate: requestsPerSecond})
	defer traffic.Stop()
	overwriteContext, stopOverwriters := context.WithCancel(ctx)
	for _, w := range overwriters {
		o.inFlight.Go(func() { w.run(overwriteContext) })
	}
	o.injectFaults(faultRoundCount)
	stopOverwriters()
	o.stopTraffic(traffic)
	o.inFlight.Wait()

	o.waitUntilRedundant()
	o.executeUntilApplied(control.Request{Kind: control.KindThrottle})
	o.waitForRunOrAudit()
	o.sendCommandWithoutOneNode()
	o.scrubSets()
	time.Sleep(time.Second) // followers verify their tables in the background
	o.waitUntilRedundant()  // a damaged replica is copied again before m more nodes may fail
	if seed%3 == 2 {
		o.combineDeviceFaults(overwriters[0], false)
	}
	o.interruptRepair(seed)
	o.finishMoves(seed)
	o.sendLateRequests(finalLateRequests)
	o.checkCommands()
	for _, s := range o.servers { // A transition intent expires by the wall clock, which must not be behind the one that stamped it.
		s.clockOffset.Store(int64(maxClockOffset))
	}
	stored := o.waitUntilNothingIsLeaked()

	for _, w := range overwriters {
		stored.Versions -= w.checkFinalState()
	}
	report := o.auditWithoutRedundancy()
	require.Equal(t, report.VersionCount, stored.Versions, "the catalogs must hold each listed version once")
	o.logf("passed: %s", report)
}

// waitForRunOrAudit is waitForRun without traffic. A run that has lost records never ends, so its failure is followed by an audit.
func (o *operator) waitForRunOrAudit() {
	o.test.Helper()
	hasEnded := false
	defer func() {
		if hasEnded {
			return
		}
		if report, err := o.session.Audit(o.ctx, bench.AuditOptions{ClockTolerance: maxClockOffset + 2*time.Second}); err == nil {
			assert.NoError(o.test, report.Err())
		}
	}()
	o.waitForRun()
	hasEnded = true
}

// shutDown ends every goroutine of a seed. cancel is that of o.ctx.
func (o *operator) shutDown(cancel context.CancelFunc) {
	cancel()
	o.crash(o.servers...)
	o.inFlight.Wait()
	o.background.Wait()
	time.Sleep(time.Minute) // lets the handlers of closed HTTP connections return
}

// createCluster stores versions of every kind in the first pool, then adds the others.
func (o *operator) createCluster(seed uint64) {
	t, key := o.test, clustermap.AccessKey{ID: accessKey, Secret: secretKey}
	o.start(o.servers...)
	o.waitUntil("the cluster is created", func() error {
		request := control.Request{Kind: control.KindClusterInit, Pool: o.getPoolRequest(getPoolName(0)), Key: key}
		return o.send(o.servers[0].process.Load().GetAgent(), o.newCommand(request))
	})
	o.executeUntilApplied(control.Request{Kind: control.KindTierAdd, Name: tierName, Tier: *tiertest.NewConfig(tierName)})
	for pool := 1; pool < poolCount; pool++ {
		o.executeUntilApplied(control.Request{Kind: control.KindPoolAdd, Pool: o.getPoolRequest(getPoolName(pool))})
	}

	workload := bench.Mixed()
	workload.StoredSizes.Max, workload.TrafficSizes.Max = 200<<10, 200<<10
	workload.TieredShare, workload.MultipartShare, workload.Mix[bench.List] = 0.1, 0.05, 4
	workload.KeyCount = uint32(8 * o.random.IntN(2)) // half of the seeds contend for a few keys
	config := bench.Config{
		Credentials: bench.Credentials{AccessKey: key.ID, SecretKey: key.Secret}, Dial: o.dialEndpoint,
		Directory: t.TempDir(), Seed: seed, Workload: workload, Connections: len(o.servers), TierName: tierName,
	}
	for _, s := range o.servers {
		config.Endpoints = append(config.Endpoints, s.getEndpoint())
	}
	session, err := bench.Open(config)
	require.NoError(t, err)
	require.NoError(t, session.CreateBucket(o.ctx))
	_, err = session.Load(o.ctx, storedVersionCount)
	require.NoError(t, err)
	o.executeUntilApplied(control.Request{Kind: control.KindLifecycleScan})
	require.NoError(t, session.Snapshot(o.ctx))
	if o.random.IntN(3) > 0 { // a slow walk overlaps more faults and requests
		o.executeUntilApplied(
			control.Request{Kind: control.KindThrottle, Throttle: clustermap.Throttle{BytesPerSecond: 100_000}})
	}
	o.session, o.workload = session, workload
}

// finishMoves retires a pool, unless only one remains, and moves every record to
// its owner. There is no fault, so no client may see an error.
func (o *operator) finishMoves(seed uint64) {
	requests := []control.Request{{Kind: control.KindRebalanceStart}}
	if pools := append(
		listPools(o.getMap(), clustermap.PoolDraining),
		listPools(o.getMap(), clustermap.PoolActive)...); len(
		pools,
	) > 1 {
		hasCorruption := seed%3 == 0
		if hasCorruption { // It would also hit the stripes of the clients' open extents, which nothing reads back.
			o.waitUntil("all extents are closed and repaired", o.checkExtentsClosed)
		}
		if seed%5 == 0 {
			o.evictServers(o.getPoolServers(pools[0])[:o.parityShards])
		}
		if seed%6 == 2 {
			// The commonest reason to rebalance. The pool stays full until it is retired.
			o.setPoolFill(pools[0], 0.97)
			time.Sleep(o.drawDuration(20 * time.Second))
			if len(listPools(o.getMap(), clustermap.PoolDraining)) == 0 {
				requests = append(requests, requests[0])
			}
		}
		request := control.Request{Kind: control.KindDecommissionStart, Name: pools[0]}
		if !hasCorruption || !o.moveToCorruptingDrives(request) {
			requests = slices.Insert(requests, len(requests)-1, request)
		}
	}
	o.useMemberEndpoints()
	ctx, cancel := context.WithTimeout(o.ctx, 75*time.Millisecond)
	defer cancel()
	traffic := o.session.StartTraffic(ctx, bench.TrafficOptions{Rate: 1500})
	defer traffic.Stop()
	time.Sleep(time.Duration(o.random.Int64N(int64(15 * time.Millisecond))))
	o.checkRedundancy() // of the writes that have just been acknowledged
	for _, request := range requests {
		o.completeRun(request)
	}
	assert.NoError(o.test, traffic.Stop().Err(), "client errors without a fault")
	o.executeUntilApplied(control.Request{Kind: control.KindLifecycleScan})
}

func (o *operator) useMemberEndpoints() {
	var endpoints []string
	for _, s := range o.servers {
		if o.isMemberEverywhere(s) {
			endpoints = append(endpoints, s.getEndpoint())
		}
	}
	require.NoError(o.test, o.session.SetEndpoints(endpoints))
}

// losePowerAfterWrites drops what all nodes have not synced of the last few writes. Everything
// older is written back first, so a missing fsync loses those writes and not the whole cluster.
func (o *operator) losePowerAfterWrites(overwriters []*overwriter) {
	for _, s := range o.servers {
		s.forEach((*drivetest.FS).SyncAll)
	}
	o.startBurst(20*time.Millisecond, o.workload)
	for _, w := range overwriters {
		w.sendWrite(http.MethodPut, "before the power loss")
	}
	o.logf("power loss of all after writes")
	o.restart(o.servers...)
	for _, w := range overwriters {
		o.waitUntil("an overwritten key is read", w.checkBody)
	}
}

// evictServers destroys servers and evicts their nodes.
func (o *operator) evictServers(servers []*server) {
	o.crash(servers...)
	request := control.Request{Kind: control.KindNodeEvict}
	for _, s := range servers {
		request.Nodes = append(request.Nodes, s.name)
	}
	o.executeUntilApplied(request)
}

// moveToCorruptingDrives starts a run while every copy is damaged beyond its
// parity. If the sources do not keep their versions, the audit cannot read them.
func (o *operator) moveToCorruptingDrives(request control.Request) (isCompleted bool) {
	setCorruption := func(isEnabled bool) {
		o.logf("silent corruption of new shards: %t", isEnabled)
		for _, s := range o.servers {
			s.corruptsNewShards.Store(isEnabled && s.pool != request.Name)
		}
	}
	setCorruption(true)
	o.executeUntilApplied(request)
	time.Sleep(3 * time.Second)
	setCorruption(false)
	return o.waitForRun().State == control.RunCompleted
}

// auditWithoutRedundancy switches off the retired pools, and as many servers of
// another pool as it has parity shards, and checks the clients' history.
func (o *operator) auditWithoutRedundancy() *bench.Report {
	current := o.getMap()
	for _, pool := range listPools(current, clustermap.PoolRetired) {
		o.crash(o.getPoolServers(pool)...)
	}
	servers := o.getPoolServers(listPools(current, clustermap.PoolActive)[0])
	for _, index := range o.random.Perm(len(servers))[:o.parityShards] {
		o.logf("auditing without %s", servers[index].name)
		o.crash(servers[index])
	}
	report, err := o.session.Audit(o.ctx,
		bench.AuditOptions{Linearizability: true, ClockTolerance: maxClockOffset + 2*time.Second})
	require.NoError(o.test, err, "the audit could not read everything")
	require.NoError(o.test, report.Err())
	require.Zero(o.test, report.UndecidedKeys,
		"the linearizability search reached its limit; %d other keys were proven", report.LinearizableKeys)
	return report
}

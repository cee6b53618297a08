package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
)

const (
	namespaceVariable = "INDEPENDENT_IS_IN_NAMESPACES"
	// A run is no longer stopped once maxRunsPerGoal have been started for its rebalance or decommission.
	maxRunsPerGoal = 4
)

type stressOptions struct {
	options
	dataDirectory       string
	codes               []string
	faultNames          []string
	throttles           []string
	driveCount          int
	initialPoolCount    int
	rebalancePercentage int
	hasSSDs             bool
	hasSecondSite       bool
	historyLength       int
	bulkKeyCount        int
	multipartDelay      time.Duration
	runTimeout          time.Duration

	// These change under stressRun.membershipMutex.
	rootKeyFile, previousRootKeyFile string
}

type pool struct {
	name        string
	index       int64
	parity      int
	servers     []*server
	isAbandoned atomic.Bool
}

// stressRun replaces one pool after another, under load and random faults.
type stressRun struct {
	*stressOptions
	operator
	remote      *server // a cluster of one node, which is the tier and the second site
	histories   *longHistories
	isRunActive atomic.Bool
	slots       map[string]int // by key
	endTime     time.Time      // after which no pool is added
	// lastDamagedPool is the index of the newest pool that may hold a damaged body.
	lastDamagedPool atomic.Int64

	// membershipMutex is held by a fault, and while pools change.
	membershipMutex        sync.Mutex
	pools                  []*pool
	poolCount, serverCount int
	// mayHaveExtraRemoteObjects is set by an abandonment, which leaves them, and by a cut link, which delays uploads past their deletion.
	mayHaveExtraRemoteObjects bool
}

func newStressCommand(outputDirectory *string) *cobra.Command {
	var o stressOptions
	command := &cobra.Command{
		Use: "stress", Args: cobra.NoArgs,
		Short: "Replace pool after pool under load and random faults, and check the history; needs root, nft, xfs_io and loop devices",
		RunE:  func(*cobra.Command, []string) error { o.outputDirectory = *outputDirectory; return runStress(&o) },
	}
	flags := command.Flags()
	flags.StringVar(&o.executable, "poolstore", "poolstore", "the poolstore executable")
	flags.StringVar(&o.dataDirectory, "data", "", "directory of the devices' images, preferably in memory (default: in the output directory)")
	flags.StringSliceVar(&o.codes, "codes", []string{"2+1"}, "erasure codes of the pools, used in turn")
	flags.StringSliceVar(&o.faultNames, "faults", slices.Sorted(maps.Keys(faults)), "kinds of fault")
	flags.StringSliceVar(&o.throttles, "throttles", []string{"auto", "max", "4MiB/s", "16MiB/s"}, "throttles to alternate between")
	flags.IntVar(&o.initialPoolCount, "pools", 2, "pools between two replacements")
	flags.IntVar(&o.rebalancePercentage, "rebalances", 50, "percentage of the decommissions that follow a rebalance")
	flags.IntVar(&o.driveCount, "drives", 2, "drives of each server")
	flags.BoolVar(&o.hasSSDs, "ssds", true, "give each server a catalog-dir")
	flags.BoolVar(&o.hasSecondSite, "second-site", true, "replicate some buckets")
	flags.BoolVar(&o.isEncrypted, "encryption", true, "give each server a root key")
	flags.DurationVar(&o.duration, "duration", 2*time.Minute, "time after which no further pool is added")
	flags.DurationVar(&o.multipartDelay, "multipart-delay", 10*time.Second, "delay before each multipart upload; with none, they add about 12 MB a second")
	flags.DurationVar(&o.runTimeout, "run-timeout", 10*time.Minute, "timeout of a rebalance or a decommission, with its stops and all faults meanwhile")
	flags.IntVar(&o.rate, "rate", 600, "operations per second, on short histories and again on long ones")
	flags.IntVar(&o.preloadCount, "preload", 4000, "writes to short histories before the first move")
	flags.IntVar(&o.prefixCount, "prefixes", 200, "prefixes per bucket, of 8 keys each")
	flags.IntVar(&o.historyLength, "history-length", 5000, "initial versions of each key with a long history")
	flags.IntVar(&o.bulkKeyCount, "bulk-keys", 10000, "further keys, with one small version each")
	return command
}

// enterNamespaces runs this command again with its own network, mounts and processes, which all end with it.
func enterNamespaces() error {
	unshare, lookErr := exec.LookPath("unshare")
	self, err := os.Executable()
	if err := errors.Join(lookErr, err); err != nil {
		return err
	}
	environment := append(os.Environ(), namespaceVariable+"=true", "AWS_EC2_METADATA_DISABLED=true", "POOLSTORE_CLUSTER_SECRET="+rand.Text())
	secretKey := rand.Text()
	for _, prefix := range []string{"POOLSTORE_", "POOLSTORE_TIER_", "POOLSTORE_SITE_"} {
		environment = append(environment, prefix+"ACCESS_KEY=INDEPENDENTCHECK", prefix+"SECRET_KEY="+secretKey)
	}
	return syscall.Exec(unshare, append([]string{unshare, "--net", "--mount-proc", "--pid", "--fork", "--kill-child", self}, os.Args[1:]...), environment)
}

// runStress keeps the images of a failed run's devices.
func runStress(o *stressOptions) (err error) {
	for _, name := range o.faultNames {
		if faults[name] == nil {
			return fmt.Errorf("unknown fault %q in --faults", name)
		}
	}
	if os.Getenv(namespaceVariable) == "" {
		return enterNamespaces()
	}
	if o.dataDirectory == "" {
		o.dataDirectory = filepath.Join(o.outputDirectory, "data")
	}
	log.SetFlags(log.Ltime | log.Lmicroseconds)
	credentials := slices.DeleteFunc(os.Environ(), func(variable string) bool { return !strings.HasPrefix(variable, "POOLSTORE_") })
	if err := errors.Join(os.Mkdir(o.outputDirectory, 0o755), os.Mkdir(o.dataDirectory, 0o755)); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(filepath.Join(o.outputDirectory, "credentials.sh"), []byte(strings.Join(credentials, "\n")), 0o600),
		runTool("ip", "link", "set", "lo", "up"), runTool("nft", packetFilter)); err != nil {
		return err
	}
	r := &stressRun{stressOptions: o}
	o.endpoints = []string{newServer(1, o, nil).getEndpoint()}
	err = runRecorded(o.options, func(_ options, c *client) error {
		r.operator = operator{o.executable, c}
		return r.run()
	})
	servers := append(r.listMembers(), r.remote)
	for _, s := range servers {
		s.kill()
	}
	if err = errors.Join(err, runCheck(o.outputDirectory, nil, false)); err != nil {
		return err
	}
	return errors.Join(runOnEach(servers, (*server).destroy), os.Remove(o.dataDirectory))
}

func (r *stressRun) run() (err error) {
	if r.isEncrypted {
		if r.rootKeyFile, err = r.createRootKeyFile(); err != nil {
			return err
		}
	}
	remoteOptions := *r.stressOptions
	remoteOptions.driveCount, remoteOptions.hasSSDs = 1, false
	r.remote = newServer(remoteIndex, &remoteOptions, r.client.recorder)
	if err := errors.Join(r.remote.drives[0].create(), r.remote.start(nil)); err != nil {
		return err
	}
	if err := errors.Join(r.connectToRemote().repeatCommand("cluster init --nodes 1 --set-size 1"), r.addPools(r.initialPoolCount)); err != nil {
		return err
	}
	if err := r.requireCommands(rebalanceStart, "rebalance status --wait"); err != nil {
		return err
	}
	w := newWorkload(r.client, r.prefixCount)
	w.multipartDelay = r.multipartDelay
	r.histories = newLongHistories(w)
	if err := errors.Join(w.preload(r.preloadCount), r.histories.preload(r.historyLength, r.bulkKeyCount),
		r.configureTier(r.remote.getEndpoint(), listWorkloadRules()), r.writePlaintextMarkers(), r.configureEvents(), r.configureSecondSite()); err != nil {
		return err
	}
	if slices.Contains(r.faultNames, "lost-set") || slices.Contains(r.faultNames, "lost-pool") {
		r.inspectSlots(w)
	}
	log.Print("preload finished")
	r.endTime = time.Now().Add(r.duration)
	s := scenario{operator: r.operator, workload: w}
	defer startTask(s.requestScans)()
	stopLoad := startTask(func(ctx context.Context) {
		var loads sync.WaitGroup
		loads.Go(func() { w.runLoad(ctx, r.rate) })
		loads.Go(func() { r.histories.runLoad(ctx, r.rate) })
		loads.Go(func() { r.changeAccess(ctx) })
		loads.Wait()
	})
	ctx, stopFaults := context.WithCancel(context.Background())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.injectFaults(ctx) })
	group.Go(func() error { defer stopFaults(); return r.replacePools(ctx) })
	err = group.Wait()
	stopLoad()
	if err != nil {
		r.runCommand("status")
		r.runCommand(migrationFailures)
		return err
	}
	return r.auditCluster(s)
}

// auditCluster reads every version with m servers of each pool off, and then at the second site.
func (r *stressRun) auditCluster(s scenario) error {
	log.Print("audit")
	_, err := r.chooseExpendable(r.chooseParity)
	for _, p := range r.pools { // The objects of interrupted transitions stay while any set keeps extents.
		r.releaseExtents(r.listSets(p))
	}
	if err := errors.Join(err, s.finishExpiration(), r.waitForEvents(), r.auditSecondSite()); err != nil {
		return err
	}
	stopped, err := r.chooseExpendable(r.chooseParity)
	if err := errors.Join(err, killServers(stopped, "kill")); err != nil {
		return err
	}
	r.setEndpoints(slices.DeleteFunc(r.listMembers(), func(s *server) bool { return slices.Contains(stopped, s) }))
	r.tierEndpoint = r.remote.getEndpoint()
	err = errors.Join(auditBuckets(r.options, r.client, append(listBucketNames(), historiesBucket)), r.healCluster(),
		r.repeatCommand("node check "+stopped[0].getName()), runScrub(r.options, r.client), r.requireNoPlaintext(r.listMembers()))
	if r.mayHaveExtraRemoteObjects {
		return err
	}
	return errors.Join(err, runTierAudit(r.options, r.client))
}

// connectToRemote returns an operator whose commands are not recorded.
func (r *stressRun) connectToRemote() operator {
	return operator{r.options.executable, r.client.connectToTier(r.remote.getEndpoint())}
}

func (r *stressRun) listMembers() []*server {
	return slices.Concat(mapItems(r.pools, func(p *pool) []*server { return p.servers })...)
}

func (r *stressRun) setEndpoints(servers []*server) {
	endpoints := mapItems(servers, (*server).getEndpoint)
	r.client.endpoints.Store(&endpoints)
}

func (r *stressRun) startServers(servers []*server) error {
	peerAddresses := mapItems(r.listMembers(), (*server).getPeerAddress)
	return runOnEach(servers, func(s *server) error { return s.start(peerAddresses) })
}

// addPools adds pools until there are poolCount.
func (r *stressRun) addPools(poolCount int) (err error) {
	r.membershipMutex.Lock()
	defer r.membershipMutex.Unlock()
	for err == nil && len(r.pools) < poolCount {
		err = r.addPool()
	}
	return err
}

func (r *stressRun) getOldestPool() *pool {
	r.membershipMutex.Lock()
	defer r.membershipMutex.Unlock()
	return r.pools[0]
}

func (r *stressRun) isEnding() bool { return time.Now().After(r.endTime) }

func (r *stressRun) addPool() error {
	p, code, dataShards := &pool{name: fmt.Sprint("pool-", r.poolCount+1), index: int64(r.poolCount + 1)}, r.codes[r.poolCount%len(r.codes)], 0
	if _, err := fmt.Sscanf(code, "%d+%d", &dataShards, &p.parity); err != nil {
		return fmt.Errorf("%q in --codes is not of the form 4+2: %w", code, err)
	}
	for range dataShards + p.parity {
		r.serverCount++
		p.servers = append(p.servers, newServer(r.serverCount, r.stressOptions, r.client.recorder))
	}
	r.pools, r.poolCount = append(r.pools, p), r.poolCount+1
	if err := errors.Join(runOnEach(listDevices(p.servers, (*server).listDevices), device.create), r.startServers(p.servers)); err != nil {
		return err
	}
	verb := map[bool]string{true: "cluster init", false: "pool add"}[r.poolCount == 1]
	err := r.repeatCommand(fmt.Sprintf("%s %s --name %s --nodes %d --parity %d", verb, joinNames(p.servers), p.name, len(p.servers), p.parity))
	r.setEndpoints(r.listMembers())
	return err
}

// removeOldestPool deletes the devices of p, which is retired, as soon as its report allows that.
func (r *stressRun) removeOldestPool(p *pool) error {
	r.membershipMutex.Lock()
	defer r.membershipMutex.Unlock()
	if p.isAbandoned.Load() {
		return nil
	}
	for startTime := time.Now(); !r.runCommand("migration report " + p.name).parseOutput().SafeToPowerOff; time.Sleep(time.Second) {
		if time.Since(startTime) > recoveryTimeout {
			return fmt.Errorf("%s is not safe to power off %s after its decommission", p.name, recoveryTimeout)
		}
	}
	r.pools = r.pools[1:]
	r.setEndpoints(r.listMembers())
	markDegraded(p.servers, faultStop)
	log.Printf("%s is retired", p.name)
	return errors.Join(r.requireNoPlaintext(p.servers), runOnEach(p.servers, (*server).destroy), r.repeatCommand("pool remove "+p.name))
}

// replacePools goes on after the duration until no pool can hold a damaged body.
func (r *stressRun) replacePools(ctx context.Context) error {
	for p := r.getOldestPool(); !r.isEnding() || p.index <= r.lastDamagedPool.Load(); p = r.getOldestPool() {
		err := r.addPools(r.initialPoolCount + 1)
		if err == nil && mathrand.IntN(100) < r.rebalancePercentage {
			err = r.completeRun(ctx, rebalanceStart, p)
		}
		if err == nil {
			err = r.completeRun(ctx, "decommission start "+p.name, p)
		}
		if err == nil {
			err = r.removeOldestPool(p)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// completeRun returns when a run of startLine has completed, or oldest is abandoned. Meanwhile it changes the throttle, and stops and reverses the run.
func (r *stressRun) completeRun(ctx context.Context, startLine string, oldest *pool) error {
	defer r.isRunActive.Store(false)
	previousID := r.getRun(ctx).RunID
	isOwn := func(run runStatus) bool {
		return run.RunID > previousID && strings.TrimSpace(run.Kind+" start "+run.Pool) == startLine
	}
	changeTime, resolvedID := time.Now(), previousID
	for startTime := time.Now(); time.Since(startTime) < r.runTimeout && ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		run := r.getRun(ctx)
		isActive := run.RunID > previousID && run.State != "stopped" && !run.hasEnded()
		r.isRunActive.Store(isActive)
		switch {
		case oldest.isAbandoned.Load():
			return nil
		case run.State == "failed" && run.FailedVersions > 0 && run.RunID > resolvedID:
			if err := r.resolveFailures(); err != nil {
				return err
			}
			resolvedID = run.RunID
		case run.State == "completed" && isOwn(run):
			log.Printf("run %d has completed, and moved %d versions", run.RunID, run.MovedVersions)
			return nil
		case !isActive:
			isReversal := run.State == "stopped" && run.Kind == "decommission" && mathrand.IntN(2) == 0
			r.runCommand("migration throttle " + chooseOne(r.throttles...))
			r.runCommand(map[bool]string{true: rebalanceStart, false: startLine}[isReversal])
			changeTime = time.Now().Add(mathrand.N(15 * time.Second))
		case time.Now().Before(changeTime):
		case !isOwn(run) || run.RunID < previousID+maxRunsPerGoal && mathrand.IntN(2) == 0:
			r.runCommand(strings.TrimSpace(run.Kind + " stop " + run.Pool))
			changeTime = time.Now().Add(mathrand.N(15 * time.Second))
		default:
			r.runCommand("migration throttle " + chooseOne(r.throttles...))
			changeTime = time.Now().Add(mathrand.N(15 * time.Second))
		}
	}
	return errors.Join(ctx.Err(), fmt.Errorf("%q has not completed", startLine))
}

// getRun waits for a status, at most for recoveryTimeout.
func (r *stressRun) getRun(ctx context.Context) runStatus {
	for startTime := time.Now(); ; time.Sleep(time.Second) {
		if run := r.runCommand("status").parseOutput().Run; run.RunID != 0 || ctx.Err() != nil || time.Since(startTime) > recoveryTimeout {
			return run
		}
	}
}

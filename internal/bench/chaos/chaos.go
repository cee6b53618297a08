// Package chaos injects faults into a cluster of real poolstore processes under
// S3 traffic, while rebalances and decommissions start, stop and reverse.
//
// A run fails if the audit finds a discrepancy, a key's history is not
// linearizable, a start or stop takes effect without every node, a node exits
// by itself, a request fails outside a fault, or the cluster cannot finish a
// decommission afterwards without moving much more than it planned.
package chaos

import (
	"context"
	"errors"
	"fmt"
	"log"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/bench/volume"
	"github.com/poolstore/poolstore/internal/devcluster"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	recoveryTimeout   = time.Minute
	completionTimeout = 5 * time.Minute
	minFaultDuration  = 2 * time.Second
	maxFaultDuration  = 7 * time.Second
	// faultGap keeps the requests that one fault affects apart from those of the next.
	faultGap = 4 * time.Second
)

// Config describes a run.
type Config struct {
	Cluster      target.Config
	Session      bench.Config // without endpoints and credentials
	Log          *log.Logger
	VersionCount int64
	Rate         float64
	Duration     time.Duration // after which no fault begins
	Faults       []string      // names from ListFaultNames
	// Throttle slows the moves, so that faults hit them. Empty means no moves during faults.
	Throttle string
	// AvoidFaultyNodes moves the clients to other nodes before each fault, to
	// measure what requests through healthy nodes experience.
	AvoidFaultyNodes bool
	// Tier, if not nil, receives the workload's tiered share.
	Tier *target.Tier
}

type runner struct {
	Config
	cluster *devcluster.Cluster
	nodes   []*devcluster.Node // those that have not been switched off
	cli     *target.CLI
	session *bench.Session
	network network
	// schedule draws the faults, so a seed repeats them. adaptive draws the
	// choices that depend on the cluster's state.
	schedule, adaptive *rand.Rand
	unreliable         map[string][]*devcluster.Node // by pool
	flipped            []*devcluster.Node            // may have damage that no read has found yet
	unwritable         []*devcluster.Node            // until the current fault ends
	faults             []fault
	volumes            volume.Set // nil if no fault needs them
	nearlyFull         []*devcluster.Node
	faultEnds          []func() error // of the current resource faults
	slowSession        *bench.Session // nil without the fault slow-clients
	uploadSession      *bench.Session // nil until the fault steady-staging
	slowTraffic        *bench.Traffic
	areClientsSlow     atomic.Bool
	refusalCount       int
	document           report.Document
}

// Run returns what was measured, also after a failure. The caller must check Document.Err.
func Run(ctx context.Context, config Config) (_ *report.Document, err error) {
	config.Session.BacksOffOnSlowDown = false
	r := &runner{
		Config: config, network: network{proxies: map[string]bool{}}, unreliable: map[string][]*devcluster.Node{},
		schedule: rand.New(rand.NewPCG(config.Session.Seed, 1)), adaptive: rand.New(rand.NewPCG(config.Session.Seed, 2)),
	}
	r.faults, err = findFaults(config.Faults)
	if err != nil {
		return &r.document, err
	}
	if slices.ContainsFunc(r.faults, func(kind fault) bool { return kind.needsVolumes }) {
		r.volumes = volume.Set{}
	}
	if r.Cluster.CatalogDirectory == "" && config.Session.Seed%4 != 0 { // Most machines have an SSD.
		r.Cluster.CatalogDirectory = filepath.Join(r.Cluster.Directory, "ssd")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() {
		_ = r.healNetwork()
		err = errors.Join(err, r.endResourceFaults())
		if r.cluster != nil {
			err = errors.Join(err, devcluster.KillNodes(r.cluster.Nodes...))
		}
		err = errors.Join(err, r.volumes.Unmount())
	}()
	if err := r.startCluster(ctx); err != nil {
		return &r.document, err
	}
	if err := r.storeVersions(ctx); err != nil {
		return &r.document, err
	}
	return &r.document, r.runTraffic(ctx)
}

func (r *runner) hasFault(name string) bool {
	return slices.ContainsFunc(r.faults, func(kind fault) bool { return kind.name == name })
}

// prepareNodes mounts the volumes of the first nodeCount nodes, and adds proxies for their two ports each.
func (r *runner) prepareNodes(ctx context.Context, nodeCount int) (err error) {
	if r.volumes != nil {
		ssdBytes := int64(volumeBytes)
		if r.hasFault(steadyStagingName) {
			ssdBytes = smallSSDBytes
		}
		err = r.volumes.MountNodes(r.Cluster.GetDevConfig(r.cli), nodeCount, volumeBytes, ssdBytes)
	}
	for offset := 0; offset < 2*nodeCount && err == nil; offset++ {
		err = r.network.addProxy(ctx, fmt.Sprint("127.0.0.1:", r.Cluster.BasePort+offset))
	}
	return err
}

func (r *runner) startCluster(ctx context.Context) (err error) {
	r.cli, err = target.NewCLI(r.Cluster.Binary)
	if err != nil {
		return err
	}
	if err := r.prepareNodes(ctx, r.Cluster.Pools*r.Cluster.Nodes); err != nil {
		return err
	}
	config := r.Cluster.GetDevConfig(r.cli)
	config.Environment = []string{"POOLSTORE_ADVERTISE_HOST=" + proxyHost}
	r.cluster, err = devcluster.Up(ctx, config, r.Cluster.Pools, r.Cluster.GetShape())
	if err != nil {
		return err
	}
	r.nodes = slices.Clone(r.cluster.Nodes)
	r.Session.Endpoints = devcluster.ListURLs(r.nodes)
	r.Session.Credentials = bench.Credentials{AccessKey: r.cluster.AccessKey, SecretKey: r.cluster.SecretKey}
	r.cli.SetCluster(r.Session.Endpoints, r.Session.Credentials)
	r.session, err = bench.Open(r.Session)
	return err
}

func (r *runner) storeVersions(ctx context.Context) (err error) {
	r.Log.Printf("storing %d versions", r.VersionCount)
	r.document.Load, err = target.StoreVersions(ctx, r.session, r.VersionCount, r.cli, r.Tier)
	if err != nil {
		return err
	}
	if r.hasFault("slow-clients") {
		if err := r.openSlowSession(ctx); err != nil {
			return err
		}
	}
	return r.addPool(ctx)
}

func (r *runner) addPool(ctx context.Context) error {
	if err := r.prepareNodes(ctx, len(r.cluster.Nodes)+r.Cluster.Nodes); err != nil {
		return err
	}
	return target.RetryUntil(ctx, recoveryTimeout, func() error {
		name, err := r.cluster.AddPool(ctx, r.Cluster.GetShape())
		if err != nil {
			return err
		}
		r.Log.Printf("added %s", name)
		r.nodes = append(r.nodes, r.cluster.GetPoolNodes(name)...)
		return r.directClients(r.nodes)
	})
}

func (r *runner) directClients(nodes []*devcluster.Node) error {
	r.cli.SetCluster(devcluster.ListURLs(nodes), r.Session.Credentials)
	err := r.session.SetEndpoints(devcluster.ListURLs(nodes))
	if err == nil && r.slowSession != nil {
		err = r.slowSession.SetEndpoints(devcluster.ListURLs(nodes))
	}
	return err
}

func (r *runner) listOtherNodes(excluded []*devcluster.Node) []*devcluster.Node {
	return slices.DeleteFunc(slices.Clone(r.nodes),
		func(node *devcluster.Node) bool { return slices.Contains(excluded, node) })
}

func (r *runner) switchOff(retiredPools []string) error {
	retired := r.cluster.GetPoolNodes(retiredPools...)
	r.nodes = r.listOtherNodes(retired)
	return errors.Join(r.directClients(r.nodes), applyToEach(retired, (*devcluster.Node).Kill))
}

func (r *runner) runTraffic(ctx context.Context) error {
	faults := slices.Clone(r.faults)
	traffic := r.session.StartTraffic(ctx, bench.TrafficOptions{Rate: r.Rate})
	var err error
	// Every kind of fault occurs once before any occurs again.
	for round, end := 0, time.Now().Add(r.Duration); len(faults) > 0 && err == nil && time.Now().Before(end); round++ {
		if round%len(faults) == 0 {
			r.schedule.Shuffle(len(faults), func(i, j int) { faults[i], faults[j] = faults[j], faults[i] })
		}
		if err = r.runRound(ctx, faults[round%len(faults)]); err == nil {
			err = r.checkRunHasNotFailed(ctx)
		}
	}
	if err == nil {
		r.Log.Printf("%d faults injected, %d commands correctly without effect; finishing a decommission",
			len(r.document.Faults), r.refusalCount)
		err = errors.Join(r.finishMoves(ctx), r.checkProcesses())
	}
	r.document.Traffic = traffic.Stop()
	if err != nil {
		return err
	}
	if err := r.removeRedundancy(ctx); err != nil {
		return err
	}
	verdict, err := r.session.Audit(ctx, bench.AuditOptions{Linearizability: true})
	if err == nil {
		r.document.Audit = verdict
	}
	for _, session := range []*bench.Session{r.slowSession, r.uploadSession} {
		if err != nil || session == nil {
			continue
		}
		if verdict, err = session.Audit(ctx, bench.AuditOptions{Linearizability: true}); err == nil {
			r.document.Audit.Merge(verdict)
		}
	}
	return errors.Join(err, r.checkProcesses())
}

// removeRedundancy kills as many nodes of each pool as it has parity shards, once the cluster
// calls that safe. It spares the nodes whose drives were rebuilt, so the audit depends on them.
func (r *runner) removeRedundancy(ctx context.Context) error {
	var killed []*devcluster.Node
	namesByPool := map[string][]string{}
	reliable := r.listOtherNodes(slices.Concat(slices.Collect(maps.Values(r.unreliable))...))
	for _, node := range slices.Concat(r.flipped, reliable) {
		if len(namesByPool[node.Pool]) < r.Cluster.Parity && slices.Contains(r.nodes, node) &&
			!slices.Contains(killed, node) {
			killed, namesByPool[node.Pool] = append(killed, node), append(namesByPool[node.Pool], node.Name)
		}
	}
	for pool := range namesByPool {
		nodes := slices.DeleteFunc(slices.Clone(killed), func(node *devcluster.Node) bool { return node.Pool != pool })
		if err := r.waitUntilStoppable(ctx, nodes); err != nil {
			return err
		}
	}
	r.Log.Printf("auditing without %v", namesByPool)
	r.nodes = r.listOtherNodes(killed)
	return errors.Join(r.directClients(r.nodes), devcluster.KillNodes(killed...))
}

func (r *runner) waitUntilStoppable(ctx context.Context, nodes []*devcluster.Node) error {
	arguments := []string{"node", "check"}
	for _, node := range nodes {
		arguments = append(arguments, node.Name)
	}
	return target.RetryUntil(ctx, completionTimeout, func() error {
		_, err := r.cli.Run(ctx, arguments...)
		return err
	})
}

func (r *runner) checkProcesses() error {
	return applyToEach(r.nodes, func(node *devcluster.Node) error {
		if node.IsRunning() {
			return nil
		}
		return fmt.Errorf("%s exited by itself; see %s", node.Name, node.LogPath)
	})
}

func (r *runner) chooseNodes(kind fault) []*devcluster.Node {
	pool := r.nodes[int(r.schedule.Float64()*float64(len(r.nodes)))].Pool
	nodes, count := r.cluster.GetPoolNodes(pool), 1+r.schedule.IntN(r.Cluster.Parity)
	r.schedule.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	switch kind.scope {
	case wholeCluster:
		return r.nodes
	case wholePool:
		return nodes
	case unreliableNodes, unreliableNodesFirst:
		if r.unreliable[pool] == nil {
			r.unreliable[pool] = nodes[:r.Cluster.Parity]
		}
		if kind.scope == unreliableNodes {
			return r.unreliable[pool][:count]
		}
		return slices.Concat(r.unreliable[pool], slices.DeleteFunc(slices.Clone(nodes), func(node *devcluster.Node) bool {
			return slices.Contains(r.unreliable[pool], node)
		}))
	default:
		return nodes[:count]
	}
}

func describeFault(kind fault, nodes []*devcluster.Node) string {
	words := []string{kind.name}
	if kind.scope == wholePool {
		words = append(words, nodes[0].Pool)
	} else if kind.scope != wholeCluster {
		for _, node := range nodes {
			words = append(words, node.Name)
		}
	}
	return strings.Join(words, " ")
}

// prepareRound replaces a pool that has been retired, and usually leaves a move running.
func (r *runner) prepareRound(ctx context.Context) (clusterState, error) {
	if err := errors.Join(wait.Sleep(ctx, faultGap), r.checkProcesses()); err != nil || r.Throttle == "" {
		return clusterState{}, err
	}
	state, err := r.readState(ctx)
	if err == nil {
		err = errors.Join(r.switchOff(state.retired), r.setThrottle(ctx, r.Throttle))
	}
	if err == nil && len(state.serving) <= minServingPools {
		err = r.addPool(ctx)
	}
	for commandCount := r.adaptive.IntN(3); err == nil && (commandCount > 0 || commandCount > -2 && !state.isMoving()); commandCount-- {
		_ = r.sendCommand(ctx, r.chooseCommand(state)) // It is refused if the run has just ended.
		err = wait.Sleep(ctx, time.Duration(r.adaptive.Int64N(int64(time.Second))))
		if err == nil {
			state, err = r.readState(ctx)
		}
		if !state.isMoving() && r.adaptive.IntN(4) == 0 {
			break
		}
	}
	return state, err
}

// runRound injects one fault. A start or stop races with it, follows it, or neither.
func (r *runner) runRound(ctx context.Context, kind fault) error {
	state, err := r.prepareRound(ctx)
	if err != nil {
		return err
	}
	nodes, timing := r.chooseNodes(kind), r.schedule.IntN(3)
	duration := minFaultDuration + time.Duration(r.schedule.Float64()*float64(maxFaultDuration-minFaultDuration))
	if others := r.listOtherNodes(nodes); r.AvoidFaultyNodes && len(others) > 0 {
		if err := r.directClients(others); err != nil {
			return err
		}
	}
	var racing sync.WaitGroup
	defer racing.Wait()
	if next := r.chooseCommand(state); timing == 0 && r.Throttle != "" {
		racing.Go(func() { _ = r.sendCommand(ctx, next) }) // Any outcome is allowed.
		time.Sleep(time.Duration(r.adaptive.Int64N(int64(100 * time.Millisecond))))
	}

	interval := report.Interval{Name: describeFault(kind, nodes), Start: time.Now()}
	defer func() {
		interval.End = time.Now()
		r.document.Faults = append(r.document.Faults, interval)
	}()
	r.Log.Printf("%s (move running: %t)", interval.Name, state.isMoving())
	if err := kind.inject(ctx, r, nodes); err != nil {
		return fmt.Errorf("%s: %w", interval.Name, err)
	}
	hasResourceFault := kind.isResource
	if second, isDrawn := r.drawSecondFault(kind); isDrawn {
		secondNodes := r.chooseNodes(second)
		interval.Name, hasResourceFault = interval.Name+" + "+describeFault(second, secondNodes), true
		r.Log.Printf("+ %s", describeFault(second, secondNodes))
		if err := second.inject(ctx, r, secondNodes); err != nil {
			return fmt.Errorf("%s: %w", interval.Name, err)
		}
	}
	if hasResourceFault {
		duration *= resourceDurationFactor
	}
	end, checkUnchanged := time.Now().Add(duration), func() error { return nil }
	if timing == 1 && r.Throttle != "" && kind.unreachable && kind.scope != wholeCluster {
		r.cli.SetCluster(devcluster.ListURLs(r.listOtherNodes(nodes)), r.Session.Credentials)
		checkUnchanged, err = r.expectRefusal(ctx, state)
		if err != nil {
			return err
		}
	}
	err = errors.Join(wait.Sleep(ctx, time.Until(end)), r.endFault(ctx, nodes))
	if err == nil && hasResourceFault {
		err = r.waitForResources(ctx)
	}
	if err != nil {
		return fmt.Errorf("after %s: %w", interval.Name, err)
	}
	return checkUnchanged()
}

func (r *runner) endFault(ctx context.Context, nodes []*devcluster.Node) error {
	err := errors.Join(r.endResourceFaults(), r.fillNearlyFullPool(), devcluster.KillNodes(r.unwritable...))
	r.unwritable = nil
	return errors.Join(err, r.healNetwork(), applyToEach(nodes, (*devcluster.Node).Resume),
		r.cluster.StartNodes(ctx, nodes...), r.stopSlowClients(), r.directClients(r.nodes))
}

// drawSecondFault returns a resource fault for a third of the other faults. It begins after
// the first and ends before it, because a process cannot be killed while its device is frozen.
func (r *runner) drawSecondFault(first fault) (second fault, isDrawn bool) {
	second, isDrawn = r.faults[r.schedule.IntN(len(r.faults))], !first.isResource
	return second, isDrawn && second.isResource
}

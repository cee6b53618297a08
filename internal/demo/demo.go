// Package demo runs the main job on a temporary local cluster: under live traffic
// it adds a pool, rebalances, decommissions the oldest pool and audits every version.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/devcluster"
)

const (
	tierName       = "COLD"
	tierBucket     = "cold-storage"
	tieringTimeout = time.Minute
	// moveDuration is roughly how long the throttle stretches each move, so that
	// clients change many keys while those keys are moving.
	moveDuration = 8 * time.Second
)

// Config configures Run.
type Config struct {
	VersionCount int64
	Rate         float64 // client requests per second during the moves
	Output       io.Writer
}

// Result is the outcome of a demo.
type Result struct {
	RequestCount int64         `json:"request_count"`
	ErrorCount   int64         `json:"error_count"`
	Audit        *bench.Report `json:"audit"`
}

type demo struct {
	Config
	directory     string
	cluster, tier *devcluster.Cluster
	session       *bench.Session
	stored        *bench.Report
	traffic       *bench.Traffic
	result        Result
}

// Run returns an error unless every request succeeded and the audit is clean. It
// stops its processes and deletes its data in every case.
func Run(ctx context.Context, config Config) (result Result, err error) {
	d, start := &demo{Config: config}, time.Now()
	if d.directory, err = os.MkdirTemp("", "poolstore-demo-"); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, d.removeClusters()) }()
	steps := []struct {
		title string
		run   func(context.Context) error
	}{
		{"Start two pools of 6 node processes (4+2), and a second cluster as the remote tier", d.startClusters},
		{"Store plain, multipart, tagged, locked and tiered versions, and delete markers", d.storeVersions},
		{"Start live writes, deletes and reads, and add a third pool", d.addPool},
		{"Rebalance onto the new pool, throttled so that clients race the move", d.rebalancePools},
		{"Decommission the oldest pool", d.decommissionPool},
		{"Kill the oldest pool's nodes and audit every version against the clients' record", d.auditVersions},
	}
	for index, step := range steps {
		d.printLine("\n[%d/%d] %s", index+1, len(steps), step.title)
		if err := step.run(ctx); ctx.Err() != nil {
			return d.result, errors.New("demo was interrupted")
		} else if err != nil {
			return d.result, err
		}
	}
	d.printLine("\nPASSED in %s: no client error, and no version lost, duplicated, reordered or changed.", time.Since(start).Round(time.Second))
	return d.result, nil
}

func (d *demo) printLine(format string, arguments ...any) {
	_, _ = fmt.Fprintf(d.Output, format+"\n", arguments...)
}

func (d *demo) removeClusters() error {
	if d.traffic != nil {
		d.traffic.Stop()
	}
	var errs []error
	for _, cluster := range []*devcluster.Cluster{d.cluster, d.tier} {
		if cluster != nil {
			errs = append(errs, devcluster.KillNodes(cluster.Nodes...))
		}
	}
	return errors.Join(append(errs, os.RemoveAll(d.directory))...)
}

// runCommands shows and runs command lines exactly as an operator would type them.
func (d *demo) runCommands(ctx context.Context, lines ...string) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	for _, line := range lines {
		d.printLine("$ poolstore %s", line)
		command := exec.CommandContext(ctx, executable, strings.Fields(line)...)
		command.Env = append(append(os.Environ(), d.cluster.GetCLIEnvironment()...), "POOLSTORE_TIER_SECRET_KEY="+d.tier.SecretKey)
		command.Stdout, command.Stderr = d.Output, d.Output
		if err := command.Run(); err != nil {
			return fmt.Errorf("poolstore %s: %w", line, err)
		}
	}
	return nil
}

func (d *demo) createBucket(ctx context.Context, cluster *devcluster.Cluster, config bench.Config) (*bench.Session, error) {
	config.Endpoints, config.Credentials = cluster.GetURLs(), bench.Credentials{AccessKey: cluster.AccessKey, SecretKey: cluster.SecretKey}
	config.Directory, config.Seed = filepath.Join(d.directory, "record-"+config.Bucket), rand.Uint64()
	config.BacksOffOnSlowDown = true
	session, err := bench.Open(config)
	if err != nil {
		return nil, err
	}
	return session, session.CreateBucket(ctx)
}

func (d *demo) startClusters(ctx context.Context) (err error) {
	if d.cluster, err = devcluster.Up(ctx, devcluster.Config{Directory: filepath.Join(d.directory, "cluster"), HasRootKey: true}, 2, devcluster.DefaultShape); err != nil {
		return err
	}
	tierShape := devcluster.PoolShape{NodeCount: 3, DriveCount: 1, SetSize: 3, Parity: 1}
	if d.tier, err = devcluster.Up(ctx, devcluster.Config{Directory: filepath.Join(d.directory, "tier")}, 1, tierShape); err != nil {
		return err
	}
	if _, err := d.createBucket(ctx, d.tier, bench.Config{Bucket: tierBucket}); err != nil {
		return err
	}
	return d.runCommands(ctx, fmt.Sprintf("tier add %s --url %s --bucket %s --access-key %s", tierName, d.tier.Nodes[0].GetURL(), tierBucket, d.tier.AccessKey))
}

func (d *demo) storeVersions(ctx context.Context) (err error) {
	if d.session, err = d.createBucket(ctx, d.cluster, bench.Config{Bucket: "archive", Workload: bench.Mixed(), TierName: tierName}); err != nil {
		return err
	}
	loaded, err := d.session.Load(ctx, d.VersionCount)
	if err != nil {
		return err
	}
	if err := errors.Join(loaded.Err(), d.runCommands(ctx, "lifecycle scan")); err != nil {
		return err
	}
	if err := d.waitForTiering(ctx); err != nil {
		return err
	}
	d.printLine("Stored %s versions (%s), including %s delete markers and %s tiered versions.", humanize.Comma(d.stored.VersionCount),
		humanize.IBytes(uint64(d.stored.ByteCount)), humanize.Comma(d.stored.MarkerCount), humanize.Comma(d.stored.TieredCount))
	return d.session.Snapshot(ctx)
}

// waitForTiering returns when the number of tiered versions is positive and has stopped growing.
func (d *demo) waitForTiering(ctx context.Context) (err error) {
	var previousCount int64
	for start := time.Now(); time.Since(start) < tieringTimeout || previousCount > 0; time.Sleep(500 * time.Millisecond) {
		if d.stored, err = d.session.CountVersions(ctx); err != nil || previousCount > 0 && d.stored.TieredCount == previousCount {
			return err
		}
		previousCount = d.stored.TieredCount
	}
	return fmt.Errorf("no version reached tier %s within %s", tierName, tieringTimeout)
}

func (d *demo) addPool(ctx context.Context) error {
	d.traffic = d.session.StartTraffic(ctx, bench.TrafficOptions{Rate: d.Rate})
	if _, err := d.cluster.AddPool(ctx, devcluster.DefaultShape); err != nil {
		return err
	}
	return errors.Join(d.session.SetEndpoints(d.cluster.GetURLs()), d.runCommands(ctx, "pool list"))
}

func (d *demo) rebalancePools(ctx context.Context) error {
	// Each of the two runs moves a third of the data.
	kibibytesPerSecond := max(1024, int64(float64(d.stored.ByteCount/3/1024)/moveDuration.Seconds()))
	return d.runCommands(ctx, fmt.Sprintf("migration throttle %dKiB/s", kibibytesPerSecond), "rebalance start --wait", "pool list")
}

func (d *demo) decommissionPool(ctx context.Context) error {
	return d.runCommands(ctx, "decommission start pool-1 --wait", "pool list", "migration report")
}

func (d *demo) auditVersions(ctx context.Context) (err error) {
	remaining := devcluster.ListURLs(d.cluster.GetPoolNodes("pool-2", "pool-3"))
	if err := errors.Join(d.session.SetEndpoints(remaining), devcluster.KillNodes(d.cluster.GetPoolNodes("pool-1")...)); err != nil {
		return err
	}
	time.Sleep(time.Second) // the traffic continues without the retired pool
	traffic := d.traffic.Stop()
	d.result.RequestCount, d.result.ErrorCount = traffic.RequestCount, traffic.ErrorCount
	d.printLine("Clients sent %s requests during the moves, and %s failed.", humanize.Comma(traffic.RequestCount), humanize.Comma(traffic.ErrorCount))
	if d.result.Audit, err = d.session.Audit(ctx, bench.AuditOptions{Linearizability: true}); err != nil {
		return err
	}
	d.printLine("%s", d.result.Audit)
	return errors.Join(traffic.Err(), d.result.Audit.Err())
}

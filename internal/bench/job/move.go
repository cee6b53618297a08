// Package job runs whole benchmarks on a local cluster: the main job of adding
// and retiring a pool, single-operation throughput, and the disk's roofline.
package job

import (
	"context"
	"errors"
	"log"
	"time"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/target"
	"github.com/poolstore/poolstore/internal/wait"
)

const (
	oldestPool     = "pool-1"
	restartTimeout = 3 * time.Minute
)

// Move is the main job: store versions, add a pool, and under traffic rebalance,
// decommission the oldest pool and stop its nodes; then audit.
type Move struct {
	Cluster          target.PooledCluster
	Session          *bench.Session
	Log              *log.Logger
	VersionCount     int64
	Rate             float64       // operations per second; 0 moves an idle cluster
	Baseline         time.Duration // time with no move, before and after each, to compare latency and costs with
	ColdCache        bool
	Audit            bench.AuditOptions
	Tier             *target.Tier  // if not nil, receives the workload's tiered share
	Throttle         string        // if not empty, the argument of `migration throttle`
	Disks            *Disks        // nil unless each drive has a disk of its own
	PartitionCount   int           // if not 0, all keys fall into so many of the catalog's partitions
	EvictionInterval time.Duration // if not 0, how often the sources' drives lose their page cache during a move
	SkipsRebalance   bool
	SkipsNewPool     bool          // implies SkipsRebalance
	Limit            time.Duration // if not 0, a move that takes longer is the last, and the audit runs while it continues

	document report.Document
	baseline usage
}

// Run returns what was measured, also after a failure.
func (m *Move) Run(ctx context.Context) (*report.Document, error) {
	if err := m.prepareCluster(ctx); err != nil {
		return &m.document, err
	}
	err := m.moveUnderTraffic(ctx)
	if ctx.Err() == nil { // A failed move must not damage anything either.
		err = errors.Join(err, m.auditHistory(ctx))
	}
	return &m.document, err
}

func (m *Move) prepareCluster(ctx context.Context) (err error) {
	m.Log.Printf("storing %d versions", m.VersionCount)
	var cli *target.CLI
	if poolstore, ok := m.Cluster.(*target.Poolstore); ok {
		cli = poolstore.CLI
	} else if m.Tier != nil || m.Throttle != "" || m.PartitionCount > 0 {
		return errors.New("a tier, a throttle or a partition count can be set only for poolstore")
	}
	if m.Throttle != "" {
		if _, err := cli.Run(ctx, "migration", "throttle", m.Throttle); err != nil {
			return err
		}
	}
	if err := m.restrictPartitions(ctx); err != nil {
		return err
	}
	m.document.Load, err = target.StoreVersions(ctx, m.Session, m.VersionCount, cli, m.Tier)
	if err != nil {
		return err
	}
	if !m.SkipsNewPool {
		m.Log.Print("adding a pool")
		if err := m.Cluster.AddPool(ctx); err != nil {
			return err
		}
	}
	if m.Disks != nil {
		err = m.prepareDisks(ctx)
	} else if m.Baseline > 0 { // The load's compactions are no cost of the move.
		_, err = waitUntilIdle(ctx, m.Cluster)
	}
	return errors.Join(err, m.Session.SetEndpoints(target.ListEndpoints(m.Cluster, "")))
}

// prepareDisks also restarts the nodes of a cold run, so that neither their caches nor their memory are the load's.
func (m *Move) prepareDisks(ctx context.Context) error {
	if poolstore, ok := m.Cluster.(*target.Poolstore); ok && m.ColdCache {
		err := drainStaging(ctx, poolstore)
		if err == nil {
			m.Log.Print("restarting the nodes")
			err = poolstore.RestartNodes(ctx)
		}
		if err == nil {
			err = target.RetryUntil(ctx, restartTimeout, func() error { return checkHealth(ctx, poolstore) })
		}
		if err != nil {
			return err
		}
	}
	return m.Disks.beginMeasurement(ctx, m.Cluster)
}

func (m *Move) restrictPartitions(ctx context.Context) error {
	if m.PartitionCount == 0 {
		return nil
	}
	if err := m.Session.CreateBucket(ctx); err != nil {
		return err
	}
	accepts, err := m.Cluster.(*target.Poolstore).NewPartitionFilter(ctx, m.Session.GetBucket(), m.PartitionCount)
	if err == nil {
		m.Session.SetKeyFilter(accepts)
	}
	return err
}

func (m *Move) moveUnderTraffic(ctx context.Context) (err error) {
	stopTraffic := func() {}
	if m.Rate > 0 {
		m.Log.Printf("sending %.0f operations per second with no move", m.Rate)
		traffic := m.Session.StartTraffic(ctx, bench.TrafficOptions{Rate: m.Rate})
		stopTraffic = func() { m.document.Traffic = traffic.Stop() }
		defer stopTraffic()
	}
	if err := m.measureBaseline(ctx); err != nil {
		return err
	}
	moves := []target.Move{{}, {Pool: oldestPool}}
	if m.SkipsRebalance || m.SkipsNewPool {
		moves = moves[1:]
	}
	for _, move := range moves {
		if err := m.runPhase(ctx, move); errors.Is(err, errors.ErrUnsupported) {
			m.Log.Printf("skipped: %v", err)
		} else if err != nil {
			return err
		} else if m.document.Phases[len(m.document.Phases)-1].IsUnfinished {
			m.Log.Printf("the %s has reached its time limit of %v", move.GetName(), m.Limit)
			return nil
		}
	}
	m.Log.Printf("stopping the nodes of %s", oldestPool)
	if _, staysOnline := m.Cluster.(*target.Poolstore); !staysOnline {
		stopTraffic()
	}
	if err := m.Session.SetEndpoints(target.ListEndpoints(m.Cluster, oldestPool)); err != nil {
		return err
	}
	return errors.Join(m.Cluster.StopPool(ctx, oldestPool), wait.Sleep(ctx, 2*time.Second))
}

func (m *Move) auditHistory(ctx context.Context) error {
	m.Log.Print("auditing")
	if err := m.Disks.setTiming(false); err != nil {
		return err
	}
	verdict, err := m.Session.Audit(ctx, m.Audit)
	if err == nil {
		m.document.Audit = verdict
	}
	return err
}

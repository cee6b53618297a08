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

const oldestPool = "pool-1"

// Move is the main job: store versions, add a pool, and under traffic rebalance,
// decommission the oldest pool and stop its nodes; then audit.
type Move struct {
	Cluster      target.PooledCluster
	Session      *bench.Session
	Log          *log.Logger
	VersionCount int64
	Rate         float64       // operations per second; 0 moves an idle cluster
	Baseline     time.Duration // traffic with no move, before and after each, to compare latency with
	ColdCache    bool
	Audit        bench.AuditOptions
	Tier         *target.Tier // if not nil, receives the workload's tiered share
	Throttle     string       // if not empty, the argument of `migration throttle`
	Disks        *Disks       // nil unless each drive has a disk of its own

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
	} else if m.Tier != nil || m.Throttle != "" {
		return errors.New("a tier or a throttle can be set only for poolstore")
	}
	if m.Throttle != "" {
		if _, err := cli.Run(ctx, "migration", "throttle", m.Throttle); err != nil {
			return err
		}
	}
	m.document.Load, err = target.StoreVersions(ctx, m.Session, m.VersionCount, cli, m.Tier)
	if err != nil {
		return err
	}
	m.Log.Print("adding a pool")
	if err := m.Cluster.AddPool(ctx); err != nil {
		return err
	}
	if m.Disks != nil {
		if err := m.Disks.beginMeasurement(ctx, m.Cluster); err != nil {
			return err
		}
	}
	return m.Session.SetEndpoints(target.ListEndpoints(m.Cluster, ""))
}

func (m *Move) moveUnderTraffic(ctx context.Context) (err error) {
	stopTraffic := func() {}
	if m.Rate > 0 {
		m.Log.Printf("sending %.0f operations per second with no move", m.Rate)
		traffic := m.Session.StartTraffic(ctx, bench.TrafficOptions{Rate: m.Rate})
		stopTraffic = func() { m.document.Traffic = traffic.Stop() }
		defer stopTraffic()
		m.baseline, err = measureUsage(m.Cluster, func() error { return wait.Sleep(ctx, report.WarmUp+m.Baseline) })
		if err != nil {
			return err
		}
	}
	for _, move := range []target.Move{{}, {Pool: oldestPool}} {
		if err := m.runPhase(ctx, move); errors.Is(err, errors.ErrUnsupported) {
			m.Log.Printf("skipped: %v", err)
		} else if err != nil {
			return err
		}
		if m.Rate > 0 {
			if err := wait.Sleep(ctx, m.Baseline); err != nil {
				return err
			}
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

func (m *Move) runPhase(ctx context.Context, move target.Move) error {
	spaceBefore, err := measureDiskSpace(m.Cluster)
	if err == nil && m.ColdCache {
		err = evictPageCache(m.Cluster)
	}
	if err != nil {
		return err
	}
	m.Log.Printf("starting the %s", move.GetName())
	var phase report.Phase
	used, err := m.Disks.measureUsage(m.Cluster, func() (err error) {
		phase, err = target.RunMove(ctx, m.Cluster, move)
		return err
	})
	if len(phase.Samples) == 0 {
		return err
	}
	if m.baseline.seconds > 0 {
		used.TrafficCores = m.baseline.CPUSeconds / m.baseline.seconds
	}
	spaceAfter, spaceErr := measureDiskSpace(m.Cluster)
	err = errors.Join(err, spaceErr)
	for pool, before := range spaceBefore {
		used.FreedBytes += max(before-spaceAfter[pool], 0)
	}
	if m.Disks != nil {
		used.RooflineBytesPerSecond = m.Disks.getMoveLimit(m.Cluster, move)
	}
	phase.Cost = &used.Cost
	m.document.Phases = append(m.document.Phases, phase)
	m.Log.Printf("moved %d versions in %.1f s", phase.GetMoved().Versions, phase.GetSeconds())
	if poolstore, ok := m.Cluster.(*target.Poolstore); ok && err == nil {
		var pools []byte
		pools, err = poolstore.Run(ctx, "pool", "list")
		m.Log.Printf("pools:\n%s", pools)
	}
	return err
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

package main

import (
	"errors"
	"fmt"
	"log"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/job"
	"github.com/poolstore/poolstore/internal/bench/target"
)

type moveCommand struct {
	*cobra.Command
	local  localFlags
	output outputFlags
	move   job.Move
}

func newMoveCommand() *moveCommand {
	m := &moveCommand{}
	m.Command = &cobra.Command{
		Use:   "move",
		Short: "Start a local cluster, add a pool, rebalance, decommission the oldest pool, stop its nodes and audit",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return m.local.runOnCluster(command, m.runJob) },
	}
	flags := m.Flags()
	m.local.registerFlags(flags, 1024, 30*time.Second)
	m.local.registerWorkload(flags, "small")
	m.local.registerShape(flags, 2)
	m.local.registerDrives(flags)
	m.local.registerStore(flags, "poolstore or minio")
	m.local.registerTier(flags, false)
	m.output.registerWithPlot(flags)
	registerAuditFlags(flags, &m.move.Audit, 0.05)
	flags.Int64Var(&m.move.VersionCount, "versions", 1_000_000, "number of versions stored before the moves")
	flags.Float64Var(&m.move.Rate, "rate", 5000, "operations per second during the moves; 0 for an idle cluster")
	flags.DurationVar(&m.move.Baseline, "baseline", 15*time.Second,
		"time with no move, before and after each, that latency and costs are compared with")
	flags.IntVar(&m.move.PartitionCount, "partitions", 0,
		"use only keys that fall into so many of the catalog's 64 partitions, to make those dense (default: all)")
	flags.BoolVar(&m.move.SkipsRebalance, "no-rebalance", false, "decommission the oldest pool directly")
	flags.BoolVar(&m.move.SkipsNewPool, "no-new-pool", false, "add no pool, and only decommission the oldest into the others")
	flags.DurationVar(&m.move.Limit, "move-limit", 0,
		"if a move takes longer, report the rate that it has reached, audit and end (default: no limit)")
	flags.BoolVar(&m.move.ColdCache, "cold", false, "evict the cluster's files from the page cache before each move")
	flags.DurationVar(&m.move.EvictionInterval, "evict-every", 0,
		"evict the sources' drives from the page cache this often during a move, as if the nodes had no spare memory")
	flags.StringVar(&m.move.Throttle, "throttle", "",
		"poolstore's migration throttle: auto, max or a rate such as 50MiB/s")
	flags.StringSliceVar(&m.local.poolParents, "minio-pool-dirs", nil,
		"a `directory` for each MinIO pool, the added one included; its rebalance needs a filesystem for each")
	return m
}

func (m *moveCommand) runJob(cluster target.Cluster, config bench.Config, progress *log.Logger) (err error) {
	ctx := m.Context()
	var hasPools bool
	m.move.Cluster, hasPools = cluster.(target.PooledCluster)
	if !hasPools {
		return fmt.Errorf("store %s has no pools to move between", m.local.cluster.Store)
	}
	m.move.Log, m.move.Tier, m.move.Disks = progress, m.local.tier, m.local.disks
	m.move.Session, err = openLoggedSession(ctx, config, progress)
	if err != nil {
		return err
	}
	document, err := m.move.Run(ctx)
	return errors.Join(err, m.output.publishReport(m.Command, document))
}

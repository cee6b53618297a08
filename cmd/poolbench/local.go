package main

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/job"
	"github.com/poolstore/poolstore/internal/bench/target"
)

const defaultRooflineGiB = 4

// localFlags describe a cluster that a command starts, uses and deletes.
type localFlags struct {
	clientFlags
	cluster         target.Config
	parentDirectory string
	poolParents     []string
	keep            bool
	roofline        bool
	useTier         bool
	tier            *target.Tier
	catalogParent   string
	driveParents    []string
	hardDisks       *hardDiskFlags // nil outside the hdd commands
	disks           *job.Disks     // nil unless each drive has a disk of its own
}

func (l *localFlags) registerShape(flags *pflag.FlagSet, poolCount int) {
	flags.StringVar(&l.cluster.Binary, "binary", "",
		"the store's program (default: poolstore beside poolbench; otherwise found on PATH)")
	flags.StringVar(&l.parentDirectory, "dir", os.TempDir(),
		"the run's data goes in a new subdirectory of this `directory`")
	flags.BoolVar(&l.cluster.HasAuditLogs, "audit-log", false, "give each poolstore node an audit log")
	flags.BoolVar(&l.cluster.HasRootKey, "encryption", false, "give poolstore a root key, so that it encrypts bodies and secrets")
	flags.BoolVar(&l.keep, "keep", false, "keep the data, logs and record")
	flags.IntVar(&l.cluster.Pools, "pools", poolCount, "number of pools at the start")
	flags.IntVar(&l.cluster.Nodes, "nodes", 6, "processes per pool")
	flags.IntVar(&l.cluster.SetSize, "set-size", 0, "drives per erasure set (default --nodes)")
	flags.IntVar(&l.cluster.Parity, "parity", 2, "parity shards per set")
	flags.IntVar(&l.cluster.BasePort, "base-port", 19000, "first loopback port")
	flags.StringVar(&l.catalogParent, "catalog-dir", "",
		"the nodes' catalog-dirs go in a new subdirectory of this `directory`")
}

func (l *localFlags) registerDrives(flags *pflag.FlagSet) {
	flags.IntVar(&l.cluster.Drives, "drives", 1, "drives per process")
	flags.StringSliceVar(&l.driveParents, "drive-dirs", nil,
		"a `directory` on a disk of its own for each drive, the added pool's included; each gets a new subdirectory")
}

func (l *localFlags) registerStore(flags *pflag.FlagSet, choices string) {
	flags.StringVar(&l.cluster.Store, "store", "poolstore", choices)
	flags.BoolVar(&l.roofline, "roofline", false, "first measure the disk's bandwidth with 4 GiB")
}

func (l *localFlags) registerTier(flags *pflag.FlagSet, enabled bool) {
	flags.BoolVar(&l.useTier, "tier", enabled,
		"transition the workload's tiered share to a second poolstore cluster first")
}

func createRunDirectory(parent string) (string, error) {
	parent, err := filepath.Abs(parent)
	err = errors.Join(err, os.MkdirAll(parent, 0o755))
	if err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "poolbench")
}

// runInDirectory calls action with a client configuration whose record, like
// l.cluster's data, is in a new directory.
func (l *localFlags) runInDirectory(command *cobra.Command, action func(bench.Config, *log.Logger) error) (err error) {
	progress := newProgressLog(command)
	config, err := l.buildConfig(progress)
	if err != nil {
		return err
	}
	var directories []string
	catalogParent := cmp.Or(l.catalogParent, l.parentDirectory)
	for _, parent := range slices.Concat([]string{l.parentDirectory, catalogParent}, l.poolParents, l.driveParents) {
		directory, err := createRunDirectory(parent)
		if err != nil {
			return errors.Join(err, removeDirectories(directories))
		}
		directories = append(directories, directory)
	}
	if !l.keep {
		cleanUp, startErr := startCleanup(directories)
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, cleanUp()) }()
	}
	directory := directories[0]
	if l.catalogParent != "" || l.hardDisks != nil && !l.hardDisks.omitsCatalogDirectory {
		l.cluster.CatalogDirectory = directories[1]
	}
	l.cluster.PoolDirectories = directories[2 : 2+len(l.poolParents)]
	l.cluster.DriveDirectories = directories[2+len(l.poolParents):]
	config.Directory, l.cluster.Directory = filepath.Join(directory, "record"), filepath.Join(directory, "cluster")
	l.cluster.SetSize = cmp.Or(l.cluster.SetSize, l.cluster.Nodes)
	config.AllowSkippedMarkers = strings.EqualFold(l.cluster.Store, "minio")
	if len(l.driveParents) > 0 || l.hardDisks != nil {
		l.disks = &job.Disks{SetSize: l.cluster.SetSize, Parity: l.cluster.Parity}
	}
	if l.hardDisks != nil {
		err = l.hardDisks.prepareDisks(command, l, &config, filepath.Join(directory, "disks"))
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, l.disks.Close()) }()
	}
	if l.useTier {
		l.tier, err = target.StartTier(command.Context(),
			target.Config{Binary: l.cluster.Binary, Directory: filepath.Join(directory, "tier"), BasePort: l.cluster.BasePort})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, l.tier.Close()) }()
		config.TierName, l.cluster.BasePort = target.TierName, l.cluster.BasePort+target.TierPortCount
	}
	progress.Printf("starting %d pools of %d processes in %s", l.cluster.Pools, l.cluster.Nodes, l.cluster.Directory)
	return action(config, progress)
}

// runOnCluster calls action with a new cluster, and a client configuration that points to it.
func (l *localFlags) runOnCluster(
	command *cobra.Command, action func(target.Cluster, bench.Config, *log.Logger) error,
) error {
	return l.runInDirectory(command, func(config bench.Config, progress *log.Logger) (err error) {
		cluster, err := target.Start(command.Context(), l.cluster)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, cluster.Close()) }()
		if l.roofline {
			if err := l.printRoofline(command, defaultRooflineGiB); err != nil {
				return err
			}
		}
		config.Endpoints, config.Credentials = target.ListEndpoints(cluster, ""), cluster.GetCredentials()
		return action(cluster, config, progress)
	})
}

func (l *localFlags) printRoofline(command *cobra.Command, sizeGiB uint16) error {
	if l.cluster.Parity >= l.cluster.SetSize {
		return fmt.Errorf("--parity %d must be less than --set-size %d", l.cluster.Parity, l.cluster.SetSize)
	}
	roofline, err := job.MeasureRoofline(command.Context(), l.parentDirectory, int64(sizeGiB)<<30)
	if err == nil {
		_, err = fmt.Fprint(command.OutOrStdout(), roofline.Format(l.cluster.SetSize, l.cluster.Parity))
	}
	return err
}

func newDiskCommand() *cobra.Command {
	var local localFlags
	var sizeGiB uint16
	command := &cobra.Command{
		Use: "disk", Short: "Measure a disk's bandwidth, and print the limits that it sets", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return local.printRoofline(command, sizeGiB) },
	}
	command.Flags().StringVar(&local.parentDirectory, "dir", os.TempDir(), "a `directory` on the disk")
	command.Flags().Uint16Var(&sizeGiB, "gib", defaultRooflineGiB,
		"GiB to write; a sustained rate takes more than the cache of the disk or its host holds")
	command.Flags().IntVar(&local.cluster.SetSize, "set-size", 6, "drives per erasure set")
	command.Flags().IntVar(&local.cluster.Parity, "parity", 2, "parity shards per set")
	return command
}

package main

import (
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/hdd"
	"github.com/poolstore/poolstore/internal/bench/job"
	"github.com/poolstore/poolstore/internal/bench/target"
)

var emulatorCommand = []string{"hdd", "mount"}

func isEmulatorCommand(arguments []string) bool {
	return slices.Equal(arguments[:min(len(arguments), len(emulatorCommand))], emulatorCommand)
}

func newHDDCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "hdd", Short: "Run the archive's loads and moves on hard disks, emulated unless --drive-dirs is given",
	}
	command.AddCommand(newHDDMoveCommand(), newHDDServeCommand(), newHDDMountCommand())
	return command
}

// byteCount is a flag such as "30GB" or "512 MiB".
type byteCount int64

func (b *byteCount) String() string { return humanize.Bytes(uint64(*b)) }

func (b *byteCount) Type() string { return "size" }

func (b *byteCount) Set(text string) error {
	value, err := humanize.ParseBytes(strings.TrimSpace(text))
	if err == nil && (value < 1e6 || value > 1e15) {
		err = errors.New("must be from 1 MB to 1 PB")
	}
	*b = byteCount(value)
	return err
}

func registerDiskModel(flags *pflag.FlagSet, config *hdd.Config) {
	*config = hdd.DefaultConfig
	flags.Int64Var(&config.GiB, "disk-gib", config.GiB, "size of each disk; only written blocks take memory")
	flags.DurationVar(&config.SeekTime, "seek", config.SeekTime, "seek and rotation time of a non-sequential request")
	flags.Float64Var(&config.MiBPerSecond, "mib-per-second", config.MiBPerSecond, "sequential rate of each disk")
	flags.Float64Var(&config.Slowdown, "slowdown", config.Slowdown, "multiply every duration of the disks by this factor")
	flags.Var((*byteCount)(&config.SSDBytes), "ssd-size", "give each node's catalog-dir a tmpfs of this size, such as 6GB")
}

func validateDiskModel(config hdd.Config) error {
	if config.GiB == 0 || config.MiBPerSecond == 0 || config.Slowdown == 0 {
		return errors.New("--disk-gib, --mib-per-second and --slowdown must be above 0")
	}
	return nil
}

// hardDiskFlags describe the disks of a local cluster.
type hardDiskFlags struct {
	model                 hdd.Config
	addedPoolCount        int
	maxSize               byteCount
	omitsCatalogDirectory bool
	hasZeroBodies         bool
}

// registerHardDisks gives a command the hard-disk shape: pools of 16 nodes, 12+4, and the archive's sizes.
func (l *localFlags) registerHardDisks(flags *pflag.FlagSet, addedPoolCount int, defaults map[string]string) {
	h := &hardDiskFlags{addedPoolCount: addedPoolCount, maxSize: byteCount(bench.Archive().StoredSizes.Max)}
	l.hardDisks = h
	registerDiskModel(flags, &h.model)
	flags.Var(&h.maxSize, "max-size", "size of the largest body; lower it for a short run")
	flags.BoolVar(&h.omitsCatalogDirectory, "no-ssd", false, "keep the catalogs on the hard disks")
	flags.BoolVar(&h.hasZeroBodies, "zero-bodies", false,
		"store zeros, which take almost no memory; the audit then cannot detect exchanged bytes")
	defaults["nodes"], defaults["parity"], defaults["workload"] = "16", "4", bench.ArchiveFull().Name
	for name, value := range defaults {
		flag := flags.Lookup(name)
		flag.DefValue = value
		cobra.CheckErr(flag.Value.Set(value))
	}
}

// prepareDisks limits the workload's sizes and, unless the drives are given, mounts emulated disks in directory.
func (h *hardDiskFlags) prepareDisks(
	command *cobra.Command, l *localFlags, config *bench.Config, directory string,
) error {
	for _, sizes := range []*bench.Sizes{&config.Workload.StoredSizes, &config.Workload.TrafficSizes} {
		sizes.Max = min(sizes.Max, int64(h.maxSize))
	}
	config.Workload.HasZeroBodies = h.hasZeroBodies
	if hasOneSize := config.Workload.StoredSizes.Sigma == 0; !hasOneSize { // Small bodies need every connection.
		config.LoadConnections = job.DiskLoadConnections
	}
	if err := validateDiskModel(h.model); err != nil {
		return err
	}
	if h.model.SSDBytes > 0 && (h.omitsCatalogDirectory || l.catalogParent != "" || len(l.driveParents) > 0) {
		return errors.New("--ssd-size cannot be combined with --no-ssd, --catalog-dir or --drive-dirs")
	}
	l.disks.BytesPerSecond = h.model.MiBPerSecond * (1 << 20) / h.model.Slowdown
	if len(l.cluster.DriveDirectories) > 0 {
		return nil
	}
	nodeCount := (l.cluster.Pools + h.addedPoolCount) * l.cluster.Nodes
	h.model.Directory, h.model.Count = directory, nodeCount*l.cluster.GetShape().DriveCount
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	emulator := exec.Command(executable, slices.Concat(emulatorCommand, []string{
		directory, fmt.Sprint("--count=", h.model.Count), fmt.Sprint("--disk-gib=", h.model.GiB),
		fmt.Sprint("--seek=", h.model.SeekTime), fmt.Sprint("--mib-per-second=", h.model.MiBPerSecond),
		fmt.Sprint("--slowdown=", h.model.Slowdown),
	})...)
	if h.model.SSDBytes > 0 {
		emulator.Args = append(emulator.Args, fmt.Sprint("--ssd-count=", nodeCount), fmt.Sprint("--ssd-size=", h.model.SSDBytes))
		l.cluster.CatalogDirectory = h.model.GetSSDDirectory()
	}
	emulator.Stderr = command.ErrOrStderr()
	l.disks.Emulator, err = hdd.Start(emulator, directory)
	if err != nil {
		return err
	}
	l.cluster.DriveDirectories = h.model.ListMountPoints()
	if err := l.disks.Emulator.SetTiming(false); err != nil {
		return errors.Join(err, l.disks.Close())
	}
	return nil
}

func newHDDMoveCommand() *cobra.Command {
	m := newMoveCommand()
	m.Short = "Store an archive, add a pool, rebalance and decommission with cold disks, and audit"
	m.local.registerHardDisks(m.Flags(), 1, map[string]string{
		"versions": "40000", "rate": "300", "cold": "true", "timeout": "2m",
	})
	return m.Command
}

func newHDDServeCommand() *cobra.Command {
	var local localFlags
	var load job.DiskLoad
	size, caseNames := byteCount(8e9), job.ListDiskCaseNames()
	const summary = "Measure each kind of load, and the rebuild of a drive, with cold disks"
	command := &cobra.Command{
		Use: "serve [CASE...]", Short: summary,
		Long:      fmt.Sprintf("%s.\n\nCases (default: all): %s.", summary, strings.Join(caseNames, ", ")),
		ValidArgs: caseNames, Args: cobra.OnlyValidArgs,
		RunE: func(command *cobra.Command, names []string) error {
			if len(names) == 0 {
				names = caseNames
			}
			if load.Duration == 0 {
				return errors.New("--duration must be above 0")
			}
			return local.runOnCluster(command, func(cluster target.Cluster, config bench.Config, _ *log.Logger) error {
				load.Cluster, load.Disks, load.Session = cluster.(*target.Poolstore), local.disks, config
				load.ByteCount, load.Output = int64(size), log.New(command.OutOrStdout(), "", 0)
				return load.Run(command.Context(), names)
			})
		},
	}
	flags := command.Flags()
	local.cluster.Store = "poolstore"
	local.registerFlags(flags, 1024, 2*time.Minute)
	local.registerWorkload(flags, "")
	local.registerShape(flags, 2)
	local.registerDrives(flags)
	local.registerHardDisks(flags, 0, map[string]string{})
	flags.Var(&size, "size", "what each case stores first, or uploads")
	flags.DurationVar(&load.WarmUp, "warm-up", 10*time.Second, "duration of the traffic before each measurement")
	flags.DurationVar(&load.Duration, "duration", 30*time.Second, "duration of each measurement of traffic")
	flags.Float64Var(&load.Rate, "rate", 0,
		"requests per second (default: 5000 for bursts, no limit for get, 300 for archive and rebuild-loaded)")
	return command
}

func newHDDMountCommand() *cobra.Command {
	var config hdd.Config
	command := &cobra.Command{
		Use: "mount DIRECTORY", Args: cobra.ExactArgs(1),
		Short: "Mount emulated hard disks at DIRECTORY/disk-1 and so on, until interrupted",
		Long: `Mount emulated hard disks at DIRECTORY/disk-1 and so on, until interrupted.

Needs root, /dev/fuse and mkfs.xfs. The data is kept in memory. Reading
DIRECTORY/images/control returns each disk's counters, and writing "off" or
"on" to it switches the timing.`,
		RunE: func(command *cobra.Command, arguments []string) error {
			if config.Count == 0 {
				return errors.New("--count must be above 0")
			}
			if (config.SSDCount > 0) != (config.SSDBytes > 0) {
				return errors.New("--ssd-count and --ssd-size must be given together")
			}
			if err := validateDiskModel(config); err != nil {
				return err
			}
			config.Directory = arguments[0]
			return hdd.Serve(command.Context(), config, command.OutOrStdout())
		},
	}
	registerDiskModel(command.Flags(), &config)
	command.Flags().IntVar(&config.Count, "count", 18, "number of disks")
	command.Flags().IntVar(&config.SSDCount, "ssd-count", 0, "number of SSDs, at DIRECTORY/ssds/node-1 and so on")
	return command
}

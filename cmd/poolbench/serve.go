package main

import (
	"errors"
	"fmt"
	"log"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/job"
	"github.com/poolstore/poolstore/internal/bench/target"
)

func newServeCommand() *cobra.Command {
	var local localFlags
	var serve job.Serve
	const summary = "Start a local cluster and measure each kind of request by itself"
	command := &cobra.Command{
		Use: "serve [CASE...]", Short: summary,
		Long:      fmt.Sprintf("%s.\n\nCases (default: all): %s.", summary, strings.Join(job.ListServeCaseNames(), ", ")),
		ValidArgs: job.ListServeCaseNames(), Args: cobra.OnlyValidArgs,
		RunE: func(command *cobra.Command, names []string) error {
			if len(names) == 0 {
				names = job.ListServeCaseNames()
			}
			if serve.VersionCount == 0 || serve.LargeCount == 0 || serve.Duration == 0 {
				return errors.New("--versions, --large-objects and --duration must be above 0")
			}
			return local.runOnCluster(command, func(cluster target.Cluster, config bench.Config, _ *log.Logger) error {
				serve.Cluster, serve.Session, serve.Output = cluster, config, log.New(command.OutOrStdout(), "", 0)
				return serve.Run(command.Context(), names)
			})
		},
	}
	flags := command.Flags()
	local.registerFlags(flags, 512, time.Minute)
	local.registerShape(flags, 3)
	local.registerDrives(flags)
	local.registerStore(flags, "poolstore, minio or seaweedfs")
	flags.DurationVar(&serve.Duration, "duration", 10*time.Second, "duration of each case with 1 KiB objects")
	flags.Float64Var(&serve.Rate, "rate", 40_000,
		"writes and deletes per second in the steady cases, and in the fault cases without -peak")
	flags.Int64Var(&serve.VersionCount, "versions", 500_000, "number of 1 KiB objects stored first")
	flags.Int64Var(&serve.LargeCount, "large-objects", 48, "number of 64 MiB objects")
	return command
}

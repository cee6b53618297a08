package main

import (
	"errors"
	"log"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/chaos"
)

func newChaosCommand() *cobra.Command {
	var local localFlags
	var output outputFlags
	var config chaos.Config
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Start a local cluster, inject faults under traffic and moves, and check every promise",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return local.runInDirectory(command, func(session bench.Config, progress *log.Logger) error {
				config.Cluster, config.Session, config.Log, config.Tier = local.cluster, session, progress, local.tier
				document, err := chaos.Run(command.Context(), config)
				return errors.Join(err, output.publishReport(command, document))
			})
		},
	}
	flags := command.Flags()
	local.registerFlags(flags, 256, 15*time.Second)
	local.registerWorkload(flags, "mixed")
	local.registerShape(flags, 2)
	local.registerTier(flags, true)
	output.registerWithPlot(flags)
	flags.Int64Var(&config.VersionCount, "versions", 20_000, "number of versions stored first")
	flags.Float64Var(&config.Rate, "rate", 500, "operations per second")
	flags.DurationVar(&config.Duration, "duration", 3*time.Minute, "how long to inject faults")
	flags.StringSliceVar(&config.Faults, "faults", chaos.ListFaultNames(), "kinds of fault")
	flags.StringVar(&config.Throttle, "throttle", "4MiB/s",
		"migration throttle during the faults, low enough to keep moves running; empty for no moves")
	flags.BoolVar(&config.AvoidFaultyNodes, "avoid-faulty-nodes", false, "send no request to a node while a fault hits it")
	return command
}

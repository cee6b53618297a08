package main

import (
	"errors"
	"log"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/bench"
	"github.com/poolstore/poolstore/internal/bench/survey"
	"github.com/poolstore/poolstore/internal/bench/target"
)

func newSurveyCommand() *cobra.Command {
	local := localFlags{cluster: target.Config{Store: "poolstore"}}
	var job survey.Survey
	var largeMebibytes int64
	command := &cobra.Command{
		Use:   "survey",
		Short: "Start a local cluster and time each S3 operation and operator command, at rest and during a move",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if job.VersionCount == 0 || job.SampleCount == 0 || largeMebibytes == 0 || job.LargeCount == 0 ||
				job.LargeCount > 1000 {
				return errors.New("--versions, --samples and --large-mib must be above 0, and --large-count from 1 to 1000")
			}
			return local.runOnCluster(command, func(cluster target.Cluster, config bench.Config, _ *log.Logger) error {
				job.Cluster, job.Session, job.LargeBytes = cluster.(*target.Poolstore), config, largeMebibytes<<20
				return job.Run(command.Context(), command.OutOrStdout())
			})
		},
	}
	flags := command.Flags()
	local.registerFlags(flags, 512, time.Minute)
	local.registerShape(flags, 1)
	flags.Int64Var(&job.VersionCount, "versions", 500_000, "number of 1 KiB versions stored first")
	flags.IntVar(&job.SampleCount, "samples", 5, "number of times that each operation is timed")
	flags.Int64Var(&largeMebibytes, "large-mib", 64, "size of a large body in MiB")
	flags.IntVar(&job.LargeCount, "large-count", 1000, "number of parts, versions or keys of a large request")
	return command
}

package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/poolstore/poolstore/internal/bench/report"
	"github.com/poolstore/poolstore/internal/bench/watch"
)

func newWatchCommand() *cobra.Command {
	var output outputFlags
	var config watch.Config
	command := &cobra.Command{
		Use:   "watch ENDPOINT...",
		Short: "Sample this machine and the poolstore nodes on it, until SIGINT or SIGTERM arrives",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, endpoints []string) error {
			if config.Interval == 0 {
				return errors.New("--interval must be above 0")
			}
			config.Endpoints = endpoints
			config.Credentials.AccessKey = os.Getenv("POOLSTORE_ACCESS_KEY")
			config.Credentials.SecretKey = os.Getenv("POOLSTORE_SECRET_KEY")
			samples, err := watch.Run(command.Context(), config)
			if err != nil {
				return err
			}
			return output.publishReport(command, &report.Document{Nodes: samples})
		},
	}
	output.registerFlags(command.Flags())
	cobra.CheckErr(command.MarkFlagRequired("output"))
	command.Flags().DurationVar(&config.Interval, "interval", 2*time.Second, "time between samples")
	command.Flags().StringVar(&config.DiskPath, "disk", "", "a `path` on the disk whose use is sampled")
	return command
}
